# One nextval exhausts a small sequence

**Found by** a model-run tester of the operator's tools.

**Symptom.** With `MAXVALUE 10`, one `nextval` made those of other nodes, and of a restored dump, fail with 2200H.

**Cause.** A node reserved at least 32 values, whatever remained.

**Fix.** A block has at most a 64th of the remaining values, and at least one.

**Cost.** Each of the last 128 values of a sequence needs a write to storage.

**Test.** `SequenceTest.nodesShareAllValuesOfASmallSequence`.
