# A failed `add-node storage` blocked `cluster start`

**Found by** a model-run tester of operations.

**Symptom.** After the command failed on a busy port, `remove-node` refused the node, and `cluster start` failed until the port was free.

**Cause.** The node entered the layout before its ports were checked, and only a member of the store can be removed.

**Fix.** The ports are checked first. It costs nothing.

**Test.** `InterruptedCommandTest.aStorageNodeWhosePortIsTakenIsNotAdded`.
