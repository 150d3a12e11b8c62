# Catch-up omitted a job's DELETE

**Found by** a model-run tester of transactions, by reading and with a fuzzer.

**Symptoms.** A job deleted a day and loaded it again. After a conflict it reported `DELETE 3`, and the day was stored twice.

**Cause.** The DELETE had found no row at first. The next statement therefore compared only its old and new view, and a row that was inserted
concurrently and then deleted is in neither.

**Fix.** The committed rows are compared too if either run of the earlier statements wrote the table.

**Cost.** One more comparison in that case.

**Test.** `CatchUpInputTest.keepsDeleteThatFoundNoRowAtFirst`. `RandomJobModelTest` has most statement forms of the fuzzer.
