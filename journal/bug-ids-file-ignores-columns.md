# 3.3: `--ids-from` excluded whole exposures

Found by an independent tester (a model) of operations.

**Symptom.** Two rows copied from a table with `exposures.columns.detector = "chip"` excluded all 16 images of two exposures.

**Cause.** The parser knew only the default names, ignored other columns, and took a row without a detector for a whole exposure.

**Fix.** The campaign stores its own id and detector column names, and the file is parsed against those and the plan. A file with two readings is refused:

- It has no detector column, and an unknown column has a detector's name. This also covers campaigns of earlier builds, which stored no names.
- It has a default name where the campaign has its own, or both `id` and `exposure`.
- A row has both an exposure and a patch, precedes the header, or lacks a cell so that the others may have shifted.

A commented header was ignored, so `# detector,visit` swapped the columns. It now counts if all its names are known.

**Test.** `tests/client/test_ids_file.py`.

**Rejected.** Refusing every unknown column, which breaks files with notes.

**Cost.** `CampaignSpec.key_columns`. A list of whole exposures with a column of small integers, such as `exptime`, is refused until that column is removed.

**Second find.** An independent tester (a model) of c80846a excluded exposures with numbers below `# patch_id`, since only `patch` and `patches` were matched.
Any comment that mentions patches is now refused if every row has a patch of the plan, so a note above a list of exposures stays valid.
Values such as `det5` count as detectors, and `patch` beside `tract` is refused because it is no HEALPix index.

**Third find.** An independent tester (a model) of operations, at 8314353, excluded the wrong exposure of a campaign that 8131c54 had submitted with its own id column:
"no stored names" was read as "no custom names". Such a campaign now takes only the commands' own names.

**Fourth find.** A tester (a model) of these fixes did the same with a table that has both `visit` and `exposure`, and no `columns.id`. The campaign now also stores an id column that planning chose among several.
