# X1 and X2: `jobs exclude` excluded more than it was given

Found by independent testers (models) of request records, stage graphs, clients and public interfaces.

**Symptoms.** `--patch P --band g` permanently excluded every unfinished g image. With `--stage`, options that the stage lacks were dropped.
`--ids-from` ignored the columns `band`, `stage` and `side`, read the second line of a quoted comment as a row, and took `#DIV/0!` for a comment.

**Cause.** A stage was selected if any criterion applied to it, and then only those criteria were used. The file's parser dropped every column that it did not know, unless a heuristic thought that it held detectors.

**Fix.** `JobFilter.list_stages` is the one test of whether criteria apply: a stage must have all of their keys. A file's row is a filter too, so it passes the same test, and intersects with the options.
A row that names no job is refused with its line. A file with a header goes through the table reader. A column that selects nothing is refused unless its name marks a note, and the heuristics are deleted.

**Options.**

- Ignoring further columns where a row names exactly one job would have kept rows that are copied from an exposure table. But `visit,detector,is_bad` also lists the good images.
- Giving every file to the table reader would have left one parser. It takes the comment `# bad visit` above a plain list for a header, so lists keep their own.
- The earlier fixes rejected a refusal of unknown columns, and testers then found five more cases.

**Tests.** `test_every_option_and_column_restricts_the_selection` in `tests/client/test_stage_selection.py` gives each key as an option, as a column or not at all, and compares the selection with every job's keys. `tests/client/test_ids_file.py`.

**Cost.** Some commands and files that worked are refused: `--exposure` with `--patch`, columns such as `ra`, rows that are shorter than their key columns, and `--all-failed` with keys that match failures of several stages. A note is no longer searched for detectors' names.
