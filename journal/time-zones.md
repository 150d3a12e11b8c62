# Time zone rules and formatting patterns

## Problem

Comparison with PostgreSQL 18.6 showed other values without an error. The session zone `CET` had no daylight saving time, because
one function resolved both abbreviations and zone names. `IST` ignored the session's zone. `America/Vancouver` was an hour off in
2027: the JDK had the IANA release 2026a, and PostgreSQL 2026c. DuckDB was not involved, since only Java applies zone rules.

## Source of the rules

| Option | Result |
|---|---|
| The JDK's | Its release can differ between nodes, and it has no history of abbreviations |
| The operating system's files | Not built: the same problem between nodes. The test machine had 2025b |
| Joda-Time's compiled database | Chosen. One pinned dependency, with abbreviations. 2.14.3 has 2026c; 2.15.1 has 2026f, and was not taken so that results equal those of PostgreSQL 18.6 |

A `ZoneRulesProvider` converts each zone on first use, so all other code keeps `ZoneId`.

We compared every zone of `pg_timezone_names` at 1,001 instants from 1852 to 2243. 126 names differed:

- 8 under `America/Indiana` through our own bug: removing the id prefix `iana/` with `replace` also cut `Indiana/`. Fixed.
- 5 (Riga, Tallinn, Vilnius, Macquarie, Norfolk) in an offset after 1999. For the three that we checked, Debian's zone files agree with Wharf.
- `Africa/Windhoek` has the abbreviation WAT for CAT in 1990. `Factory` and one stray file name are unknown to Wharf.
- The other 110 differ only before 1970. Joda-Time includes IANA's `backzone` file, as Debian does; conda-forge does not.

## Stored literals

Views, defaults and checks are stored as text, so their `timestamptz` literals followed the reader's zone. Storing the definer's zone
would have changed the format. Instead the literal is rewritten with its offset, as PostgreSQL prints it. The zone of an earlier
definition was not recorded, so its literals are read in UTC, the default `TimeZone`. Refusing them would have made tables with such a check unwritable.

## Patterns

`to_char` and `to_number` matched the whole pattern with one regular expression, which misread `SG` as `S` and `G`. They and
`to_timestamp` now process one element at a time. Random patterns, compared with PostgreSQL, then found the position of `S` after
`V`, the significand of `EEEE` and the prefix `TM`. After that, 1 of 3,000 number patterns differed (`0TH,PRMI`), and 0 of 3,000
calls of `to_number`. We do not reproduce what look like PostgreSQL's bugs: `V` overflowing an `integer` silently, and an interval's time
of day discarding the fraction of a later `week`, which is refused.

## Input spellings

Dates and intervals each had one regular expression for the usual spellings. Random spellings showed that PostgreSQL ends tokens elsewhere:
12 of 1,193 dates and 26 of 1,413 intervals were accepted where it fails, and 21 intervals had another value (`PT-010203` was -10,203 hours).
Both parsers now share a tokenizer with PostgreSQL's boundaries, and date fields get their roles in input order.

| Generated inputs, compared with PostgreSQL 18 in `America/New_York` | Equal value | Both fail | Only Wharf fails | Only PostgreSQL fails | Other value |
|---|---|---|---|---|---|
| Dates, times and timestamps | 43,830 | 281,233 | 2,846 | 0 | 0 |
| Intervals | 69,381 | 196,809 | 3,849 | 0 | 0 |
| `to_date` and `to_timestamp` | 222,947 | 177,036 | 17 | 0 | 0 |

Samples of the inputs that only Wharf rejects had `.` as a number, the compact time `996099`, the offset `-8:`, or an infinite interval.
