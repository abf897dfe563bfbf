"""The Python interface to a running cluster, which the commands use too."""
