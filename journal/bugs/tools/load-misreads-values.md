# Loads stored `25.000` as 25, and swapped day and month in ranges

**Found by** a model-run tester of connectors.

**Symptom.** With `ON_ERROR ignore`, `25.000` became 25 if its column also had `1.234,50` or `k.A.`. The bounds of `[01/02/2024,03/04/2024)` were read month first, whatever the date order. A large Parquet file was refused although its first row had `2.5`.

**Cause.** `DecimalPointCheck` took any text with a point as proof of the decimal mark, also one that was then rejected, and saw only its task's row groups. `CsvDialect` passed ranges to `COPY` unchanged.

**Fix.** Only a valid number is proof. A Parquet file whose strings need the check is not divided. Bounds follow the rules of dates and timestamps.

**Cost.** One node reads such a Parquet file, unless `DECIMAL_MARK` is set.

**Test.** `FileTransferTest.rejectedValueProvesNoDecimalPoint`, `dateOrderAppliesToTheBoundsOfRanges` and `decimalPointCheckCoversAllRowGroups`.
