# An index gave a zone abbreviation another meaning than the session

**Found by** a model-run tester of caches.

**Symptom.** In `Asia/Shanghai`, an index on `(created_at AT TIME ZONE 'CST')::date` found 600 of a day's 1,440 rows. A unique one constrained other rows than it should.

**Cause.** Entries are computed in UTC, where `CST` is UTC-6. The query's equal expression was evaluated with UTC+8.

**Fix.** `IndexZones` finds the zone arguments of an index. A scan uses the index only if the session's zone gives them their default meaning. A new unique index stores its creator's offset.
A stored one does not tell its creator's zone, so it refuses a new key from a session that means another offset, as does one whose zone is a column. PostgreSQL computes entries in the writer's zone, which maintenance does not know.

**Cost.** Those sessions scan the table, and get 55000 until the unique index is created again. An index whose zone is a column is searched only in UTC.

**Test.** `ZoneAbbreviationIndexTest`.
