# ADD COLUMN with a long default stopped a database

**Found by** a model-run tester of resource exhaustion.

**Symptoms.** A table had 56,000 unflushed rows, and got a column with a default of 40,000 characters. Lookups of that column, flushes and checkpoints
failed. After 20,000 more commits, every write to the database got 53000.

**Cause.** Each reader of a segment copied the missing value for all its rows into one vector, here of 2.2 GB. Data files had the same fault.

**Fix.** A checkpoint omits the columns that a chunk lacks (checkpoint chunk version 2). Streams of rows add at most 4 MiB of missing values to a
batch, and reads by position copy them only for those positions. DuckDB gets a constant, as it did for files. The local executor passes on a query
that would copy over 4 million characters for one chunk.

**Cost.** Such a query runs in DuckDB until the chunk is flushed. The flush still writes the value for each row.

**Tests.** `LongMissingValueTest`, `LongDefaultTest`.
