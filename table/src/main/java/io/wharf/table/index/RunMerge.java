package io.wharf.table.index;

import io.wharf.table.TableSnapshot;
import io.wharf.table.TableStorage;
import io.wharf.table.proto.IndexEdit;
import io.wharf.table.proto.IndexPart;
import io.wharf.table.proto.IndexRecord;
import io.wharf.table.proto.IndexRunRecord;
import io.wharf.table.run.EntryCursor;
import io.wharf.table.run.KeySpan;
import io.wharf.table.state.SegmentTree;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One step of a merge: it moves a bounded number of the first entries of {@code inputs} to the end of an output run, without those of
 * deleted rows. Each step is a commit, so a merge of any size survives restarts and needs little additional storage.
 *
 * @param output the run that earlier steps have written, or null
 */
record RunMerge(List<IndexRun> inputs, @Nullable IndexRun output) {
    private static final int MAX_STEP_PART_COUNT = 8;

    /** Uploads the parts of the step. {@code tree} has the segments of the version of the runs. */
    IndexEdit.Builder writeStep(RunWriter writer, SegmentTree tree) {
        TableStorage storage = writer.scope().storage();
        IndexPart lastPart = output == null
                ? IndexPart.getDefaultInstance()
                : output.getParts().getLast().getDescriptor();
        KeySpan span = new KeySpan(lastPart.getLastKey().toByteArray(), KeySpan.ALL.end());
        long lastRowId = lastPart.getLastRowId() + lastPart.getRowIdOffset();
        List<RunCursor> cursors = RunCursor.openForPass(storage, inputs, span);
        EntryCursor entries = RunCursor.mergeCursors(storage, cursors, false)
                .filterEntries(entry -> (entry.getRowId() > lastRowId || entry.compareKey(span.start()) > 0)
                        && tree.findLiveAddress(entry.getRowId()) != TableSnapshot.ABSENT);
        IndexRunRecord.Builder continuation = output == null
                ? RunWriter.startRun()
                : IndexRunRecord.newBuilder().setId(output.getId()).setFirstPartNumber(output.getEndPartNumber());
        writer.writeParts(
                entries,
                countEntries() + (output == null ? 0 : output.getEntryCount()),
                MAX_STEP_PART_COUNT,
                continuation);
        IndexEdit.Builder edit = IndexEdit.newBuilder();
        for (int index = 0; index < inputs.size(); index++) {
            IndexRun input = inputs.get(index);
            int consumedPartCount = cursors.get(index).countPassedParts();
            edit.addMergeInputsBuilder()
                    .setRunId(input.getId())
                    .setFirstPartNumber(input.getFirstPartNumber())
                    .setConsumedPartCount(consumedPartCount);
            if (consumedPartCount < input.getParts().size()) {
                continuation.addInputRunIds(input.getId());
            }
        }
        return edit.setAdditions(
                IndexRecord.newBuilder().setLayoutId(writer.layout().getId()).addRuns(continuation));
    }

    /** Returns the number of entries that remain to be merged. */
    long countEntries() {
        return inputs.stream().mapToLong(IndexRun::getEntryCount).sum();
    }
}
