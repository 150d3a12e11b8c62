# Catalog types and dependencies

## Problem

Clients compute answers from the catalog, so an empty or mistyped table is a wrong answer. dbt finds the views of a table through
`pg_depend` and `pg_rewrite`, which were empty. Npgsql joins `pg_type.typreceive` to `pg_proc`, and ADBC compares it with 0, but it was
text. psqlODBC parses `indkey` only if its type is `int2vector`; as text, `SQLStatistics` returned 49 rows for one key column.

## Decisions

These were made by reasoning. No alternative was built, except where a time is given.

| Question | Chosen | Rejected |
|---|---|---|
| A `regclass` result is a name in the text format and an OID in the binary format | One text value that holds both; each format writes its part | A lookup in the protocol layer: portals, held cursors and COPY would all need the statement's catalog. A new `TypeKind`: it would reach every stored format |
| A literal of a missing object | Relations and schemas are checked by the binder. Roles are listed in the bound statement and checked at each execution, because they are not part of a cached plan's key | Rejecting names that start with `pg_`: clients name catalogs that Wharf lacks, in conditions that no row reaches |
| `attnum` | The column id, which is never reused | The position: it changed with `DROP COLUMN` |
| Sequences | Derived from the table's serial and identity columns | A stored name: it would survive a rename as in PostgreSQL, but needs a new format |
| `pg_proc` | Generated from the function registry | Only the receive functions: a test for a function's existence would stay wrong |
| Source table of a result column | Still not sent; clients report "unknown", which is not a wrong value | |

## Findings

- Once ADBC could connect, it failed on every query: it decodes one row from each COPY message, and the binary header was a message of its own.
- The binder expands a catalog function in place, and repeats an argument for each use. The first `pg_get_serial_sequence` joined four
  tables and used its argument three times: 887 ms in a correlated subquery, in one run on a busy machine. It now reads one row of `wharf_objects`.
