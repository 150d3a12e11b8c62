# A revoked role advances a serial through an earlier clone

**Found by** a model-run tester who varied earlier bugs.

**Symptoms.** After `REVOKE ALL`, a role filled its clone, and inserts into the source got 2200H.

**Cause.** The right to share a generator was checked only when the copy was created.

**Fix.** A copy records `source_table_id`, unless a superuser or the source's owner itself made it. While that source uses the generator, a write to the copy may call it only if the user or the
copy's owner may insert into a permanent table that uses it without such a restriction. The same holds for any temporary copy.

**Failed attempts.** A flag instead of the id also outlasted the source's replacement. A model-run tester of the fix showed that it took any backup for the source, and so refused inserts into a copy that had replaced the source.

**Second fix.** That left two cases: a copy from an earlier release, and one whose source was dropped. A refusal fits neither. Ids are random, so nothing tells an old copy from its source, and a copy
that replaced its source must keep working. So a table that shares a counter with other owners' tables, into none of which the user or its owner may insert, gets a new counter before the write, in a transaction of
its own. The owner's other tables and their copies move with it. Copies by a superuser or the owner now record their source too, and are exempt.

Separating at `DROP TABLE` was rejected: it must conflict with concurrent inserts into the copies, and an autocommit drop must not fail. It also does nothing for old copies.

**Cost.** Two optional stored fields, and an index of the counters for each catalog. The separated table skips the reserved values. The owner of a source cannot be told from that of an old copy,
so the source is separated too if it writes first, even from a superuser's copy; the two can then generate equal values.

**Failed attempt for the equal values.** The separated table continued in the middle of the remaining range. The next 1,000 ids of both tables were distinct, but a `smallserial` copy continued at 16,399.
A table that replaces its dropped source jumped too (`PrivilegeCoverageTest.copyThatReplacesSourceKeepsGeneratorBesideBackups`), and so would a source that writes first. Each separation halves the range, and the other table still reaches those values later.

No rule avoids both faults. If the values must differ, each one that the copy takes is lost to the source. Only a limit on the copy protects the source, and nothing that is stored tells which table the copy is.

**Tests.** The tests of generators in `PrivilegeCoverageTest` and `ReleasedDataTest`. `ReleasedDataTest.separatedGeneratorsYieldDifferentValues` is expected to fail.
