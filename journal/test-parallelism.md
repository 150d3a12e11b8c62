# Running the tests in parallel

## Problem

`bin/test` took 16 to 17.5 minutes on 32 cores, most of which were idle. The cluster tests, which mostly wait for processes to start and
for timeouts, took 9.7 minutes.

## Options

| Option | Verdict |
|---|---|
| Parallel modules only | Saves about 2 minutes, because the modules form a long chain that ends in the cluster tests |
| JUnit's threads in one JVM | Not tried. The commit simulation has one static scheduler, and the classes would share a heap |
| **Parallel modules, and several JVMs for the classes of a module** | Chosen |

There is one JVM for every 6 cores and 20 GiB, and at most three modules run at once, so fewer than 12 cores or 40 GiB give the old serial run.
Classes run in reverse alphabetical order, which starts the slow packages `simulation` and `process` first; Surefire's balanced order
needs the statistics of an earlier run.

Test clusters already had fixed heaps, no pinned cores and reserved port ranges. The storage tests used ephemeral ports, which a concurrent
test could take while a node is stopped, so they now reserve ranges too. Each JVM has its own jqwik database.

## Result

With 5 JVMs on 22 cores that other builds were using, the run took 5:50, of which the cluster tests took 2:41. The longest class,
`NodeFailureTest`, went from 101 to 111 s, and bounds what more JVMs could gain.
