# Baseline

The tag `baseline` is commit `a624c65f632aa9f71b709710d14d82a979cd0b03`. Speed work is measured against it.
Runs are on an otherwise idle 32-core machine, and every release verified. "Current" has the source of `017da8b`.

| Scenario | Baseline makespan, s | Current makespan, s | Method |
| --- | --- | --- | --- |
| `flood.toml` | 62.4, 47.8, 47.6 | 44.9, 41.8, 53.4 | Alternately |
| `edge.toml` | 136.9, 94.8, 107.9 | 136.6, 94.3, 81.3 | Each pair at the same time |
| `edge.toml` | 79.7, 86.4, 80.9 | 74.0, 75.0, 75.9 | Alternately |

An earlier baseline run of `flood.toml` took 70.6 s. Like the 62.4 s run it was the first on a fresh machine, and first
runs were slow for every version.

The simultaneous `edge.toml` pairs shared the machine to save time, and its host withheld 25%, 23% and 11% of the CPU time during
the three pairs. They compare the versions, but overstate both makespans. No site was fenced.

| `edge.toml`, MB across links | Baseline | Current |
| --- | --- | --- |
| Input | 521, 398, 535 | 457, 370, 370 |
| Frontier | 287, 216, 231 | 259, 153, 149 |
| Manifest | 55, 54, 54 | 54, 54, 54 |

## `outage.toml`

652.7 s, an efficiency of 0.914, with 332,004 results refused; one verified run, at a load average of about 100 from other
work. It ran at `c8b5762`, whose source differs from the tag only in how stores confirm that a file is lost.

At `1c3faa4`, `edge.toml` took 74.0, 73.9 and 74.8 s, alternating with 101.9, 91.7 and 84.9 s for the baseline.
Input traffic was 370 MB, against 419 to 459 MB.
