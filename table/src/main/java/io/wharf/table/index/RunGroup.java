package io.wharf.table.index;

import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import io.wharf.table.proto.IndexEdit;
import io.wharf.table.proto.IndexRecord;
import io.wharf.table.proto.Rewrite;
import io.wharf.table.state.ChangeValidator;
import io.wharf.table.state.TableState;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** The uncommitted runs and covered ids that were built from the committed segments {@code sources}. */
public record RunGroup(IndexRecord content, List<Rewrite.Input> sources) {
    /**
     * Returns the edit that adds {@code index} without those of its {@code groups} whose sources are no longer in {@code table},
     * since their runs may hold keys that VACUUM FULL has erased. Their ids stay uncovered until a later build. The edit conflicts
     * with a rewrite of the remaining sources.
     */
    public static IndexEdit.Builder encodeCurrentRuns(StoredIndex index, List<RunGroup> groups, TableState table) {
        IndexEdit.Builder edit =
                IndexEdit.newBuilder().setTableId(table.getDefinition().id());
        Set<Long> staleRunIds = new HashSet<>();
        RangeSet<Long> staleRowIds = TreeRangeSet.create();
        for (RunGroup group : groups) {
            if (ChangeValidator.areInputsPresent(table, group.sources)) {
                edit.addAllSources(group.sources);
            } else {
                group.content.getRunsList().forEach(run -> staleRunIds.add(run.getId()));
                staleRowIds.addAll(StoredIndex.decodeCoveredIds(group.content, 0));
            }
        }
        return edit.setAdditions(new StoredIndex(
                        index.layout(),
                        index.runs().stream()
                                .filter(run -> !staleRunIds.contains(run.getId()))
                                .toList(),
                        index.coveredIds().difference(staleRowIds),
                        index.evaluatorVersion())
                .encodeIndex());
    }
}
