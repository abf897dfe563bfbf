"""The URL of a site's own storage."""

import re
from typing import NamedTuple
from urllib.parse import quote, unquote

# Ceph names another tenant's bucket TENANT:BUCKET. The lookahead refuses HOST:PORT and KEY:SECRET@.
_BUCKET = r"(?:[A-Za-z0-9_-]*:(?!\d+(?:/|$)|.*@))?[A-Za-z0-9._-]{3,255}"
_URL = re.compile(rf"(?:(?i:file)://|(?i:s3)://(?P<bucket>{_BUCKET}))(?P<path>/[^?#]*)?")


class StorageLocation(NamedTuple):
    bucket: str  # Empty for a shared filesystem.
    path: str  # Without a leading or trailing "/".

    def format_url(self) -> str:
        """Return the same text for every spelling of this location."""
        return f"s3://{self.bucket}/{self.path}".rstrip("/") if self.bucket else f"file:///{quote(self.path)}"


def parse_storage_url(url: str) -> StorageLocation:
    """The `ValueError` does not repeat `url`, which may contain a secret."""
    if match := _URL.fullmatch(url):
        bucket, path = match["bucket"] or "", match["path"] or ""
        names = [name for name in (path if bucket else unquote(path)).split("/") if name not in ("", ".")]
        if (bucket or names) and all(name != ".." and name.isprintable() for name in names):
            return StorageLocation(bucket, "/".join(names))
    raise ValueError(
        'expected "file:///ABSOLUTE/PATH" or "s3://BUCKET/PREFIX"; '
        "the endpoint and the credentials of S3 come from the AWS_* variables"
    )


def format_site_prefix(cluster_id: str, site: str, site_incarnation: int) -> str:
    """Each incarnation has its own directory, so that a rebuilt site's old stores change no new file."""
    return f"{cluster_id}/{site}" + (f".{site_incarnation}" if site_incarnation else "")
