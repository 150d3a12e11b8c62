# No takeover within 15 s

**Found by** model-run testers of storage and of histories.

**Symptom.** A paused owner stayed while storage reads took 0.6 s. With 13 of 14 nodes paused, writes resumed after 27 s. With two nodes, an unreachable owner stayed.

**Cause.** Heartbeats were read in sequence, and each gap of 1.5 s reset the timer. A timer started only when an eviction made its node a watched one. Without a third node, nobody could confirm the failure.

**Fix.** Reads are concurrent, and consecutive slow ones reset a timer once. With a silent watched node, a node times all heartbeats. The first fix
needed two, and a model-run tester found layouts in which a node watches only one, and took over after 24 s. Without a witness, a watcher takes
a database whose writes fail there and which its owner does not write either. Evicting without a witness was rejected: two nodes would evict each other in turn.

**Cost.** Up to one read for each node every 0.5 s, for 6 s after a failure.

**Tests.** `FailureDetectionTest`.
