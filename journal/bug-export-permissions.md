# An export made an embargoed directory readable by everyone

**Found by** an independent tester (a model) of clients, at d773525: an empty output directory with mode 2750 had mode 755 after `release export`.

**Cause.** The export is renamed over the empty directory, so the result had the permissions of the staging directory.

**Fix.** The staging directory takes the target's group, mode and ACLs before any file is written, and under root its owner. If that fails, the export is refused with exit code 2.
No other command renames a directory over one that an operator prepared.

**Test.** `test_empty_output_directory_keeps_its_permissions`.

**Cost.** A user outside the directory's group must export to a directory below it, if that group has other permissions than everyone.
The first version refused a public directory too, which a second tester (a model) found (`test_foreign_group_refuses_an_export_only_if_it_has_permissions_of_its_own`).
