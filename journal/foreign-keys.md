# Foreign keys

**Problem.** An ordinary schema did not restore, and Django's `migrate` failed. Commits are optimistic and the owner reads no data file, so
an insert of a child and the delete of its parent, each valid on its snapshot, could both commit.

| Option | Why not |
|---|---|
| Write the parent row unchanged, as `FOR UPDATE` does | Children of one parent conflict with each other and with every update of it |
| Validate the other table's change count, as `SERIALIZABLE` does | Each write of the parent makes each insert of a child rebase |
| The owner looks up each child's key | Its work grows with a bulk write, and it needs the parent's indexes |
| **Claims** | Chosen |

A commit lists hashes of the keys that it refers to and of those that it removes; the two kinds differ in one bit. The owner keeps the last
65,536 hashes with their versions, and answers "stale" if the opposite hash is newer than the writer's base. A write of over 8,192 rows claims
all keys with two hashes. The writer then rebases, which compares only the concurrent rows and its own with the parent's unique key.

The hashes live in the owner's commit loop, not in the replicated state: followers pay nothing, and a new owner makes each older base rebase once.

**Checks use differences of snapshots.** A hook in the table writer would have missed distributed writes, catch-ups and `RESTORE`. The
difference is taken one segment at a time, since the positions of a 500-million-row write would take 2 GB. It does not pair an old key with its
new value, so only a write that may update a key with an action also records its changes.

An update of a parent needs no read of the old row: if as many new rows have a key that existed before as rows were removed, no key is gone.
