# A witness records a new cluster format late

**Found by** a model-run review of loosened tests.

**Symptom.** For some tens of seconds after `finalize-upgrade`, the directory of a witness still had the old cluster format version, so the old release could open it.
`ReleasedDataTest` had shown that, and the witness had been removed from its assertion.

**Cause.** A written shard map is sent only to the storage nodes. A witness learned it from its periodic comparison of maps.

**Fix.** `StoreMembership.raiseFormatVersion` also sends the map to the witnesses. One that is down learns it at its start. There is no cost.

**Test.** `ReleasedDataTest.finalizeUpgrade` expects the version in the witness's directory again, and fails without the fix.
