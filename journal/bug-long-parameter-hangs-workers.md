# A long parameter hung every worker

An independent tester (a model) of the stores submitted a parameter with 200,000 hexadecimal digits. All workers stopped polling. 8131c54 lacks this bug.

**Cause.** The pattern for shell assignments started at every character of a word, which is quadratic, and `re` holds the interpreter lock.
Timing the patterns for references, scripts, coverage and credentials on 24 kinds of long text showed ten more, such as on blank lines and escaped quotes.

**Fix.** Each pattern is anchored, atomic or limited in length.

**Test.** `test_long_text_is_searched_in_linear_time`.

**Cost.** The search for credentials reads only the first 4,096 characters of an assigned value, and a URL's password up to 8,192.
An escaped quote no longer starts a string in the search for scripts.
