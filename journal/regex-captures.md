# Captures of regular expressions

RE2 finds the same whole match as PostgreSQL, but divides it among the groups as Perl does: the first alternative that fits
wins. PostgreSQL gives each part, from the left, the longest or shortest text with which the rest still matches.

| Option | Result |
|---|---|
| Sort literal alternatives by length; match again with the others reversed, and refuse if the captures differ | The first design. It cannot see a longest alternative in the middle, as in `(a+\|abc\|a)(.*)`, a group that is longest without being greedy in each piece, as in `(a?(ab)?)(.*)`, or the captures of earlier iterations, which PostgreSQL forgets in `(?:(a)\|(b))*` |
| Refuse every pattern with a repeated group or an alternation | Not built: it refuses ordinary patterns such as `(\d+)(\.\d+)?` |
| Keep RE2 for the whole match, and divide it with sets of positions (`RegexCaptures`) | Chosen. No pattern is refused for its captures |

For each part, the positions that it reaches forward are intersected with those from which the rest reaches the end. Nested
unbounded repetitions multiply the work, so a step limit bounds it. Only a request for a capture pays; its speed has not been
measured against RE2's.

`patterns.grammar` generates ambiguous patterns. With 30 seeds, 9,000 patterns on 12 texts each, no capture differed from
PostgreSQL 18's.

## regexp_replace in DuckDB

Extracting the host of 100,000 URLs with `^https?://(?:www\.)?([^/]+)/.*$` took 4,480 ms of CPU time. `RegexTemplates` passes the patterns for which RE2's choice equals PostgreSQL's to DuckDB,
which takes 130 ms. A first guess was that a final `$` makes every optional string safe. It does not: PostgreSQL maximizes `a?(?:ab)?` as a whole. Calls with flags stay in Java.
`replacements.grammar` compares both kinds with PostgreSQL.
