package io.wharf.table.partial;

import com.google.common.base.Suppliers;
import io.wharf.data.ColumnDefinition;
import io.wharf.table.DataFile;
import io.wharf.table.MemoryRows;
import io.wharf.table.Segment;
import io.wharf.table.SegmentData;
import io.wharf.table.TableSnapshot;
import io.wharf.table.proto.DataFileDescriptor;
import io.wharf.table.proto.ObjectReference;
import io.wharf.table.state.MemoryChunk;
import io.wharf.table.state.SegmentRows;
import io.wharf.table.state.StoredFile;
import io.wharf.table.state.TableSegment;
import io.wharf.table.state.TableState;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.ObjIntConsumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Estimates, from metadata alone, how the partial rows of one table use their bases. A base is retired if the table no longer has it as a segment. */
public final class BaseUsage {
    private final TableState table;
    private final List<Segment> partialSegments = new ArrayList<>();
    private final Map<String, Integer> rowCountsByKey = new HashMap<>();
    private final Map<String, Double> referenceCountsByKey = new HashMap<>();
    private final Supplier<Set<String>> retiredKeys = Suppliers.memoize(this::findRetiredKeys);

    /** It takes constant time for a table without partial rows. */
    public BaseUsage(TableSnapshot snapshot) {
        table = (TableState) snapshot;
        for (TableSegment segment : table.getTree().listPartialSegments()) {
            partialSegments.add(segment.asSegment());
            double liveFraction = (double) segment.getLiveRowCount() / segment.getRowCount();
            visitBases(segment.asSegment().data(), (base, referenceCount) -> {
                rowCountsByKey.put(base.getObject().getKey(), base.hasBases() ? 0 : base.getRowCount());
                referenceCountsByKey.merge(base.getObject().getKey(), liveFraction * referenceCount, Double::sum);
            });
        }
    }

    private static void visitBases(SegmentData segment, ObjIntConsumer<DataFileDescriptor> visitor) {
        if (segment instanceof StoredFile file) {
            file.getHead()
                    .getBases()
                    .getFilesList()
                    .forEach(base -> visitor.accept(base.getFile(), base.getReferenceCount()));
            return;
        }
        PartialRowList rows = Objects.requireNonNull(((MemoryChunk) segment).findPartialRows());
        rows.listBaseFiles().forEach(base -> visitor.accept(base.getHead(), rows.estimateReferenceCount(base)));
    }

    public List<Segment> getPartialSegments() {
        return partialSegments;
    }

    /** Returns about how many deleted rows of {@code file} are the bases of live rows. */
    public int estimateReferenceCount(DataFile file) {
        return (int) Math.round(
                referenceCountsByKey.isEmpty() ? 0.0 : referenceCountsByKey.getOrDefault(file.readObjectKey(), 0.0));
    }

    /** Returns whether retired bases store over about {@code rowCount} complete rows from which no live row inherits. */
    public boolean hasMoreGarbageRows(double rowCount) {
        // Only the second sum visits all files.
        return countUnusedRows(rowCountsByKey.keySet()) > rowCount && countUnusedRows(retiredKeys.get()) > rowCount;
    }

    private long countUnusedRows(Set<String> baseKeys) {
        return baseKeys.stream()
                .mapToLong(key -> Math.max(
                        0,
                        rowCountsByKey.getOrDefault(key, 0) - Math.round(referenceCountsByKey.getOrDefault(key, 0.0))))
                .sum();
    }

    /** Returns the object keys of the retired files that the partial {@code segment} keeps in storage. */
    public List<String> listRetiredBases(Segment segment) {
        return listBaseKeys(segment).filter(retiredKeys.get()::contains).toList();
    }

    private static Stream<String> listBaseKeys(Segment segment) {
        List<ObjectReference> objects = new ArrayList<>();
        ((SegmentRows) segment.data()).addBaseObjects(objects);
        return objects.stream().map(ObjectReference::getKey);
    }

    private Set<String> findRetiredKeys() {
        Set<String> keys = partialSegments.stream()
                .flatMap(BaseUsage::listBaseKeys)
                .collect(Collectors.toCollection(HashSet::new));
        for (Segment segment : keys.isEmpty() ? List.<Segment>of() : table.getSegments()) {
            if (segment.data() instanceof DataFile file) {
                keys.remove(file.readObjectKey());
            }
        }
        return keys;
    }

    /** Returns whether a row of {@code segment} inherits from an unflushed row that was written before {@code column} was added. */
    public static boolean inheritsMissingValue(Segment segment, ColumnDefinition column) {
        PartialRowList rows = segment.data() instanceof MemoryChunk chunk ? chunk.findPartialRows() : null;
        return rows != null
                && rows.stream().anyMatch(row -> {
                    PartialRow oldest = row;
                    for (PartialRow baseRow = row.findPartialBase();
                            baseRow != null;
                            baseRow = baseRow.findPartialBase()) {
                        oldest = baseRow;
                    }
                    return oldest.base() instanceof MemoryChunk base && !base.storesColumn(column);
                });
    }

    /** Returns whether a row of {@code segment} may take the missing value of one of {@code columns} from the definition. */
    public static boolean lacksAnyColumn(Segment segment, List<ColumnDefinition> columns) {
        return columns.stream()
                .anyMatch(column -> segment.data() instanceof DataFile file
                        ? file.findStatistics(column.id()) == null
                        : !((MemoryRows) segment.data()).storesColumn(column) || inheritsMissingValue(segment, column));
    }
}
