# An empty group anchored a regular expression

**Found by** a model-run tester of the fixes, from DuckDB's later commits. `name ~ '(?:)abc'` matched only at the start on the
general executor.

**Cause.** DuckDB rewrites simple patterns as LIKE, and omits the % beside an empty group.

**Fix.** The printed pattern is one capturing group, which that rule leaves alone.

**Cost.** Simple constant patterns run in RE2 instead of as LIKE. It was not timed.

**Test.** `expression_forms.sql` of `DifferentialTest`.
