# `wharf load` misread signs, array elements and names

Found by model-run testers of clients and of the operator's tools. Each load exited with 0.

| Input | Result | Cause | Fix |
|---|---|---|---|
| `--time-zone 'GMT +2'` | West of UTC | The check for POSIX zones allowed no space, and only two names | Any word with an offset is refused |
| `-1h30m0s`, `2-3 days`, `1-02:03:04` | -30 minutes; years and months | PostgreSQL's rules for intervals | Refused |
| `08:00 - 12:00` or `10:00 EST PM` as a `time` | The first time | The check knew only some spellings of an offset | Every word or sign is refused, except those of a date, AM, PM and UTC |
| `{25.000}` in a file with semicolons | 25 | The check of the decimal mark saw the whole array | It sees each element |
| A Parquet `DECIMAL(2,2)` as text | `.10` | DuckDB's format | Formatted again |
| The directory `a=M%FCn` | U+FFFD | Invalid UTF-8 was replaced | Refused |
| The file `_tmp_a=x.csv` | Loaded | The exception for partition directories applied to files | Skipped |

Cost: the unambiguous POSIX zone `JST-9` is refused too.

Tests: `CsvAmbiguityTest` and `LoadExactnessTest`.
