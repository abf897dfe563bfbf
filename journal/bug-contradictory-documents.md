# 5.20: the manual contradicted itself in 16 places

Found while listing the promises. Most pairs arose because a change rewrote one page and not the other.

**Fix.** Each pair was compared with the code (63c31fa). One was already consistent. Three were first resolved by stating an exception;
a second reader (a model) restored two of those promises, on overload and on drains, and listed their violations as bugs ([verdicts](weakened-tests.md)).

**Test.** None: `tests/test_documentation.py` checks links, not statements.
