# PREPARE rounded its arguments

Found by a model-run tester of clients. After `PREPARE p (numeric(10,2)) AS DELETE ... WHERE amount <= $1`, the argument 9.996 became 10.00, and the
statement deleted a row too many. PostgreSQL ignores the modifiers of a parameter's type.

Cause: the declared types kept their modifiers, and `EXECUTE` cast to them. Fix: the parser removes them. No cost.

Test: `migrations.sql` of `DifferentialTest`.
