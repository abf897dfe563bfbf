# `get_path` returned a file that the job had removed

**Found by** an independent tester (a model) of pipelines and workers.

**How it showed.** A job removed each streamed input's file after use, as the manual says. Its second pass failed with `FileNotFoundError`.

**Cause.** `InputCopies` remembered each path.

**Fix.** It creates the file again if it is absent, which costs one `stat` for each repeated call.

**Test.** `test_removed_file_is_created_again`.
