# Numerics

## Problem

PostgreSQL's `numeric` has any number of digits, and each value has its own display scale: `1.0` and `1.00` are equal but
print differently, and a quotient's scale depends on the values divided. DuckDB's `DECIMAL` has at most 38 digits and one
scale for a whole column. In our probes DuckDB 2.0 turned `1.23456::numeric` into 1.235, and computed `/` and `avg` in
doubles, which loses cents at 10^15. Wharf must give PostgreSQL's answer or an error.

## Options

| Option | Result |
|---|---|
| Doubles for unconstrained numerics, as pg_duckdb and Postgres Pro's DuckDB integration document | Silently inexact. Rejected |
| One wide type, `DECIMAL(38,9)` | `1.5` prints as `1.500000000`, and a quotient has 9 digits where PostgreSQL has 16 or more. Rejected |
| Text or bytes, with all arithmetic in Java | Exact, but no filter, sum or statistic stays native. Not built |
| Static scales where they are known, and a value with its scale elsewhere | Chosen |

## Design

- Declared columns, literals, `+ - *`, `sum`, `round` to a constant and `extract` of a constant field have a scale that is
  known when the statement is bound. They are DuckDB decimals. A precision above 38 is capped, and an overflow is 22003.
- DuckDB multiplies two 64-bit decimals in 64 bits and fails if the product does not fit, so the printer widens one
  operand when the declared precisions allow an overflow. TPC-H query 1, which is mostly such products, took 1.3 and 1.8
  times DuckDB's time in two runs. It now narrows the operands by file statistics: see [the executor](executor.md#scale-factor-10).
- Any other numeric is `STRUCT(value DECIMAL(38,20), scale UTINYINT)`. Filters, joins, grouping, sorting and sums use
  `value` natively; the filter reaches the Parquet scan. Arithmetic calls Java's `BigDecimal` on batches of rows.
- `avg` and the variance of exact types are native sums and counts, finished in Java once for each group.
- Adjacent Java calls become one callback, so `round(a / b * 1.05, 2)` rounds only once.

## Wrong guesses

- **20 fractional digits looked sufficient**, since a quotient has about 16 significant ones. The first comparison with
  PostgreSQL failed on ordinary expressions: `i / 30000.0` has 24 digits and `i / 7.0 * 0.123` has 23, and `10::numeric ^ 30`
  overflowed. A numeric that the outermost select list computes now leaves DuckDB as text, with every digit. Only values
  that are sorted, compared or aggregated afterwards are still rounded to 20 digits.
- **The range check was only in the conversion to DuckDB.** A small insert does not pass through DuckDB, so a 24-digit
  value was acknowledged although no flush could ever write it. The table writer now checks every row.
- **A common type of different scales is not the larger scale.** `CASE WHEN p THEN price ELSE 0 END` prints `0`, not
  `0.00`, so its type is unconstrained.
- **Equal structs are not equal numerics.** `DISTINCT`, `UNION` and `array_agg(DISTINCT ...)` kept both `1.0` and `1.00`
  until they compared `value` alone. Numbers inside `jsonb` had the same fault.

## Removing the rounding at 20 digits

Rounding intermediate quotients was a silent wrong answer: `sum(amount / 7e9)` differed from PostgreSQL, and
`CREATE TABLE AS` with a small ratio failed.

| Option | Result |
|---|---|
| Fail when a digit would be lost | Refuses `avg(x) / sum(y)` in any subquery. Rejected |
| Run the query again in a text form after the first lost digit | Rows may already have been sent. Not built |
| A third field with the remaining digits | Chosen |

`value` is now the floor at 20 digits, and `excess` holds the digits of the remainder as text, usually empty. Flooring
makes the remainder non-negative, so `(value, excess)` orders like the number, and `min`, `max`, sorting and joins need no
Java. A comparison of a column with a constant is printed on the fields. `sum` adds `excess` in two decimal limbs of 28
digits. Grouping and joining on such a numeric now use a struct key; that cost has not been measured.

- The scale was one byte. A recursive loan schedule gains 20 digits a month, so it is a `SMALLINT` now.
- `read_parquet` on several files takes the first file's struct, and silently drops a field that only later files have.
  So descriptors record a layout version, and a scan groups files by it.

## More than 18 integer digits

A plain `numeric` could not hold every `bigint`. A fourth field would change the file layout and widen every key, and another split of the 38 digits only moves
the limit. Instead `value` saturates, and `excess` holds an order-preserving code of the whole number. Files, keys, comparisons and sorting are unchanged.
Casts into the struct call Java for such rows. `sum` concatenates their codes and adds them in Java, and sums large integer parts separately, so a total no
longer overflows. The least `numeric(38, 20)` is now encoded too, because no text sorts before the empty one.

On 4 million small values in the general executor, this raised the CPU time of a grouped `sum` by 20 to 28%, and that of a comparison with a `bigint` by 37%.
A running `sum` of 300,000 rows went from 0.25 to 0.48 s. File statistics could show when the additional parts are needless.

## One aggregate for a sum

`sum` of a plain `numeric` was six native aggregates and a Java finisher, about 1.5 kB of SQL for each call. `NumericSumCallbacks` replaces them with one aggregate that reads the
struct's fields in place. Its state has 192 bits for `value` and three decimal limbs for `excess`, and DuckDB can spill it. Longer addends go to a `BigDecimal` in the heap,
which removed the limit of 76 fractional digits. The SQL of TPC-DS Q66 went from 137 to 85 kB. File statistics, the other option, would not have covered computed arguments.
