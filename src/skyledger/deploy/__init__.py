"""Starts, supervises and checks the processes of a deployment."""
