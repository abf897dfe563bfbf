# 3.3, second find: `--ids-from` excluded unlisted images

Found by an independent tester (a model) of this round's fixes to commands.

**Symptom.** `visit,raft,sensor`, or a cell with two detectors, excluded whole exposures. `# detector,id`, or a commented header before another comment, swapped the columns.

**Cause.** Only whole cells were compared with detector names. Only the last comment before the data was read, and only if all its names were known.

**Fix.** Without a detector column, another column is refused if its name suggests detectors, or if a token, a range's bound or two adjacent cells give a detector
or a part of its name. A comment that may name other columns than those in use is refused, also between rows.

**Tests.** `tests/client/test_ids_file.py`.

**Rejected.** Refusing every comment with `visit` as its second word, such as `# bad visit`. It is refused only if the second column's values are all exposures of the plan.

**Limit.** A column whose name and values have no relation to the camera's detectors, such as `side` with `left`, cannot be distinguished from a note, and is ignored.

**Cost.** A list of whole exposures is refused until a column such as `ccd_temp`, or one with the note `3 trails`, is removed.
