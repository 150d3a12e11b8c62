# A load with a lost response looked like a failed one

Found by a model-run tester of clients. If the connection ended during the commit, `wharf load` printed the same I/O error as for a load that had stored nothing, so repeating it could store the rows twice.

**Fix.** It reports 40003, and says that the rows may have been loaded. It has no cost.

**Test.** `LoadOutcomeTest`.
