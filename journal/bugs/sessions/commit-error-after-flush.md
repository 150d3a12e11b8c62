# psycopg reported errors for calls that had committed

**Found by** a model-run tester of clients.

**Symptoms.** Of 400 conflicting calls of `executemany(..., returning=True)` in autocommit mode, 27 raised 40001 although they had committed.

**Cause.** psycopg sends Flush, reads the results, and then sends Sync, which commits. If an error answers that Sync, psycopg 3.3 leaves one response unread, and each later call gets an earlier call's outcome.
PostgreSQL rarely has an error there, but every conflict of Wharf is one. Wharf moved the error in front of the last result, which is impossible once that is sent: after a Flush, or if it filled the output buffer.

**Fix.** An error at a Sync that directly follows a Flush ends the connection. A result that fills the buffer is sent only with the next message.

A model-run tester of the fix found two faults. psycopg can send Close just before Sync, so the error now replaces that response too. The closed connection ended a node-postgres program that used the option `rows`,
so a connection that has set a row limit, which libpq never does, stays open.

**Rejected.** No valid sequence of messages resynchronizes psycopg, and the server cannot tell it from other users of libpq.

**Cost.** Another client without row limits must reconnect too. psycopg raises `OperationalError`, whose context is the 40001.

**Tests.** `test_failed_commit_of_a_flushed_pipeline_closes_the_connection` in `test_psycopg.py`; `errorOfCommit*` in `ProtocolServerTest`.
