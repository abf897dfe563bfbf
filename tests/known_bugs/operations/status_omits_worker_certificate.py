#!/usr/bin/env python3
"""SE4: `status` names a certificate in use from 30 days before it expires.

Lyra's worker certificate expires in five days. Only the registry leader reports the certificates of its
inbound connections, and workers connect to the stores' front ends, so `status` never names it. With
--control, the stores' certificate expires instead.
"""

import datetime

from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from support import IS_CONTROL, Deployment, format_status, log_message, run_check, wait_until

ROLE = "store" if IS_CONTROL else "worker"


def shorten_certificate(directory, role, lifetime):
    """Sign the certificate of `role` again with the site's CA key, so that it expires after `lifetime`."""
    path = directory / f"{role}.crt"
    certificate = x509.load_pem_x509_certificate(path.read_bytes())
    builder = x509.CertificateBuilder(
        certificate.issuer,
        certificate.subject,
        certificate.public_key(),
        x509.random_serial_number(),
        certificate.not_valid_before_utc.replace(tzinfo=None),
        datetime.datetime.now(datetime.UTC).replace(tzinfo=None) + lifetime,
        list(certificate.extensions),
    )
    key = serialization.load_pem_private_key((directory / "ca.key").read_bytes(), None)
    path.write_bytes(builder.sign(key, hashes.SHA256()).public_bytes(serialization.Encoding.PEM))


def check_status():
    with Deployment() as deployment:

        def find_problem():
            status = deployment.get_status()
            return status and [problem for problem in status["problems"] if f"lyra/{ROLE}.crt" in problem]

        shorten_certificate(
            deployment.directory / "lyra" / "certificates" / "lyra", ROLE, datetime.timedelta(days=5)
        )
        deployment.start_sites()
        deployment.wait_until_ready()
        deployment.submit_campaign("dr1", parameters="image_seconds = 0.5")
        problems = wait_until(find_problem, 40)
        status = deployment.get_status()
        log_message(format_status(status))
        return (
            bool(problems),
            f"a problem that names certificates/lyra/{ROLE}.crt",
            f"problems {status['problems']}, after {status['local_done_job_count']} jobs at Lyra",
        )


run_check(check_status)
