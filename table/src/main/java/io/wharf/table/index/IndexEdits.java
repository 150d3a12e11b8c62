package io.wharf.table.index;

import io.wharf.table.proto.IndexEdit;
import io.wharf.table.proto.IndexRunRecord;
import io.wharf.table.state.ChangeValidator;
import io.wharf.table.state.TableState;
import java.util.LinkedHashMap;
import java.util.Map;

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
                && edit.getMergeInputsList().stream()
                        .allMatch(input -> isAvailable(index, input, continuation.getId()));
    }

    private static boolean isAvailable(StoredIndex index, IndexEdit.MergeInput input, long outputRunId) {
        IndexRun run = index.findRun(input.getRunId());
        return run != null
                && run.getFirstPartNumber() == input.getFirstPartNumber()
                && index.runs().stream()
                        .noneMatch(other -> other.getId() != outputRunId
                                && other.getInputRunIds().contains(run.getId()));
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
        Map<Long, IndexRun> runsById = new LinkedHashMap<>();
        index.runs().forEach(run -> runsById.put(run.getId(), run));
        for (IndexEdit.MergeInput input : edit.getMergeInputsList()) {
            runsById.computeIfPresent(input.getRunId(), (_, run) -> run.removeFirstParts(input.getConsumedPartCount()));
        }
        IndexRun continuation = IndexRun.decodeRun(edit.getAdditions().getRuns(0), 0);
        runsById.merge(continuation.getId(), continuation, IndexRun::appendRun);
        return new StoredIndex(
                index.layout(),
                runsById.values().stream()
                        .filter(run -> !run.getParts().isEmpty())
                        .toList(),
                index.coveredIds(),
                index.evaluatorVersion());
    }
}
