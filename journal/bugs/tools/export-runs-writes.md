# `wharf export` ran the writes of a script

Found by a model-run tester of clients. `--query "COMMIT; DELETE FROM orders; COMMIT; SELECT 1"` deleted the rows, and then failed.

Cause: the driver runs each statement of the text, and only the first transaction was read-only.

Fix: the command parses the text, and refuses more than one statement. No cost.

Test: `LoadExactnessTest.exportRunsNoScript`.
