# Design review: commands and releases

Scope: `cli`, `deploy`, `testbed`, `dashboard`, `release`, `config` and `system`. The code was read and checked with
vulture and a duplicate finder, and the operator commands were given bad input on a local cluster of 18 processes.

## Bugs fixed

- **A stale site cost a timeout for each of its stores.** `release export` and `jobs get` now get the status first, and
  try that site last. In the simulation, in virtual time, reading every catalog output fell from 6.3 to 0.3 s, and an
  export from 2.5 to 0.5 s. With one site's real processes stopped, an export of 897 jobs took 0.8 s. `trace` needed no
  change (0.4 s), because the registry routes its queries only to live sites.
- **An unknown campaign exited with 1 or 2,** depending on the command. It is now 2. `release publish --wait` still
  retries, because the campaign may not have reached the site yet.
- **Errors and `verify` printed control characters** from a pipeline's message or from `SHA256SUMS`. `status` and `jobs`
  already escaped them.
- **Tracebacks** for an argument that is not UTF-8, and for a node's `--data-directory` that cannot be created.
- **Options.** `trace --release` ignored `--campaign`, and `cluster replace-node` had no `--site`.

## Simplified

- One table maps each command to its function. It replaces a typer app in each module and a recursive merge through
  typer's internals. Modules are named after their commands. A test passes `--json` to every entry.
- `run_as_operator` and shared option types replace a copy in each command.
- The backoff, the core count, the plan reader and the Parquet footer size each had a second or third copy in these
  packages. `release.pipelining` joined `system.concurrency`.

On a loaded machine, the median of 11 runs of `status` was 0.36 s before and 0.34 s after. Afterwards `jobs why` took
0.42 s and `trace` 0.43 s. A test keeps slow imports out of all three.

## Left

- `config.loading` rewrites msgspec's error text, which has no structured form, and `cluster check` groups nodes by
  error text. Both affect only the wording of a message.
- typer stays below 0.29 ([command-latency.md](command-latency.md)).
