# `wharf load` skipped rows and exited with 0

Found by a model-run tester of clients.

| Input | Loaded | Cause | Fix |
|---|---|---|---|
| Rows whose fields are all `""` or blanks, as `COPY TO` and pandas write them | 2 of 4 rows | `CsvFile` took every blank record for an empty row | A quoted field, or white space in a text column, makes a record a row |
| A wider header after rows of data, within 20 lines | 1 of 3 | `CsvHeader` took the line with the most names, and everything above it for a title | Refused if a row follows an earlier header, or if a line above the header has its field count and fits its number and date columns |
| A gzip file whose second member has a damaged header | 2 of 4 | The JDK's `GZIPInputStream` takes invalid bytes after a member for the end | Commons Compress, which reports them |

A line such as `,,` stays an empty row, because spreadsheets write those. It cannot be told from a row of NULLs, and a title cannot always be told
from a row of text, so the command now prints how many lines it skipped.

A tester of the fix found that a repeated header was stored as a row of text. It is now refused.

Rejected: refusing every line above the header that has as many fields. The title `Exported by Ann, Monday, 3 March` has three.

Cost: one more library, and a gzip file that is padded with zeros is refused.

Test: `LoadExactnessTest`.
