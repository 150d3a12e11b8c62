# A node continued after an OutOfMemoryError, with dead threads

**Found by** a model-run tester of resource exhaustion. A model's design review listed further places.

**Symptoms.** The maintenance node ran out of heap for a while, and stayed `up`. Logins on it got 57P03, nothing was flushed, and ingest on another node got 53000 indefinitely.

**Cause.** Each thread had its own list of caught exceptions. An Error stopped the queue of pushed entries, for which head confirmation waited without a timeout.
By reading, it could also cancel each periodic task, end a takeover or the commit loop while the lease stayed, end the accepting thread, or leave a scan waiting for a download.

**Fix.** Nodes run with `-XX:+ExitOnOutOfMemoryError`. `FatalErrors` halts the process at any other uncaught `VirtualMachineError` or `LinkageError`, except a stack overflow.
Periodic tasks, the push queue and the commit loop report to it, and continue after any other failure. The wait for the push queue has a timeout. The executors release
pins and permits after any Error. `ArrayLengths` refuses a vector or buffer of over a third of the heap with 53200, so that such a statement does not end its node.

**Rejected.** Recovering in place needs every allocation in Wharf, Netty and Guava to be safe against failure, which no test can show.

**Cost.** An exhausted heap now disconnects all sessions of the node, where it often failed only one statement. A local cluster does not restart the node.

**Test.** `FatalErrorTest`. On a real cluster, large messages exhausted the heap of the maintenance node and then of the owner. Each exited, and a third node continued
to ingest, with all 540,000 rows present.
