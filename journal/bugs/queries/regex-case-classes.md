# Ignoring case, [[:upper:]] missed letters without case

**Found by** a model-run tester of SQL: `'中' ~* '[[:upper:]]'` was false.

**Cause.** When it ignores case, PostgreSQL replaces the classes `upper` and `lower` by `alpha`. Wharf only folded their members.

**Fix.** `RegexClasses` makes the same replacement.

**Cost.** None.

**Test.** `expression_forms.sql` of `DifferentialTest`.
