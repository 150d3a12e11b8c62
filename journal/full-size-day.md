# The main job on a whole day: 4.3 billion rows

## The question

[A billion rows](full-size-with-projections.md) are under six hours of ingest. A day is about 1 TB with replicas, which no single machine here holds.

1. Which cost of a request, of maintenance or of a node's memory grows from a billion rows to 4.3 billion?
2. What limits a `MERGE` of 500 million rows with projections on eight nodes, and a `DELETE` of the oldest hours?
3. What do upserts wait for with 80% updates? Only separate machines showed waits of tens of seconds.
