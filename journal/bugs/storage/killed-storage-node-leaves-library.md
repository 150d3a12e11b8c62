# Each killed storage process left a native library in the temporary directory

**Found by** a model-run developer, from the files that fault tests left.

**Cause.** RocksDB unpacks its library under a new name at each start, and deletes it only at a normal exit. A local cluster empties each node's temporary directory, but `wharf storage` and `wharf witness` use the system's.

**Fix.** The node deletes the file as soon as it is loaded. This has no cost.

**Test.** `ContentErasureTest.deletesTheUnpackedNativeLibraryWhileItRuns`.
