# An IN list compared in the wrong type

**Found by** model-run testers of queries and of SQL. `16777217 IN (16777216, 0.5::real)` was true, and so was `char_column IN
(text_column, 'x')` for a text with a trailing space.

**Cause.** The binder cast the operand and all items to one type. PostgreSQL gives a common type only to the items that read no
column of their query level, resolves `=` between the operand and that type, and compares every other item alone.

**Fix.** `Comparisons.createInList` does the same.

**Cost.** Items that read columns become an OR of comparisons.

**Test.** `expression_forms.sql` of `DifferentialTest`.
