# A cidr cannot be compared with a host address

**Found by** a model-run tester of clients.

**Symptom.** `network = '10.1.2.3/8'` is 22P02 for a `cidr` column.

**Cause.** The literal is parsed as `cidr`. PostgreSQL has only the operators of `inet`.

**Fix.** An untyped operand beside a `cidr` is an `inet`. A literal that is a valid network stays a `cidr`, which gives the same result without a cast of the column.

**Cost.** A comparison with an untyped parameter casts the column, so it does not use a stored index. Write `$1::cidr` for that.

**Test.** `networks_and_ranges.sql` of `DifferentialTest`.
