# Nine idle cursors made a node refuse large results

**Found by** a model-run tester of clients.

**Symptoms.** With a 1 GiB heap and nine open cursors, the next result of over 32 KB got 53000.

**Cause.** A query worker answered with 4 to 8 MB of rows, which stayed in the budget for unread results while the cursor was idle.

**Fix.** It answers with about 1 MB. The budget itself stays, since it protects the heap.

**Cost.** A large result takes four times as many round trips to the worker. That was not timed.

**Test.** `IdleCursorTest`.
