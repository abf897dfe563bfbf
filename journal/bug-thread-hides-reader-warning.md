# 4.5: another thread disabled the strict warnings

**Found by** an independent tester (a model) of the known issues.

**How it showed.** A function returned a VOTable with 70000 in a `short` column, while its daemon thread used `warnings.catch_warnings`.
astropy clipped the value to 32767, and the release verified.

**Cause.** astropy reports the change only as a warning, and all threads share the filters that make it an error.

**Fix.** If another thread changed the filters while astropy read a file, a new interpreter reads it again.
A per-thread `warnings.filters` was rejected, because `simplefilter` changes the module's own list directly.

**Wrong first fix.** It started an interpreter whenever the process had a second thread. An independent tester (a model) showed that this exceeded
a short `timeout_s`, and that an async FITS campaign took 38 s instead of 11 s (one run each).

**Tests.** `tests/worker/test_output_files.py`.

**Cost.** One interpreter start for each file that is read again, which counts against `timeout_s`. The detection wraps a private function of `warnings`.
