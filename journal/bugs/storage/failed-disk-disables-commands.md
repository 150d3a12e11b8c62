# One failed disk disabled the commands of a local cluster

**Found by** a model-run tester of the tools.

**Symptoms.** With EIO on one storage node's directory, `cluster status` printed only that error, `stop` left the storage nodes running, and `start` started nothing.

**Cause.** The search for one node's process threw, which ended the command.

**Fix.** That node counts as stopped, with a warning. At a start it exits by itself, and the others keep running.

**Cost.** `stop` misses a process that survives the failure of its disk.

**Test.** `InterruptedCommandTest.commandsWorkBesideAFailedStorageDisk`.
