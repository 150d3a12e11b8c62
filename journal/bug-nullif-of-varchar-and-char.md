# NULLIF of varchar and char(n) has the wrong type

**Found by** a model-run tester. It is open.

**Symptoms.** The result is `text` without trailing spaces. In PostgreSQL it is `bpchar`, which shows them and ignores them in comparisons.
A `char(n)` value that `COALESCE` mixes with the result loses its padding too.

**Cause.** The binder converts the operand of the `bpchar` equality to `text`.

**Failed attempts.** A `bpchar` result is stored without trailing spaces, so it kept them only where a query just returned the value. It also made
`coalesce(nullif(v, c), c)` get 0A000 under `LIKE` or `concat`, like other mixed `char` lengths, so it was undone.
Keeping the spaces in the arguments of `concat` and `LIKE` made them differ from the same expression in `GROUP BY`, which gave 42803.

**Test.** `QueryKnownIssuesTest.formatsTrailingSpacesOfNullIfWithChar` is expected to fail.
