# 3.9, second find: HTTP timeouts and disconnects excluded good jobs

Found by an independent tester (a model) of this round's fixes to commands.

**Symptom.** A server that 3 of 48 jobs used hung, or closed its connections, for longer than `exclude_after_s`. The release excluded those jobs.

**Cause.** The list of infrastructure errors had HTTP statuses, but not the errors of a request without a complete response.

**Fix.** It now has HTTP clients' timeouts, disconnects, truncated bodies and failed connections, and the statuses 408 and 500. `subprocess.TimeoutExpired` still counts against the job.

**Test.** `test_messages_that_name_the_infrastructure`. Only urllib's timeout and disconnect were also run against a server.

**Limit.** The classification still reads text, so `exclude_after_s` remains the only protection against an unknown message.

**Cost.** A job that always gets status 500, or whose own error or log says "timed out", now needs `jobs exclude`.
