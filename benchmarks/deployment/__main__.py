"""Runs a scenario's campaign on separate machines, and records what limits it.

Run `configure` once, and copy its directory to all machines. On each, start `cluster up`, `sample`, and
any worker through `python -m benchmarks.deployment.probe`. Start
`observe` on one machine of each site, and then `publish` on one machine. Inject any faults yourself.
Collect the machines' output directories under one directory, and pass that to `summarize`.
"""

import typer

from benchmarks.deployment import operator, sampling, summary

app = typer.Typer(help=__doc__, add_completion=False, pretty_exceptions_enable=False)
app.command("configure")(operator.configure_cluster)
app.command("sample")(sampling.sample_machine)
app.command("observe")(operator.observe_site)
app.command("publish")(operator.publish_campaign)
app.command("summarize")(summary.print_summary)
app()
