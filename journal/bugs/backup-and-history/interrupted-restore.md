# An interrupted restore opened as an empty warehouse

**Found by** a model-run tester of operations.

**Symptom.** After Ctrl-C, `restore --dir` refused the directory, and `cluster start` created a new cluster in it.

**Cause.** Only a catch block removed the layout, and a signal does not run it.

**Fix.** A marker file precedes the layout. While it exists, only `restore` and `cluster stop` change the cluster, and `restore` starts again. The password of `admin`
is set before the restore completes.

**Cost.** None.

**Tests.** `InterruptedCommandTest.aKilledRestoreCannotBeStartedAndCanBeRepeated`.
