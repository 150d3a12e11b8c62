# Index merges and compactions on all cores

## The problem

A load of a billion rows took 107 s and left 1,924 runs in each index. [After 33 minutes](full-size-before-projections.md), one still had 82, and the maintenance node
was 62% idle: an index had one merge step at a time, on one thread. After a `DELETE` of the newest 19 million rows, a customer's last 20 rows took 18 s, because an ordered
search gave up after 100,000 entries, and the 314,000 entries of deleted rows were never purged.
