# A restore or first start that was interrupted while formatting could not be repeated

**Found by** a model-run tester of the operator's tools.

**Symptom.** Each repetition failed with "it already holds storage records".

**Cause.** The layout was written after the formatting, and without it nothing showed that the directories were new.

**Fix.** The layout is first written under another name, and renamed at the end. A repetition empties the directories that this file names. It is written only if they have no
files, so a cluster that has lost `cluster.json` is never formatted.

**Cost.** The directories are formatted in sequence.

**Tests.** `ClusterDirectoryTest`.
