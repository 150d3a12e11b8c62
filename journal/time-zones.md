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
would have changed the format. Instead the literal is rewritten with its offset, as PostgreSQL prints it. Earlier definitions
cannot be corrected, because their zone was not recorded.

## Patterns

`to_char` and `to_number` matched the whole pattern with one regular expression, which misread `SG` as `S` and `G`. They and
`to_timestamp` now process one element at a time. Random patterns, compared with PostgreSQL, then found the position of `S` after
`V`, the significand of `EEEE` and the prefix `TM`. After that, 1 of 3,000 number patterns differed (`0TH,PRMI`), and 0 of 3,000
calls of `to_number`. We do not reproduce what look like PostgreSQL's bugs: `V` overflowing an `integer` silently, a conflict between
`Dy` and an equal day of the week, and an interval's time of day discarding the fraction of a later `week`.
