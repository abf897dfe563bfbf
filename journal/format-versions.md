# Format versions and upgrades

## Problem

Formats had version numbers and no policy. One registry log with a schema conflict gave the done jobs `[0, 1]` under e13666b
and `[0]` under a5ad806, both at format 1. There were three causes:

- Positional decoding ignored appended fields, so an old replica applied half of a new entry.
- Plans and entries embedded the TOML classes. A new key, or a stricter check, changed two stored formats.
- No test read bytes that another build had written.

## Golden files

| Option | Result |
| --- | --- |
| One constructed entry of each type | Not built. It pins decoding, but not what `apply` does, which was the fault |
| Logs of 18 simulations, with each entry's result and a snapshot every 8 entries | Chosen. 3.3 MB, 240 kB compressed; every entry type and operator action. No reassignment for lost packs occurs in them |
| Two real clusters, stopped in mid-campaign | Chosen, for Raft frames, store files, rows, manifests, plans and exports. 0.7 MB together |

The first archive left out every path named `initialized`, meaning the directory of `cluster init`. Raft's marker has the same name,
so all nine nodes were blank. The test of log recovery caught it.

Golden logs do not catch a field that is appended without a version. So a text file pins each stored field, with its type, limits
and default. Its first run found that the new `PolicySpec` had lost the released defaults.

## Which version a build writes

| Option | Result |
| --- | --- |
| Write version 1 until the ledger commits 2 | Rejected on paper. A site that starts before the other two would stay at 1, while its workers already report fields of version 2. It would have to drop those or stall |
| Read 1 and always write at least 2 | Chosen. That upgrade is a full stop, and the wire version keeps the first release out, so no reader needs version 1 |
| A `cluster_version` field in the ledger's state and deltas | Not needed |
| The version is the highest version byte in the log | Chosen. The upgrade entry is the first one encoded in the new version, and a site switches at the first delta that is. Snapshots carry it in their own version byte, and the codec's one check stops old builds |

Between later versions, the codec removes fields marked `AddedIn` from what it writes, and refuses to remove a value that is not the
default. That walks the value in Python, only while the cluster's version is below the build's.

The ledger's leader checks the nodes' versions before it proposes, and `apply` never refuses the entry: an old replica would have
stopped at its version byte anyway. If a node is downgraded between the check and the commit, it exits; it cannot diverge.

At first, a ledger leader at a fenced site refused to commit a version that it lacked, which blocked the upgrade for as long as it led.
The special case was unnecessary: it proposes the entry, exits on applying it, and the next leader answers the retry.

Wrong guess: that all processes of a fenced site with the old build would exit. Its registry nodes do. Its stores and workers then
have no peer that knows the version, and wait until those nodes run the new build.

## Repeated commands

The ledger recognizes a repeated `submit` by the plan's digest, which a new plan format changes. Encoding the old format again would
need the old planner. The client instead compares the decoded values after a refusal. For the mirrored `lsstcam` the values really
differ, and exit code 0 would suggest that the corrected camera is in use, so that stays a refusal that names `[camera]`.

## Upgrades of real processes

Each ran 18 processes of a5ad806 on one machine, published one campaign, and was stopped with `cluster down` under load in the next.

| Pipeline | Jobs | Done at the stop | Of those, accepted | Done jobs run again | Earlier release |
| --- | ---: | ---: | ---: | ---: | --- |
| Functions, exposure table, `lsstcam` | 812 | 231 | 113 | 0 | Same bytes |
| Synthetic, one detector | 772 | 215 | 98 | 0 | Same bytes |

## From 1ef9322

Its golden cluster has a superseded campaign, a release that reuses it, and a running successor with 1,207 of 1,414 jobs done and 628
accepted. It has site storage, external inputs, failed jobs, and exclusions by the pipeline, the policy and an operator. Its logs record
absolute paths, so the generator and the test reach it through one fixed symbolic link. The files found a regression at once:
after the code digest's version rose to 3, a repeated `submit` of every campaign of 1ef9322 was refused as another pipeline.

Wire format 3 refuses 2, so the documented rolling upgrade does not apply. Two campaigns of 3,127 jobs ran on the real 1ef9322, with one
site after another stopped and restarted on the new build: one with the default policy, one with `fence_after_s = 8`. Each step acted as a
partition, no node exited, and both published and verified. Two messages misled, and now name the other release: `none of ... answers`,
and `cluster upgrade`'s `does not lead ledger`. An old worker polls once a second for ever; nothing in the new build can stop it.

A review upgraded the real 1ef9322 in mid-campaign, once site by site and once, in a successor, with a full stop. The campaigns had a command stage, an external input, all three
backends and all three kinds of exclusion. None of 106 and 47 done image jobs ran again, and the earlier release kept its bytes. But new releases still claimed format 2, although
`operations.json` had new fields, so the old `verify` reported an unknown field in an intact release. The layout files pin stored types, and nothing tied them to the release's version. It is now 3.

## From 8131c54

The step to version 4 repeats the one to 3: wire format 4 refuses 3, and a site writes version 4 from its first start.
A rolling upgrade was rejected. Many fixes add a field to an entry or a message, so each would have needed a second code path for version 3,
and would have been disabled until an operator ran `cluster upgrade`. The cost is that one site is cut off during the upgrade, and that there is no downgrade.

## From 673fd7c

Version 5 takes the same step, for the same reason. The versions of plans, rows and releases rise with it at once, before any of them changes:
in the step to 3 the release's version was forgotten. The manifest's key stays, because outside readers look it up by name.

The golden generator had not been run since version 3, and failed twice at 673fd7c: it wrote results in version 3's layout, and no simulation
produced a `LedgerDeltaPart`. Both fixes are in the generator; the source that wrote the files is unchanged.

## From b6e99315

Version 6 takes the same step. A cluster that stayed at 5 until `cluster upgrade` would keep the bugs whose fixes need a new field, and the wire
format changes anyway, because reads of the ledger now carry a position. Unlike last time, plans, rows and releases keep their versions until
their bytes change: a higher release format only stops earlier builds from verifying it.

## Lowest dependency versions

| Declared | Failure | Now |
| --- | --- | --- |
| typer 0.15.0 | `--help` raises `TypeError` with click 8.5. 0.15.4 works by capping click; 0.16.0 passes `None` for a missing argument | 0.18 |
| msgspec 0.19 | 10 of 213 configuration, format and command tests. 0.20 passed those and the demo, but nodes crashed with SIGSEGV in longer runs: up to 0.22, when two threads decode a type for the first time. A 7-line script reproduces it | 0.23 |
| pyroaring 1.0.0 | Five tests of malformed bitmaps. Up to 1.0.4, a replayed and a restored state also serialize differently | 1.1 |
| xxhash 3.4.0 | Yanked | 3.4.1 |
| astropy 6.0 | Predates numpy 2. With it, 6.1.0 writes `np.float64(1.5)` into VOTable and ECSV files | 6.1.7 |
