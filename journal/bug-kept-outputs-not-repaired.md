# Outputs that were kept for `repeats` were never repaired

**Found by** an independent tester (a model) of packs. With `keep_intermediates = false`, three disk replacements, each after a finished repair, lost all 8 kept packs of a site. `status` was clean, and 79 of 120 jobs ran again.

**Cause.** `registry/holdings.py` restated which intermediates the stores keep, and knew only `keep_intermediates`.

**Fix.** Deletion and repair now share `retention.keeps_intermediates`. The owner therefore also repairs the INTERMEDIATE packs of a block that still has unaccepted readers.

**Cost.** An audit checks those packs too.

**Test.** `test_kept_packs_survive_the_replacement_of_each_disk_in_turn`.
