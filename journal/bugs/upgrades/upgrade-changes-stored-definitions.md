# An upgrade broke stored checks, defaults and views

**Found by** a model-run tester of operations.

**Symptoms.** After an upgrade from 9e5e6f6, `CHECK (email ~ '^[\w-.]+@...')` failed every insert, `DEFAULT 'Dec. 5 2023'` failed, views with `{1,256}` or
`array_length('{1,2}', 1)` failed, and `DEFAULT N'Re: '` silently lost its space.

**Cause.** Definitions are stored as text, and b6e398dd bound that text with its stricter rules.

**Fix.** `DefinitionMigration` removes the prefix `N` from definitions of format version 1. The other spellings are errors in new text, so `LegacySpellings` accepts them in any
stored text, also after b6e398dd has rewritten it in a checkpoint. Dates and intervals fall back to the first releases' parsers. A constant pattern is rewritten to
valid syntax, and a new definition with such a pattern is now refused at once.

**Limits.** Once b6e398dd has checkpointed or altered a definition, nothing tells which release created it, so `N'..'` keeps the meaning that it had there. Patterns and dates
that are computed from rows follow today's rules, and so do `[[.` and `[[=` in a pattern, and results that the changelog lists as corrected.

**Cost.** Two frozen parsers of about 450 lines.

**Test.** `KilledReleaseTest`, on data that the released builds wrote.
