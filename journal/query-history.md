# Query history

## Problem

Each node kept its last 2,048 statements in memory, so an operator could not tell what ran yesterday.

## Storage

| Option | Result |
|---|---|
| A table in each database | Every read would cause commits, so no database would be idle, and its versions would no longer be its users' |
| A database of its own | It scales, but appears in every list of databases, and needs an owner when that is what has failed |
| A new object for each write | 2,880 objects for a node and day, and a compaction of its own |
| **One growing object for each node and hour** | A day of 100 nodes is a few thousand reads. Rewriting is bounded by the object's limit of entries |

The view reads all objects of its window into memory, so it has a limit of rows. Definitions and logins have separate, small objects, because they are written each second.

## Text

Replacing constants groups repetitions. It also keeps passwords and erased values out of the history without a list of the statements that can have them.

## CPU time

Sessions run on virtual threads, which have no CPU clock, and queries also run on pools and in worker processes. So the history divides the
measured time of the node's processes by duration. Sums by group are close to the truth, but a statement that mostly waits is charged too much.
