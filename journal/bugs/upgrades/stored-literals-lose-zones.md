# Stored literals lost their zone abbreviations, and invalid definitions blocked ALTER TABLE

**Found by** a model-run tester of upgrades, and then by storing over 2,000 test queries as views, defaults and checks with 9e5e6f6 and b6e398dd.

**Symptoms.** After an upgrade from 9e5e6f6, `'PDT 2023-11-05'::date` got 22007, and `'10:00 2023-07-12 CET'` silently moved by an hour. A view or check with
`greatest` of `jsonb` blocked `RENAME COLUMN`, `ALTER TYPE` and dropping the primary key.

**Cause.** The frozen date parser called a zone lookup that no longer knew abbreviations. Those statements bind the table's views and checks, and passed on any error.

**Fix.** The parser resolves abbreviations first. The statements skip a definition that was already invalid. A type change that rewrites rows still needs valid checks.

A model-run tester of upgrades from 72a5b8e then found that `FROM (t)` and a pattern that starts with `^(?i)` failed. Stored text may have both again.

**Not changed.** The other definitions that fail now are errors in PostgreSQL too, such as `to_date('20241', 'YYYYMMDD')`, flags inside a pattern and an untaken `ELSE 1 / 0`, or could give wrong answers: the ordering of `jsonb`,
`[[=m=]]` in a pattern, and a non-ASCII `"char"`.

**Cost.** None.

**Test.** `StoredDefinitionTest`.
