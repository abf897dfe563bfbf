# A corrected input in a squashfs image was reused

**Found by** an independent tester (a model) of pipelines and containers.

**How it showed.** An external input was corrected in an image built with `SOURCE_DATE_EPOCH`, and kept its size. A successor reused every result.

**Cause.** The worker trusted an equal size, inode and times, but an image reports its mtime as the ctime.

**Fix.** Such a file has no signature, and an earlier one is not trusted. The test on times alone was rejected, because Lustre has whole seconds too.

**Cost.** Such an input is hashed before and after each job.

**Test.** `test_file_in_an_image_is_read_again_although_its_version_is_equal`.
