# Loading files exactly

`wharf load` cast each Parquet column to text in DuckDB and sent it to COPY. That stored wrong values without an error. Files from
pyarrow 25, pandas 3.0, Polars and DuckDB 1.5, read by DuckDB 2.0, showed why:

| File's type | DuckDB's result |
|---|---|
| decimal(76,38) | DOUBLE |
| INT96 | TIMESTAMP, with the nanoseconds truncated |
| Arrow duration, `pandas.period`, `arrow.bool8` | A plain integer, because it ignores the `ARROW:schema` entry |
| Binary, also within a struct | Text with `\xHH` escapes |
| JSON `1.10` through `to_json` | `1.1` |
| Struct fields `a b` and `A B` | The second is renamed to `A B_1` |

## Options

| Option | Result |
|---|---|
| Refuse these types | Exact, but INT96 and wide decimals are ordinary in exports |
| Read with parquet-java | Not built: a second reader, with Hadoop's dependencies |
| DuckDB decodes, and Java converts by the footer's types | Chosen |

For the two types that DuckDB decodes inexactly, the loader copies the file and appends a footer that declares them as binary. That
costs one copy of the file; its time was not measured.

The first version cast a nested value to the same type with VARCHAR scalars. For a map with duplicate keys, that cast is an
INTERNAL error in DuckDB, so the query now builds lists and structs explicitly. It also started one DuckDB instance for each file,
which suits a partitioned directory badly; the files of a command now share one.

## `25.000` in CSV

Refusing every such value would refuse ordinary tab-separated files with three decimals. A load is one transaction, so the decision
can wait for the end of the file: one value such as `0.125` in the same column shows that the point is the decimal mark.

## fastparquet's time units

We wrote 387 one-column files with fastparquet 2025.12, pyarrow and polars: every unit of timedelta and datetime, nullable types, and categoricals of each.
fastparquet's declared types proved wrong, as the source of three releases confirms:

| pandas type | Declared | Stored |
|---|---|---|
| `timedelta64[s]`, `[ms]` | `TIME_MICROS` | The unconverted count |
| `datetime64[s]` | Milliseconds | Unconverted (2023.10), correct (2024.11), divided by 1,000 (2025.12) |
| A datetime with `times="int96"` | Nanoseconds | The unconverted count; the zone is only in the pandas metadata |
| `NaT` in a required column | | -2^63, which invalidates the DuckDB database as a microsecond timestamp |
| `object` with `has_nulls="infer"` | No valid repetition | Definition levels, which DuckDB decodes as values |

Rescaling by the pandas metadata would load some of them, but would misread the files of a release that fixes the bug, and a categorical's metadata
has no unit. So wrong units are refused, and the rest is corrected. 289 files load exactly and 95 are refused. In one, a `float64` NaN stays NaN, and in two,
polars had converted a period to an integer before writing.
