# An async call's outputs were read after other calls had run

**Found by** an independent tester (a model) of clients, after the list of known bugs was written.

**How it showed.** An async batch function returned tables over a preallocated array. With 80 slots, 98 of 104 catalog rows had another patch's value, and the release verified.

**Cause.** Patch outputs are encoded in a thread, while the event loop runs other calls. Only a plain `function`'s outputs were copied first, and not if one was a path.

**Fix.** Every in-memory value is copied before the first suspension, for batches and generators too (`worker/output_copies.py`).

**Test.** `tests/worker/test_output_copies.py`.

**Cost.** One more copy of an async patch batch's outputs, on the event loop. That includes the synthetic pipeline's patch stage if it sleeps.
