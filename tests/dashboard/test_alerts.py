"""promtool evaluates the shipped rules on the metrics of simulated clusters."""

import json
import shutil
import subprocess

import pytest

from skyledger.dashboard.metrics import encode_metrics
from skyledger.dashboard.server import STATIC_DIRECTORY

pytestmark = pytest.mark.skipif(shutil.which("promtool") is None, reason="promtool is not on PATH")

EXPECTED_ALERTS = {  # By snapshot: the alert's name and its kind.
    "idle": [],
    "successor": [],
    "published": [],
    "no workers": [("CriticalProblem", "no_workers")],
    "blocked": [("CriticalProblem", "failed_jobs")],
    "leaderless": [("RegistryDown", "")],
}
SCRAPE_SERIES = 'up{job="skyledger"}'


def build_test_case(values, expected_alerts):
    """No alert fires after one minute of `values`, and exactly `expected_alerts` after fifteen."""
    query = 'sum by (alertname, kind) (ALERTS{alertstate="firing"})'
    samples = [
        {"labels": f'{{alertname="Skyledger{name}"' + (f', kind="{kind}"}}' if kind else "}"), "value": 1}
        for name, kind in expected_alerts
    ]
    return {
        "interval": "1m",
        "input_series": [{"series": name, "values": f"{value}+0x15"} for name, value in values.items()],
        "promql_expr_test": [
            {"expr": query, "eval_time": "1m", "exp_samples": []},
            {"expr": query, "eval_time": "15m", "exp_samples": samples},
        ],
    }


@pytest.mark.slow
def test_rules_fire_for_faults_and_only_for_them(snapshots, tmp_path):
    def scrape_metrics(name):
        lines = encode_metrics(snapshots[name].view).decode().splitlines()
        return {SCRAPE_SERIES: 1} | dict(line.rsplit(" ", 1) for line in lines if not line.startswith("#"))

    cases = [build_test_case(scrape_metrics(name), alerts) for name, alerts in EXPECTED_ALERTS.items()]
    cases += [
        build_test_case(scrape_metrics("idle") | {series: value}, [alert])
        for series, value, alert in (
            (SCRAPE_SERIES, 0, ("DashboardDown", "")),
            ('skyledger_open_campaign_critical_problems{campaign="dr1"}', 1, ("CampaignProblem", "")),
            ("skyledger_view_stale", 1, ("NoLedgerQuorum", "")),
            ('skyledger_site_report_age_seconds{site="northmoor"}', 90, ("SiteSilent", "")),
            ('skyledger_problems_by_kind{kind="link",severity="warning"}', 1, ("Warning", "link")),
        )
    ]
    cases.append(build_test_case({}, [("DashboardDown", "")]))
    path = tmp_path / "cases.json"
    path.write_text(json.dumps({"rule_files": [str(STATIC_DIRECTORY / "alerts.yml")], "tests": cases}))
    result = subprocess.run(["promtool", "test", "rules", path], capture_output=True, text=True, check=False)
    assert result.returncode == 0, result.stdout + result.stderr
