package io.wharf.table.reference;

import com.google.common.base.Suppliers;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Streams;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.CastContext;
import io.wharf.data.Casts;
import io.wharf.data.ColumnDefinition;
import io.wharf.data.ForeignKey;
import io.wharf.data.IndexDefinition;
import io.wharf.data.SqlType;
import io.wharf.data.TableDefinition;
import io.wharf.data.TableReference;
import io.wharf.data.TypeWidening;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.RowBatch;
import io.wharf.data.vector.VectorBuilder;
import io.wharf.table.DatabaseSnapshot;
import io.wharf.table.TableStorage;
import io.wharf.table.index.IndexLayout;
import io.wharf.table.index.StoredIndex;
import io.wharf.table.index.UniqueSearch;
import io.wharf.table.state.DatabaseState;
import io.wharf.table.state.TableState;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.math.BigDecimal;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The two tables of a foreign key in one snapshot. It searches only the parent, through its unique key. */
public record ReferenceSnapshot(TableStorage storage, TableReference reference, TableState child, TableState parent) {
    private static final int MAX_KNOWN_ORPHAN_KEY_COUNT = 1_000_000;

    public static ReferenceSnapshot createSnapshot(DatabaseSnapshot snapshot, TableReference reference) {
        DatabaseState state = (DatabaseState) snapshot;
        return new ReferenceSnapshot(
                state.getStorage(),
                reference,
                state.getTableState(reference.child().id()),
                state.getTableState(reference.parent().id()));
    }

    /** Returns the same tables in {@code earlier}, or null unless they have the same key columns and a unique key there. */
    public @Nullable ReferenceSnapshot findEarlierSnapshot(DatabaseSnapshot earlier) {
        TableState earlierChild =
                ((DatabaseState) earlier).findTableState(reference.child().id());
        TableState earlierParent =
                ((DatabaseState) earlier).findTableState(reference.parent().id());
        return earlierChild != null
                        && earlierParent != null
                        && hasColumns(earlierChild, reference.getChildColumns())
                        && hasColumns(earlierParent, reference.getParentColumns())
                        && earlierParent
                                .getDefinition()
                                .findUniqueKey(reference.key().parentColumnIds())
                                .isPresent()
                ? new ReferenceSnapshot(storage, reference, earlierChild, earlierParent)
                : null;
    }

    private static boolean hasColumns(TableState table, List<ColumnDefinition> columns) {
        return columns.stream()
                .allMatch(column -> table.getDefinition().columns().stream().anyMatch(column::hasSameValues));
    }

    /** Returns the state of the constraint in this snapshot, which is NOT_ENFORCED if it was added later. */
    public ForeignKey.State findState() {
        return child.getDefinition().foreignKeys().stream()
                .filter(reference.key()::hasSameCondition)
                .map(ForeignKey::state)
                .min(Comparator.naturalOrder())
                .orElse(ForeignKey.State.NOT_ENFORCED);
    }

    /** Throws 23503 if any row of the child has no parent. */
    public void checkAllRows() {
        forEachOrphan(RowSelection.selectSegments(child, child.getTree().listSegments()), key -> {
            throw ReferenceErrors.createMissingParentError(reference, key);
        });
    }

    /** Throws 23503 if a row that the child has gained since {@code earlier} has no parent, unless it replaces an orphan with its key. */
    public void checkAddedRows(ReferenceSnapshot earlier) {
        Supplier<Multiset<List<@Nullable String>>> replacedOrphans =
                Suppliers.memoize(() -> earlier.collectOrphans(RowSelection.selectDifference(earlier.child, child)));
        forEachOrphan(RowSelection.selectDifference(child, earlier.child), key -> {
            if (reference.key().state() == ForeignKey.State.VALID
                    || !replacedOrphans.get().remove(key)) {
                throw ReferenceErrors.createMissingParentError(reference, key);
            }
        });
    }

    /** Returns whether a row of the child that only this snapshot or only {@code other} has violates the constraint there. */
    public boolean differsInOrphans(ReferenceSnapshot other) {
        return hasOrphans(RowSelection.selectDifference(child, other.child))
                || other.hasOrphans(RowSelection.selectDifference(other.child, child));
    }

    boolean hasOrphans(RowSelection rows) {
        return rows.sumOverBatches(
                        reference.getChildColumns(),
                        keys -> selectOrphanKeys(keys).rowCount())
                > 0;
    }

    Multiset<List<@Nullable String>> collectOrphans(RowSelection rows) {
        Multiset<List<@Nullable String>> keys = HashMultiset.create();
        forEachOrphan(rows, key -> {
            keys.add(key);
            if (keys.elementSet().size() > MAX_KNOWN_ORPHAN_KEY_COUNT) {
                throw new WharfException(
                        SqlState.OUT_OF_MEMORY,
                        "a statement can change rows with at most %d keys that violate constraint \"%s\""
                                .formatted(
                                        MAX_KNOWN_ORPHAN_KEY_COUNT,
                                        reference.key().name()));
            }
        });
        return keys;
    }

    /** Passes the key, in text format, of each of the child's {@code rows} that violates the constraint. */
    void forEachOrphan(RowSelection rows, Consumer<List<@Nullable String>> consumer) {
        rows.forEachBatch(reference.getChildColumns(), keys -> {
            RowBatch orphanKeys = selectOrphanKeys(keys);
            for (int row = 0; row < orphanKeys.rowCount(); row++) {
                consumer.accept(ReferenceErrors.formatValues(orphanKeys, row));
            }
        });
    }

    /** Returns those of the child's {@code keys} that violate the constraint. */
    public RowBatch selectOrphanKeys(RowBatch keys) {
        BitSet present = findPresentKeys(convertKeys(keys));
        IntArrayList rows = new IntArrayList();
        for (int row = present.nextClearBit(0); row < keys.rowCount(); row = present.nextClearBit(row + 1)) {
            int nullCount = countNulls(keys, row);
            if (nullCount == 0
                    || (reference.key().matchesFull()
                            && nullCount < keys.columns().size())) {
                rows.add(row);
            }
        }
        return keys.gather(rows.elements(), rows.size());
    }

    /** Throws 23503 if one of the child's {@code keys} violates the constraint. */
    public void checkChildKeys(RowBatch keys) {
        RowBatch orphanKeys = selectOrphanKeys(keys);
        if (orphanKeys.rowCount() > 0) {
            throw ReferenceErrors.createMissingParentError(reference, ReferenceErrors.formatValues(orphanKeys, 0));
        }
    }

    /** Throws 23503 if one of the child's {@code rows} has a parent in {@code earlier}, but none here. */
    void checkKeptParents(RowSelection rows, ReferenceSnapshot earlier) {
        rows.forEachBatch(reference.getChildColumns(), childKeys -> {
            RowBatch absentKeys = selectAbsentKeys(convertKeys(childKeys));
            int row = earlier.findPresentKeys(absentKeys).nextSetBit(0);
            if (row >= 0) {
                throw ReferenceErrors.createMissingParentError(
                        reference, ReferenceErrors.formatValues(absentKeys, row));
            }
        });
    }

    /** Passes the keys that the parent has in {@code earlier} and not here, in batches that are not empty. */
    public void forEachRemovedKeyBatch(ReferenceSnapshot earlier, Consumer<RowBatch> consumer) {
        RowSelection removedRows = RowSelection.selectDifference(earlier.parent, parent);
        long removedRowCount = removedRows.sumOverBatches(List.of(), RowBatch::rowCount);
        // If each removed row has a new version, its file need not be read.
        if (removedRowCount > 0
                && removedRowCount
                        != RowSelection.selectDifference(parent, earlier.parent)
                                .sumOverBatches(
                                        reference.getParentColumns(),
                                        keys -> earlier.findPresentKeys(keys).cardinality())) {
            removedRows.forEachBatch(reference.getParentColumns(), keys -> {
                RowBatch removedKeys = selectAbsentKeys(keys);
                if (removedKeys.rowCount() > 0) {
                    consumer.accept(removedKeys);
                }
            });
        }
    }

    /** Passes the keys that the parent has gained from {@code oldInput} to {@code newInput}, and lacks here. A batch may be empty. */
    public void forEachRemovedNewKeyBatch(
            ReferenceSnapshot oldInput, ReferenceSnapshot newInput, Consumer<RowBatch> consumer) {
        RowSelection.selectDifference(newInput.parent, oldInput.parent)
                .forEachBatch(
                        reference.getParentColumns(),
                        keys -> consumer.accept(oldInput.selectAbsentKeys(selectAbsentKeys(keys))));
    }

    /** Returns those of {@code keys} that have no NULL, and that the parent lacks. */
    RowBatch selectAbsentKeys(RowBatch keys) {
        BitSet present = findPresentKeys(keys);
        int[] rows = IntStream.range(0, keys.rowCount())
                .filter(row -> !present.get(row) && countNulls(keys, row) == 0)
                .toArray();
        return keys.gather(rows, rows.length);
    }

    RowBatch selectPresentKeys(RowBatch keys) {
        int[] rows = findPresentKeys(keys).stream().toArray();
        return keys.gather(rows, rows.length);
    }

    /** {@code keys} has the types of the parent's columns. A key with a NULL is absent. */
    private BitSet findPresentKeys(RowBatch keys) {
        BitSet present = new BitSet();
        if (keys.rowCount() == 0) {
            return present;
        }
        List<Integer> columnIds = reference.key().parentColumnIds();
        TableDefinition definition = parent.getDefinition();
        IndexDefinition index = definition.findUniqueKey(columnIds).orElseThrow();
        IndexLayout layout = Stream.concat(
                        parent.getIndexes().indexes().stream().map(StoredIndex::layout),
                        Stream.of(definition).flatMap(table -> IndexLayout.listNamedLayouts(table).stream()))
                .filter(candidate -> candidate.getDefinition().name().equals(index.name()))
                .findFirst()
                .orElseThrow();
        RowBatch input = new RowBatch(
                layout.getInputColumns().stream()
                        .map(column -> columnIds.contains(column.id())
                                ? keys.getColumn(columnIds.indexOf(column.id()))
                                : ColumnVector.of(column.type(), Arrays.asList(new Object[keys.rowCount()])))
                        .toList(),
                keys.rowCount());
        UniqueSearch.markPresentKeys(storage, parent, layout, input, present);
        if (index.nullsNotDistinct()) {
            IntStream.range(0, keys.rowCount())
                    .filter(row -> countNulls(keys, row) > 0)
                    .forEach(present::clear);
        }
        return present;
    }

    /** Returns {@code childKeys} in the types of the parent's columns. A value that such a type cannot hold becomes NULL. */
    RowBatch convertKeys(RowBatch childKeys) {
        return new RowBatch(
                Streams.zip(
                                childKeys.columns().stream(),
                                reference.getParentTypes().stream(),
                                ReferenceSnapshot::convertVector)
                        .toList(),
                childKeys.rowCount());
    }

    private static ColumnVector convertVector(ColumnVector vector, SqlType type) {
        if (TypeWidening.isWidening(vector.getType(), type)) {
            return TypeWidening.widenVector(vector, type);
        }
        VectorBuilder builder = new VectorBuilder(type, vector.size());
        for (int row = 0; row < vector.size(); row++) {
            builder.appendValue(convertValue(vector.getValue(row), vector.getType(), type));
        }
        return builder.build();
    }

    private static @Nullable Object convertValue(@Nullable Object value, SqlType sourceType, SqlType targetType) {
        try {
            Object converted = Casts.castValue(value, sourceType, targetType, CastContext.ASSIGNMENT, ZoneOffset.UTC);
            boolean isExact = converted instanceof BigDecimal number
                    ? !(value instanceof BigDecimal original) || original.compareTo(number) == 0
                    : Objects.equals(converted, value);
            return isExact ? converted : null;
        } catch (WharfException _) {
            return null;
        }
    }

    private static int countNulls(RowBatch keys, int row) {
        int nullCount = 0;
        for (ColumnVector column : keys.columns()) {
            nullCount += column.isNull(row) ? 1 : 0;
        }
        return nullCount;
    }
}
