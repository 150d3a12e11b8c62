package io.wharf.executor.local.scan;

import com.google.common.primitives.Bytes;
import io.wharf.data.ColumnDefinition;
import io.wharf.data.VectorKind;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.RowBatch;
import io.wharf.executor.local.column.ByteRange;
import io.wharf.executor.local.runtime.Execution;
import io.wharf.executor.vector.Vectors;
import io.wharf.optimizer.pruning.ColumnComparison;
import io.wharf.sql.binder.BoundIndex;
import io.wharf.sql.binder.IndexZones;
import io.wharf.sql.plan.ComparisonOperator;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.LosslessCasts;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Symbol;
import io.wharf.table.index.IndexLayout;
import io.wharf.table.index.IndexReader;
import io.wharf.table.run.KeyFields;
import io.wharf.table.run.KeySpan;
import io.wharf.table.run.KeyWriter;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** How one stored index can narrow one scan. One instance serves all executions. */
final class IndexAccess {
    /** Further fields are not searched once the combinations of values would exceed this. */
    private static final int MAX_PREFIX_COUNT = 10_000;

    /** The fields that follow some earlier ones in the searched keys. */
    private record FieldValues(int fieldCount, List<byte[]> alternatives) {}

    private final Plan.TableScan scan;
    private final List<Expression> conditions;
    private final IndexLayout layout;
    private final BoundIndex index;
    private final Predicate<ZoneId> sessionZoneTest;

    private final KeyConditions keys;
    private final List<ColumnDefinition> keyColumns;

    private IndexAccess(Plan.TableScan scan, List<Expression> conditions, IndexLayout layout, BoundIndex index) {
        this.scan = scan;
        this.conditions = conditions;
        this.layout = layout;
        this.index = index;
        this.sessionZoneTest = IndexZones.createMatchTest(index);
        this.keys = new KeyConditions(scan, conditions, index.keys());
        this.keyColumns = keys.getKeyColumns();
    }

    static List<IndexAccess> listAccesses(Plan.TableScan scan, List<Expression> conditions) {
        return IndexLayout.listLayouts(scan.table()).stream()
                .filter(IndexLayout::isStorable)
                .flatMap(layout -> BoundIndex.tryBindIndex(scan.table(), layout.getDefinition(), scan.columns())
                        .map(index -> new IndexAccess(scan, conditions, layout, index))
                        .stream())
                .toList();
    }

    /** Returns whether the index may narrow the scan in a way that the structures of single columns cannot. */
    boolean narrowsByExpression() {
        return keys.narrowsByExpression()
                || (isPartial()
                        && Expressions.splitConjuncts(index.predicate()).stream()
                                .allMatch(conjunct -> conditions.stream()
                                        .anyMatch(condition -> new ConstantMatches().tryMatch(condition, conjunct))));
    }

    /** Returns whether one of {@code probes} lists the values of the first key. */
    boolean hasEquality(List<IndexProbe> probes) {
        for (IndexProbe probe : probes) {
            if (probe instanceof IndexProbe.Keys values
                    && values.filter().columns().getFirst().id()
                            == keyColumns.getFirst().id()) {
                return !isPartial();
            }
        }
        return false;
    }

    String getIndexName() {
        return layout.getDefinition().name();
    }

    boolean isPartial() {
        return !index.predicate().equals(Expressions.TRUE);
    }

    List<Expression> listKeys(int count) {
        return index.keys().subList(0, count);
    }

    /** Returns whether the entries determine {@code column}. */
    boolean hasColumn(ColumnDefinition column) {
        return findField(column) >= 0 || findFixedValue(column) != null;
    }

    /** Returns the one value that the predicate allows for {@code column}, or null. */
    @Nullable
    ColumnVector findFixedValue(ColumnDefinition column) {
        for (Expression conjunct :
                isPartial() ? Expressions.splitConjuncts(index.predicate()) : List.<Expression>of()) {
            if (ColumnComparison.findComparison(scan, conjunct)
                            instanceof ColumnComparison(var operand, var operator, Expression.Constant value)
                    && operator == ComparisonOperator.EQUAL
                    && column.equals(ScanColumns.findColumn(scan, operand))
                    && Vectors.hasExactEquality(column.type())) {
                return Vectors.convertExactly(Vectors.createSingleton(value.type(), value.value()), column.type());
            }
        }
        return null;
    }

    /** Returns the index of the field from which {@code column} can be restored, or -1. */
    int findField(ColumnDefinition column) {
        if (keyColumns.contains(column)) {
            return KeyFields.isDecodable(column.type()) ? keyColumns.indexOf(column) : -1;
        }
        int includedIndex = layout.listIncludedColumns().indexOf(column);
        return includedIndex < 0 ? -1 : keyColumns.size() + includedIndex;
    }

    /** Returns null if the index has no runs, or may lack rows that the scan needs. */
    @Nullable
    IndexSearch bindSearch(ScanBounds columnBounds, Execution execution) {
        IndexReader reader = IndexReader.tryOpenIndex(
                execution.getContext().snapshot(), scan.table().id(), layout.getId());
        if (reader == null
                || !sessionZoneTest.test(execution.getContext().session().getTimeZone())
                || !new PredicateProver(scan, conditions, columnBounds, execution).isImplied(index.predicate())) {
            return null;
        }
        ScanBounds bounds = keys.addExpressionBounds(columnBounds, execution);
        List<byte[]> prefixes = List.<byte[]>of(new byte[0]);
        int fieldCount = 0;
        while (fieldCount < keyColumns.size()) {
            FieldValues values = findValues(fieldCount, bounds);
            if (values == null
                    || (fieldCount > 0
                            && values.alternatives.size() > 1
                            && (long) prefixes.size() * values.alternatives.size() > MAX_PREFIX_COUNT)) {
                break;
            }
            prefixes = prefixes.stream()
                    .flatMap(prefix -> values.alternatives.stream().map(fields -> Bytes.concat(prefix, fields)))
                    .toList();
            fieldCount += values.fieldCount;
        }
        Function<byte[], KeySpan> range =
                fieldCount < keyColumns.size() ? findRange(keyColumns.get(fieldCount), bounds) : null;
        return new IndexSearch(
                this,
                reader,
                prefixes,
                fieldCount,
                KeySpan.normalizeSpans(prefixes.stream()
                        .map(range == null ? KeySpan::createForPrefix : range)
                        .toList()),
                range != null,
                fieldCount > 0 || range != null || isPartial());
    }

    /** Returns the values of as many fields from {@code firstField} as one condition lists, or null if none does. */
    private @Nullable FieldValues findValues(int firstField, ScanBounds bounds) {
        RowBatch values = keys.findValues(firstField, keyColumns.size(), bounds);
        if (values == null) {
            return null;
        }
        List<byte[]> alternatives = new ArrayList<>(values.rowCount());
        KeyWriter writer = new KeyWriter();
        for (int row = 0; row < values.rowCount(); row++) {
            writer.clearKey();
            for (ColumnVector column : values.columns()) {
                writer.appendValue(column, row);
            }
            alternatives.add(writer.copyKey());
        }
        return new FieldValues(values.columns().size(), alternatives);
    }

    /** Returns the function from the fields before {@code column} to the span of its range, or null if it has none. */
    private static @Nullable Function<byte[], KeySpan> findRange(ColumnDefinition column, ScanBounds bounds) {
        ColumnRange range = bounds.findRange(column);
        if (range != null) {
            return prefix -> KeySpan.createForPrefixes(
                    new KeyWriter()
                            .appendFields(prefix)
                            .appendLong(range.minimum())
                            .copyKey(),
                    new KeyWriter()
                            .appendFields(prefix)
                            .appendLong(range.maximum())
                            .copyKey());
        }
        ByteRange bytes = bounds.findByteRange(column);
        if (bytes == null) {
            return null;
        }
        BinaryOperator<byte[]> appendValue = (prefix, value) -> new KeyWriter()
                .appendFields(prefix)
                .appendBytes(column.type(), value, 0, value.length)
                .copyKey();
        byte[] maximum = bytes.maximum();
        return prefix -> maximum == null
                ? KeySpan.createUpToNull(appendValue.apply(prefix, bytes.minimum()), prefix)
                : KeySpan.createForPrefixes(
                        appendValue.apply(prefix, bytes.minimum()), appendValue.apply(prefix, maximum));
    }

    /** Returns the index of the key that {@code expression} is, or -1. */
    int findKey(Expression expression) {
        return Math.max(index.keys().indexOf(expression), index.keys().indexOf(LosslessCasts.stripCasts(expression)));
    }

    /** Returns the LONG column that {@code expression} is, or null. */
    @Nullable
    ColumnDefinition findLongColumn(Expression expression) {
        return expression instanceof Expression.Column(Symbol symbol)
                        && symbol.type().getVectorKind() == VectorKind.LONG
                ? ScanColumns.findColumn(scan, symbol)
                : null;
    }

    boolean isNullable(int keyIndex) {
        return !keyColumns.get(keyIndex).notNull();
    }
}
