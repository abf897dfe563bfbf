"""Campaign, scenario and cluster files."""
