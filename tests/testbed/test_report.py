from unittest.mock import Mock

from skyledger.config.cluster import Role
from skyledger.testbed.report import Report


def test_run_with_one_site_reports_no_link_process():
    node = Mock(role=Role.WORKER, process=Mock(cpu_s=2.0, peak_rss_bytes=1000))
    report = Report(campaign="dr1", slot_count=1)
    report.record_resources(Mock(links=[], nodes=[node]))
    assert list(report.resources) == ["worker", "runner"]
