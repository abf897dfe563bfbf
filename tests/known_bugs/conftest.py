"""Fixtures of the other test packages."""

from tests.net.conftest import harness, runner, short_timeouts  # noqa: F401
from tests.release.conftest import plan, table_campaign, table_release  # noqa: F401
from tests.worker.conftest import create_site, install_function, install_pipeline  # noqa: F401
