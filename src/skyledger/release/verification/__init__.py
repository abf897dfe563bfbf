"""The checks that `verify` applies to an export, and `release verify` to the files in the stores."""
