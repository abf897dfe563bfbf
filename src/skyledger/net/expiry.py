"""Collects what TLS handshakes reveal about certificates that have expired or soon will."""

import math
import ssl
import time
from collections import Counter
from typing import NamedTuple

from skyledger.system.clock import get_time

WARNING_PERIOD_S = 30 * 24 * 3600.0
MEMORY_S = 20.0  # Longer than the interval at which a rejected process dials again.
MAX_REJECTIONS = 32
RENEWAL_REMEDY = (
    "delete the .crt file where the site's ca.key is, run `skyledger cluster init` there, "
    "copy the new file to the machines that use it, and restart their processes"
)

_X509_V_ERR_CERT_HAS_EXPIRED = 10


class Expiry(NamedTuple):
    subject: str
    time: float  # Unix seconds

    def __str__(self) -> str:
        verb = "expired" if self.time < time.time() else "expires"
        return f"{self.subject} {verb} on {time.strftime('%Y-%m-%d', time.gmtime(self.time))}"


def describe_certificate(site: str, stem: str) -> str:
    return f"the certificate certificates/{site}/{stem}.crt"


class ExpiryTracker:
    def __init__(self, own_subject: str) -> None:
        self.in_use: Counter[Expiry] = Counter()  # By the CA and the open inbound connections of this site.
        self.warned_at = -math.inf  # When a certificate in its warning period last came into use.
        self._own_subject = own_subject
        self._rejected_at: dict[str, float] = {}  # By subject.

    def add_use(self, expiry: Expiry) -> None:
        self.in_use[expiry] += 1
        if self.in_use[expiry] == 1 and _is_due(expiry):
            self.warned_at = get_time()

    def remove_use(self, expiry: Expiry) -> None:
        self.in_use -= Counter([expiry])

    def record_tls_error(self, error: ssl.SSLError, peer_subject: str) -> None:
        if getattr(error, "verify_code", None) == _X509_V_ERR_CERT_HAS_EXPIRED:
            subject = peer_subject
        elif str(getattr(error, "reason", None)).endswith("ALERT_CERTIFICATE_EXPIRED"):
            subject = self._own_subject
        else:
            return
        # Sender threads call this too, so the dictionary is replaced and never modified.
        if len(rejected_at := self._select_recent_rejections() | {subject: get_time()}) <= MAX_REJECTIONS:
            self._rejected_at = rejected_at

    def list_causes(self) -> list[str]:
        rejections = (
            f"{subject} or its CA's has expired, so its connections fail"
            for subject in sorted(self._select_recent_rejections())
        )
        return [*rejections, *map(str, filter(_is_due, sorted(self.in_use)))]

    def _select_recent_rejections(self) -> dict[str, float]:
        return {
            subject: time_s for subject, time_s in self._rejected_at.items() if get_time() - time_s < MEMORY_S
        }


def _is_due(expiry: Expiry) -> bool:
    return expiry.time < time.time() + WARNING_PERIOD_S
