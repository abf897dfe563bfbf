"""One site's record of done jobs, and the leader's duties."""
