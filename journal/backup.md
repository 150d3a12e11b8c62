# Backup

## Problem

The only copy of a cluster was a copy of its storage directories, which needs all nodes stopped or paused, and is never incremental.

## Options

None was built besides the chosen one, so these are reasons and not measurements.

| Option | Verdict |
|---|---|
| A logical dump through SQL | Not incremental, and it decodes and encodes every row |
| Pin a snapshot, and copy its files | Pins belong to registered nodes. The command would have to join the cluster, and could then inherit leases |
| Write a new checkpoint of the head into the backup | It needs a table state that reads from one store and uploads to another |
| Copy the newest checkpoint, the log after it and their files, without a pin | Chosen. It reads only immutable objects, and needs no compute node |

The collector can delete a file before it is copied, which happens only once the floor has passed the checkpoint. The backup then starts again from a newer
checkpoint and skips the files that it has, and pins that snapshot in an object of its own, without joining the cluster.

A first sketch shared all keys between backups. But a restored cluster has the same database ids, and writes other entries into the same slots, so its backup
would have found the original's entries "already present". Only keys with a random part are shared.

## Large clusters

Each backup read the whole previous one, 100 TB for the reference user. The manifest was one array, limited to 7 million objects. A restore started from nothing after an interruption.

- Trusting the listing alone would have ended the repair of damaged copies. A random sample of 1 GiB keeps it for small locations, and bounds the cost for large ones. `--verify` reads all.
- Objects are listed in pieces of 20,000, which a restore reads one at a time. The writer still holds all entries in its heap, about 300 bytes each.
- A repeated restore drew a new identity, to fence the abandoned one, and so had to copy everything again. It now shares the identity if its source is the same.
  Both may then run, so every object that a cluster can change is written only if it is absent.
