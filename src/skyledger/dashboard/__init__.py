"""One site's read-only view of the latest campaign, as a web page and as Prometheus metrics."""
