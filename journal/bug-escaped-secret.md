# Beside 5.3: an escaped password reaches the release

**Found by** an independent tester (a model) of the release fixes. A `DB_PASSWORD` with a backslash appeared whole in `exclusions.jsonl`, through `CalledProcessError`.

**Cause.** Redaction looked only for a variable's literal value, and exceptions quote their arguments with `repr`.

**Fix.** It also replaces the value as Python literals, JSON, shell quoting and URLs escape it, and any two of those nested. Other encodings, such as base64, are not recognized.

**Test.** `test_escaped_secret_is_redacted`.

**Cost.** One more string search for each distinct form. A value of only letters and digits has one form.
