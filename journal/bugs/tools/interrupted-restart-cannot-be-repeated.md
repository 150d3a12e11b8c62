# An interrupted cluster restart cannot be repeated

**Found by** a model-run tester of the operator's tools.

**Symptom.** After Ctrl-C at any compute node but the first, each repetition failed because a port was in use.

**Cause.** All substitutes have the same two ports, and the repetition began with the first node.

**Fix.** `restart`, and the commands that add or remove a node, first complete the restart of a node whose substitute is running.

**Cost.** None.

**Test.** `InterruptedCommandTest.restartCompletesAnInterruptedRestartOfALaterNode`.
