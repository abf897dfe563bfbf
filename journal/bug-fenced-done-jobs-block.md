# A fenced site's done jobs blocked the campaign

**Found by** an independent tester (a model) of operations. They could be neither excluded nor accepted.

**Cause.** A block whose raw images only its fenced owner can read moves once all its jobs are excluded. While that owner still answered,
`jobs exclude` left its done jobs out of the request.

**Fix.** The leader that answers the operator marks the unaccepted jobs of a fenced owner. The command includes them, and counts them as unconfirmed
until their block has moved, as it does for a silent site.

**Test.** `test_done_jobs_of_a_fenced_site_that_answers_can_be_excluded` in `tests/simulation/test_operations.py`.

**Cost.** One field in a reply. If the block does not move, the command waits for its 5 s, and the job keeps its result if the site resumes.
