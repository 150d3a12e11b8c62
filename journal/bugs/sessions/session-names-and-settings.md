# SQL and protocol names were separate, and custom settings became undefined

**Found by** model-run testers of clients.

**Symptoms.** `EXECUTE` of a parsed statement and Bind of a `PREPARE`d one got 26000. `MOVE` on a portal and Execute of a declared cursor got 34000.
After `RESET ALL`, a rollback or the end of `SET LOCAL`, `current_setting('a.b')` got 42704, where PostgreSQL returns an empty string.

**Cause.** The protocol and the engine each searched only their own objects. Restoring an earlier state of the settings removed the names that it lacked.

**Fix.** Each side also searches the other's objects, for use, closing and duplicate names. A restored state keeps all names.

**Cost.** One name for two statements is now 42P05, and for a cursor and a portal 42P03, as in PostgreSQL.

**Test.** `ExtendedProtocolTest`, `SettingsTest.customParameterStaysDefined`.
