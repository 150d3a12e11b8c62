# Salvage accepted a mirror that had lost writes

**Found by** a model-run tester of the [mirror](damaged-log-and-replaced-disk.md), by reading. No release had the bug.

**Symptom.** On real processes, one node missed 20 commits. A second got an older copy of its mirror and a damaged `CURRENT` file, and the third an empty disk. All reported `up`, and the 20 rows were gone.

**Cause.** The mirror counted as complete while the boot id was unchanged. A file system that fails and is mounted again loses unsynced writes without a reboot.

**Fix.** Each mirrored batch has a number, which also goes to `MIRROR_SEQUENCE` beside the mirror. That file is synced every second. Salvage refuses a mirror that ends below it, so the node counts as empty, and two such nodes wait for the operator.

**Limit.** A loss of only the last second's batches, together with their numbers, was not detected. Each batch is now synced.

**Refuted.** An emptied mirror with its marker already made the node an empty one, and nothing was served.

**Cost.** One small row and one write of 16 bytes for each batch, and one sync a second.

**Tests.** `MirroredRowStoreTest.refusesMirrorThatLostWritesButKeptItsMarker` and `refusesEmptiedMirrorThatKeptItsMarker`.
