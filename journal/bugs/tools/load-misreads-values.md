# `wharf load` misread dates, numbers and zones

Found by a model-run tester of clients. With `--date-order dmy`, `01 02 2024` and the Parquet string `01/02/2024` became 2 January. `25.000` with
`--decimal-mark comma` became 25, `1,5 hours` became 29 hours, and an offset or a time of day was dropped. `--time-zone +02` moved Parquet instants
two hours in the wrong direction. Each load exited with 0.

Causes:

- The loader recognized ambiguous dates by a pattern, and passed all others to `COPY`, whose parser accepts more spellings and reads the month first.
- Parquet strings, array elements and intervals bypassed the options.
- The server and the loader each parsed `--time-zone`, by different rules.

Fix: all text goes through `CsvDialect.convertField`. It parses dates with the server's own parser, which asks for the order only if that decides the
value, and sends ISO text. Offsets and times of day then follow the rules of Parquet timestamps. The loader uses the zone that the server reports.
`+02:00` and `UTC+2` are refused: PostgreSQL reads them as west of UTC, and nearly every user means east.

A model-run tester of this fix found three more misreadings, two of them new: `PT1.500S` with a decimal comma became 1,500 seconds, `{25.000}` became the
integer 25, and `GMT+2` in a value was west of UTC. Intervals now have no thousands separators, arrays of numbers are unchanged without the option, and that offset is east.

Another model-run tester of clients found that a repeated header in another letter case or order became a row, that .NET's duration `1.02:03:04` became 1.02 days and 03:04, and that a
`time` column dropped an offset. The duration is now read as meant, and the others are refused.

Cost: the loader parses each date itself instead of matching a pattern; its throughput was not measured. Two assertions of `CsvFileTest` compared the
intermediate text, and now compare the same dates in ISO form.

Test: `LoadExactnessTest`.
