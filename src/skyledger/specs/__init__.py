"""Settings as plans and logs store them. A key of a configuration file is stored only if it is added here."""
