# Subscribed values depended on the host's time zone

**Found by** a model-run tester of connectors.

**Symptom:** A `timestamptz` became another `date` or `timestamp` on a host outside UTC.

**Cause:** The driver sends the JVM's zone.

**Fix:** The connection sets UTC.

**Cost:** None.

**Test:** `PublisherTimeZoneTest`.
