"""A store's side of R17: finds the results of earlier campaigns that a successor can reuse."""
