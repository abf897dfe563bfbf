# Prometheus alert rules. They expect every site's dashboard in one scrape job named "skyledger".
groups:
  - name: skyledger
    rules:
      # Every dashboard reports the whole cluster's problems, so `max` gives one alert for each kind.
      - alert: SkyledgerCriticalProblem
        expr: max by (job, kind, severity) (skyledger_problems_by_kind{severity="critical"}) > 0
        for: 2m
        annotations:
          summary: "Work has stopped or data is lost ({{ $labels.kind }}). `skyledger status` names the remedy."
      # `problems_by_kind` covers only the newest of several open campaigns.
      - alert: SkyledgerCampaignProblem
        expr: >-
          max by (job, campaign) (skyledger_open_campaign_critical_problems) > 0
          unless on (job) skyledger_problems_by_kind{severity="critical"}
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: "Work has stopped. `skyledger status --campaign {{ $labels.campaign }}` names the remedy."
      - alert: SkyledgerWarning
        expr: max by (job, kind, severity) (skyledger_problems_by_kind{severity="warning"}) > 0
        for: 10m
        annotations:
          summary: "The cluster needs attention ({{ $labels.kind }}). `skyledger status` names the remedy."
      # A silent site is a problem only if it holds something up. It always costs the ledger its redundancy.
      - alert: SkyledgerSiteSilent
        expr: max by (job, site) (skyledger_site_report_age_seconds) > 60
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.site }} sends no reports to another site. Run `skyledger cluster check`."
      # In the next two cases, a site cannot report its problems.
      - alert: SkyledgerRegistryDown
        expr: skyledger_registry_up == 0
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: "No registry leader answers {{ $labels.instance }}. Run `skyledger status` at its site."
      - alert: SkyledgerDashboardDown
        expr: up{job="skyledger"} == 0 or absent(up{job="skyledger"})
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: "Prometheus cannot scrape a dashboard. Run `skyledger cluster up` on its host."
      - alert: SkyledgerNoLedgerQuorum
        expr: skyledger_view_stale == 1
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: "The site of {{ $labels.instance }} has no ledger quorum. Run `skyledger status` there."
