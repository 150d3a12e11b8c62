package io.wharf.table.index;

import com.google.common.collect.Lists;
import com.google.common.collect.Range;
import com.google.common.primitives.Bytes;
import io.wharf.data.IndexDefinition;
import io.wharf.table.RowIdSpace;
import io.wharf.table.proto.TimeFloor;
import io.wharf.table.run.KeyFields;
import io.wharf.table.run.KeySpan;
import io.wharf.table.run.KeyWriter;
import io.wharf.table.state.RowIdCounters;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The entries of a run whose field {@code fieldIndex} is below {@code time} all belong to deleted rows. An ordered search starts after
 * them, until a merge has purged them. It only saves time, so checkpoints omit it.
 */
public record RunFloor(int fieldIndex, long time) {
    /** Returns {@code indexes} with what {@code timeFloor} proves of their runs. Its write was validated at {@code counters}. */
    public static TableIndexes addFloors(TableIndexes indexes, TimeFloor timeFloor, RowIdCounters counters) {
        if (!timeFloor.hasColumnId()) {
            return indexes;
        }
        List<Range<Long>> possiblyLiveIds = new ArrayList<>();
        Lists.partition(timeFloor.getSurvivorIdBoundsList(), 2)
                .forEach(bounds -> possiblyLiveIds.add(Range.closedOpen(bounds.getFirst(), bounds.getLast())));
        RowIdSpace.COMMITTED.forEach(
                space -> possiblyLiveIds.add(Range.closedOpen(counters.getNextId(space), space.endId)));
        TableIndexes result = indexes;
        for (StoredIndex index : indexes.indexes()) {
            List<IndexDefinition.Key> keys = index.layout().getDefinition().keys();
            int fieldIndex = IntStream.range(0, keys.size())
                    .filter(field -> keys.get(field).expressionSql() == null
                            && keys.get(field).columnId() == timeFloor.getColumnId())
                    .findFirst()
                    .orElse(-1);
            if (fieldIndex >= 0 && possiblyLiveIds.stream().noneMatch(index.coveredIds()::intersects)) {
                RunFloor floor = new RunFloor(fieldIndex, timeFloor.getTime());
                result = result.editIndex(
                        index.layout().getId(),
                        _ -> new StoredIndex(
                                index.layout(),
                                index.runs().stream()
                                        .map(run -> run.withFloor(floor))
                                        .toList(),
                                index.coveredIds(),
                                index.evaluatorVersion()));
            }
        }
        return result;
    }

    /** Returns {@code span} without the keys below this floor, if all its keys have the same earlier fields. It may be empty. */
    KeySpan clipSpan(KeySpan span) {
        int commonLength = Arrays.mismatch(span.start(), span.end());
        if (commonLength < 0) {
            return span;
        }
        // The fields are complete if they end before a further byte, which is no terminator.
        byte[] probe = Arrays.copyOf(span.start(), commonLength + 1);
        probe[commonLength] = (byte) KeyFields.NULL_TAG;
        int prefixLength = KeyFields.skipFields(probe, 0, probe.length, fieldIndex);
        byte[] start = Bytes.concat(
                Arrays.copyOf(probe, prefixLength),
                new KeyWriter().appendLong(time).copyKey());
        if (prefixLength > commonLength
                || start.length >= KeyFields.PREFIX_BYTES
                || Arrays.compareUnsigned(start, span.start()) <= 0) {
            return span;
        }
        return new KeySpan(Arrays.compareUnsigned(start, span.end()) < 0 ? start : span.end(), span.end());
    }
}
