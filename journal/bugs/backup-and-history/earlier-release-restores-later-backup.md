# An earlier release restores a later backup, without row security

**Found by** a model-run tester of the operator's tools.

**Symptom.** A release of cluster format 2 restored a backup of format 4. Policies and foreign keys were silently gone.

**Cause.** Only the topology carries the cluster format, and a backup has none. The manifest always had version 1.

**Fix.** The manifest has the cluster's format version, which every release checks. A location with a manifest of a later format is refused.

**Cost.** A backup needs a release that supports its cluster's format. Existing manifests keep version 1.

**Test.** `BackupTest.givesTheManifestTheFormatVersionOfTheCluster` and `refusesALocationWithABackupOfALaterRelease`.
