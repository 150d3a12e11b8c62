package io.wharf.table.index;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.wharf.table.proto.IndexEdit;
import io.wharf.table.proto.IndexRunRecord;
import io.wharf.table.state.ChangeValidator;
import io.wharf.table.state.TableState;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Checks and applies an {@link IndexEdit}, without I/O. */
public final class IndexEdits {
    private IndexEdits() {}

    /** Returns false if another edit or a rewrite has changed what {@code edit} was computed from, or has done its work. */
    public static boolean isApplicable(TableState table, IndexEdit edit) {
        StoredIndex index = table.getIndexes().findIndex(edit.getAdditions().getLayoutId());
        if (index == null || !ChangeValidator.areInputsPresent(table, edit.getSourcesList())) {
            return false;
        }
        if (edit.getMergeInputsCount() == 0) {
            return edit.getSourcesCount() == 0
                    || edit.getReplacesContent()
                    || !index.coveredIds().enclosesAll(StoredIndex.decodeCoveredIds(edit.getAdditions(), 0));
        }
        IndexRunRecord continuation = edit.getAdditions().getRuns(0);
        IndexRun output = index.findRun(continuation.getId());
        return continuation.getFirstPartNumber() == (output == null ? 0 : output.getEndPartNumber())
                && continuation.getSharesList().stream()
                        .allMatch(share ->
                                output != null && output.getShareHeaders().acceptsShare(share.getHeader()))
                && (output == null
                        || output.getShares().isEmpty()
                        || continuation.getSharesCount() > 0
                        || edit.getDiscardsShares())
                && areInputsAvailable(index, edit.getMergeInputsList(), continuation.getId());
    }

    private static boolean areInputsAvailable(StoredIndex index, List<IndexEdit.MergeInput> inputs, long outputRunId) {
        Map<Long, IndexRun> runsById = index.mapRunsById();
        index.runs().stream()
                .filter(run -> run.getId() != outputRunId)
                .forEach(run -> run.getInputRunIds().forEach(runsById::remove));
        return inputs.stream().allMatch(input -> {
            IndexRun run = runsById.get(input.getRunId());
            return run != null && run.getFirstPartNumber() == input.getFirstPartNumber();
        });
    }

    public static TableState applyEdit(TableState table, IndexEdit edit) {
        return table.withIndexes(table.getIndexes()
                .editIndex(edit.getAdditions().getLayoutId(), index -> {
                    if (edit.getMergeInputsCount() > 0) {
                        return applyMerge(index, edit);
                    }
                    return (edit.getReplacesContent() ? StoredIndex.createEmpty(index.layout()) : index)
                            .addContent(edit.getAdditions(), 0);
                }));
    }

    private static StoredIndex applyMerge(StoredIndex index, IndexEdit edit) {
        Map<Long, IndexRun> runsById = index.mapRunsById();
        IndexRun continuation = IndexRun.decodeRun(edit.getAdditions().getRuns(0), 0);
        if (continuation.getShares().isEmpty()) {
            consumeInputs(runsById, edit.getMergeInputsList());
            runsById.merge(continuation.getId(), continuation, IndexRun::appendRun);
        } else {
            IndexRun output =
                    Objects.requireNonNull(runsById.get(continuation.getId())).addShares(continuation.getShares());
            runsById.put(output.getId(), output.getShareHeaders().isComplete() ? joinShares(runsById, output) : output);
        }
        return new StoredIndex(
                index.layout(),
                runsById.values().stream()
                        .filter(run -> !run.getParts().isEmpty())
                        .toList(),
                index.coveredIds(),
                index.evaluatorVersion());
    }

    /** Returns {@code output} with the parts of its shares, whose entries leave the inputs in {@code runsById}. */
    private static IndexRun joinShares(Map<Long, IndexRun> runsById, IndexRun output) {
        IndexRunRecord.Builder continuation = IndexRunRecord.newBuilder()
                .addAllInputRunIds(
                        consumeInputs(runsById, output.getShares().getLast().getMergeInputsList()));
        output.getShares().forEach(share -> continuation.addAllParts(share.getPartsList()));
        return output.appendRun(IndexRun.decodeRun(continuation.build(), 0));
    }

    /** Returns the ids of the inputs that still have parts. */
    @CanIgnoreReturnValue
    private static List<Long> consumeInputs(Map<Long, IndexRun> runsById, List<IndexEdit.MergeInput> inputs) {
        List<Long> remainingIds = new ArrayList<>();
        for (IndexEdit.MergeInput input : inputs) {
            IndexRun run = runsById.computeIfPresent(
                    input.getRunId(), (_, old) -> old.removeFirstParts(input.getConsumedPartCount()));
            if (run != null && !run.getParts().isEmpty()) {
                remainingIds.add(run.getId());
            }
        }
        return remainingIds;
    }
}
