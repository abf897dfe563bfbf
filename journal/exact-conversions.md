# Exact conversions, and types that depend on a patch's values

**Problem.** pandas turns ids into `float64` if one is missing. Arrow's safe cast back to `int64` succeeds, since the rounded float is whole, so
rounded ids were published as integers. And one patch whose times fell on whole seconds fixed a unit that failed all others.

**Rule.** A conversion needs an exact result and a source type that could hold the value exactly. An audit of every conversion found these:

| Conversion | Was | Now |
| --- | --- | --- |
| Float to a declared integer or text, from 2^53, 2^24 or 2^11 by its width, also in lists | Accepted | Refused |
| The same, to the type of an earlier patch | Accepted if that had large integers; for `float32`, always | It stays a float, or fails beside large integers |
| Text or decimals that are all integers, to a declared float | Rounded | Refused, like typed integers |
| Text such as `3836251234567890177.000`, undeclared | Rounded | Refused |
| FITS integers with a `TZERO` | Rounded by astropy | Refused |
| An exposure id printed from a float, as `9007199254740992.0` | Accepted | Refused, unless some id of the column equals no float |
| Nanoseconds in `job.row` | Truncated, or an integer | ISO 8601 text |

A declared `float32` still rounds fractions, because that is what the declaration is for.

| Option for incidental types | Verdict |
| --- | --- |
| Always infer nanoseconds from text | Spark cannot read them, and it does nothing for FITS, Parquet or functions |
| **Infer microseconds, and widen units, dates, decimals and struct fields like numbers** | Chosen. A time outside the range of nanoseconds counts as a large integer, so publication knows which widening is exact |
| Widen numbers to text | Rejected: one corrupt patch would turn a numeric column of the release into text |
| Treat a typed column of only nulls as untyped | Rejected: a column that is null everywhere would then define no schema |

The last two cases, and `int64` before `uint64` beyond 2^63, still fail the attempts and name `catalog_columns`.

**Found on the way.** A first leaf with an untyped item, such as a struct's field of only nulls, let later leaves keep their types, and publication then refused them.
