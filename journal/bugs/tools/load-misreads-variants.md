# `wharf load` still skipped rows and misread values

Found by model-run testers of clients and of earlier fixes. Each load exited with 0.

| Input | Result | Cause | Fix |
|---|---|---|---|
| A row above the header with `UTC`, only UUIDs, booleans or text, or a trailing NULL | Skipped as a title | A row was recognized by a pattern of digits | `TitleLines` parses each field as its column's type, and also counts several text values as a row |
| `Last Name,First Name` below `first_name,last_name` | Stored, with later rows swapped | Names were compared with the header's spelling | Refused if every field names a column of the table, ignoring separators |
| `EST-05:00` | The opposite sign | Only `GMT` and `UTC` were kept from being read as POSIX zones | The parser reports any POSIX zone, and the loader refuses it |
| `1240115` | Year 124 | PostgreSQL takes all but four digits for the year | The parser reports a length other than 6 or 8, and the loader refuses it |
| `25.000` in a Parquet list or a directory name | 25 | Only top-level strings were checked | The check runs where a string becomes a number; a directory needs `--decimal-mark point` |
| `,5 hours` | 5 hours | `COPY` ignores punctuation | Read as a fraction. Other ignored punctuation, and `1 000 hours`, are refused |

Rejected: applying `--decimal-mark comma` to directory names. Programs write `rate=1.125` whatever their files contain, and it would become 1125.

A line above the header with one text value, or only text with a space after each comma, cannot be told from a title by its form, and was at first
skipped. Refusing all such lines would refuse `Sales report,,`, which is how spreadsheets write a title. The rule is now whether the table could
store the line: it has every field, each fits its type, and no NOT NULL column is empty. A spreadsheet's title fails that test on a table with a key,
and is usually followed by an empty row, which also marks it as a title. Every skipped title is printed.

Cost: a title that is also a valid row, such as `Report,Sales` above two text columns, is refused, and so is `rate=1.125` without the option.

Tests: `CsvAmbiguityTest`, and `possibleThousands*` in `LoadExactnessTest`.
