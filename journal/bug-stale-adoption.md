# The first `adopt N` was stale, and `status` then blamed the stores

**Found by** an independent tester (a model) of operations, as two leads, after a restore of site storage.

**Causes.** A store printed the generation that it last knew, although one that it had written to the previous copy could still be committed, even after the adoption.
Afterwards, absent intermediate outputs degraded their blocks until their loss was proved (65 s, R16.2), and every degraded block was explained with too few stores.

**Fix.** A store that lacks the recorded generation discards its unreported one. The leader prints `adopt N`, and only while no store is writable and no generation is being committed.
At a site with a writable store on site storage, `status` names the intermediate outputs.

**Tests.** `test_first_adoption_is_valid_if_a_generation_was_written_but_not_reported` and `test_status_blames_no_store_while_an_adopted_copy_lacks_intermediates`.

**Cost.** One field in the unreleased wire format. The text appears once the last store has noticed, up to 5 s later, and no longer in `cluster check`.
