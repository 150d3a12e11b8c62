# The elements of jsonb arrays were compared as text

**Found by** a model-run tester of drivers: `@>` distinguished 1 from 1.0. The developer found the same in `= ANY`,
`array_position`, `array_remove` and `array_replace`, and that `max` preferred `{9}` to `{11}`.

**Cause.** The Java forms compared boxed values, which do not carry their type.

**Fix.** They compare the equality key of jsonb. `min` and `max` get 0A000, except [in a stored view](../upgrades/upgrade-rejects-stored-expressions.md).

**Cost.** Those two no longer run on jsonb arrays.

**Test.** `expression_forms.sql` of `DifferentialTest`.
