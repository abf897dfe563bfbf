"""What a registry node does while it leads its site: one module for each duty."""
