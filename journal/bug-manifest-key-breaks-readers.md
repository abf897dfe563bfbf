# A new footer key broke programs that read manifests

**Found by** running two independent testers' (models') history checkers, which were written for 8131c54. Both stopped with `KeyError(b'skyledger.manifest.v3')`.

**Cause.** [Four new columns](bug-positions-in-another-unit.md) had raised the manifest's version, and so renamed its footer key. The header was unchanged, and no reader depends on the version, so users gained nothing from the break.

**Fix.** Manifests keep the key `skyledger.manifest.v3`. No release wrote the other key. There is no cost.

**Test.** The checker in `tests/history` reads the key by that name again.
