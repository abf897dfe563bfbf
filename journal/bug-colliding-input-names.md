# Two inputs of a command had one path

An independent tester (a model) of public bug reports gave one input the file name `image`, which was the default of another from the same stage. The command read the wrong image, and the release verified.

**Cause.** The check took `STAGE.OUTPUT` as the default name, and the worker `OUTPUT`.

**Fix.** `list_input_files` gives the names to both, and refuses a collision. The stored check cannot become stricter, so the worker also fails such a job of an earlier campaign. There is no other cost.

**Test.** `test_file_name_of_an_input_may_not_be_the_default_of_another`.
