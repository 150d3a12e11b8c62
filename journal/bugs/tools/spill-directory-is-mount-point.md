# A node did not start if its spill directory was a mount point

**Found by** a model-run tester of the core.

**Symptom.** The start failed with "failed to delete one or more files".

**Cause.** `Directories.resetDirectory` deleted the directory and created it again. A mount point cannot be deleted.

**Fix.** It deletes only the contents, except `lost+found`. A symbolic link is still replaced, so that its target's files are never deleted.

**Test.** `DirectoriesTest`. It mounts nothing, since that needs privileges.
