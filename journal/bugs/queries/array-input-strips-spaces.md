# Array input removed Unicode spaces

Found by a model-run tester of clients. `DELETE ... WHERE name = ANY(%s)` from psycopg deleted the row `a` when the parameter was `a` followed by an ideographic space. Inserts and
COPY round trips of such elements lost the character.

**Cause.** The parser skipped what Java's `Character.isWhitespace` accepts. PostgreSQL skips, and its clients quote, only six ASCII characters. The input of numbers and booleans used
`String.trim`, and so accepted control characters.

**Fix.** `TextFormat.WHITE_SPACE` holds the six characters. It has no cost.

**Test.** `edge_values.sql`, which `DifferentialTest` compares with PostgreSQL.
