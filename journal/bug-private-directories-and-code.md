# S6: plain digests of files in private directories, and of private code

Both were known issues.

**How it showed.** A password file of mode 0644 in a directory of mode 0700 had its SHA-256 in the release. So had a script of mode 0600 that the campaign file names, in `submit`'s record, and `code_digest` was a plain hash of it.

**Cause.** Only a file's own mode counted. The named code was exempt, because its `code_digest` was plain anyway.

**Fix.** One function, `is_private_file`, also tests each real parent. `submit` keys a `code_digest` or `files_digest` that covers a private file, and a worker tells that from the prefix `hmac-`.

`verify` has no key, so a plain and a keyed digest of one file conflict. Most of the work went into keeping the form equal:

| Difference | Decision |
| --- | --- |
| One worker's Python environment is under a private home | In the prefix's `lib` and `bin`, only the file's mode counts. Its `etc`, where conda keeps variables, is not exempt |
| Sites compare the pipeline's hidden files, and their directories' modes differ | Those are always keyed |
| An earlier campaign has the other form of an unchanged `code_digest` | `adopt_digest_forms` keeps the earlier one. The successor's release has that in its origins anyway |
| A rehearsal had another key, so its workers would refuse any pipeline under a private home | Its id now ends with the original one, from which the key derives. That also ended the false alarm (S8) by which a rehearsal reused no result |

**Rejected.** Keying every digest needs no rule and has no false conflict, but no reader could compare a release's software with their own. Recording both forms would double each record.

**Found on the way.** `trace --file SHA256` answered that no job had read a file whose digest was keyed. All keyed digests now have the prefix, and such jobs count as unknown.

**Cost.** One `stat` for each parent of each file that a job reads outside the pipeline and the Python prefix: 15 to 17 microseconds for a system library or program, in one run on a busy machine. A pipeline under a private home publishes no plain digest of its files, so `trace --file` finds them only by path.
Two workers of a site conflict if they read equal copies of a file, and only one is in a private directory.

**Tests.** `tests/software/test_concealment.py` and `tests/pipeline/test_private_code.py`. Tests that need plain digests now use `public_directory`, because pytest's own is private.
