# The demo and a small benchmark failed on two cores

**Found by** a model's runs on two cores.

**Symptoms.** `bin/wharf demo` ended with failed requests in 3 of 3 runs, two of them with [later fixes of admission](../memory-and-overload/new-node-stays-overloaded.md). The release passed 2 of 2, but with an
ingest p99 of 20 s. The workload of `MixedBenchmarkTest` failed in 2 of 2. No answer was wrong. The two cores were reserved, but the host's others were busy.

**Causes.** The demo's load was proportional to the cores, although an idle cluster takes 0.6 of one, as in the release. Compilers and scans take more. On the saturated cores, the owner was also
evicted for slow writes, and the probes and takeovers added load. We did not isolate why the release just passes; [verified reads](../memory-and-overload/silent-cache-damage.md) cost more CPU.
With the default JVM options of the test, the optimizing compilers took over half a core.

**Fix.** The demo sizes its load for the cores beyond 1.25. A local cluster on fewer than 4 cores runs without the optimizing compiler.
The demo then passed 3 of 3 runs, with a p99 under 200 ms in its last 20 s, and the unchanged test 2 of 2.

**Cost.** On two cores, the demo runs 5% of the reference load instead of 13%. A long-running local cluster on 2 or 3 cores has slower code.

**Tests.** `MixedBenchmarkTest` on two cores. `DemoCommandTest` and `NodeLauncherTest` check only the two rules.
