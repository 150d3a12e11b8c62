# Iceberg readers

Other engines could read a table only through a SQL connection. The data files are Parquet, but a table is more than its files: masks, the tail,
partial rows and missing values exist only in Wharf's own metadata.

| Question | Chosen | Rejected, and why |
|---|---|---|
| How readers find the metadata | A read-only REST catalog | `version-hint.text` needs an unconditional overwrite, which a paused publisher could repeat late. It also cannot refuse a stale snapshot, or check a privilege |
| Column identity | A name mapping from `c<id>` | Field ids in the files would leave out every existing file |
| Deletions | One Parquet position delete file for each data file | Deletion vectors need format version 3, which fewer readers have |
| Unreadable segments | A copy that keeps the positions, so that later deletions reuse it | Forcing a flush or a rewrite every 15 s would add small files and commits to the table itself |
| History | New metadata with one snapshot each time | Incremental commits save the work on unchanged manifests, but need Iceberg's expiry beside Wharf's collection. The price is the limit of 50,000 files |
| Keeping files | The collector skips the keys that an inventory lists | A node's pin ends with the node. A durable pin of a version would keep the garbage of every table in the database |

None of the rejected options was built or measured.

The publisher's objects are ordinary uploads that are never committed, so those of a failed or losing attempt need no cleanup of their own. It holds
a pin until its compare-and-swap, and the collector reads the registry after the pins, so one of the two always protects an object.

The first version left protected keys among the collector's marks. Those are bounded and keep the oldest keys, so a table with many
long-lived delete files would have stopped all other collection. They are now held apart.
