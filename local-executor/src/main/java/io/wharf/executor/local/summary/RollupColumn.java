package io.wharf.executor.local.summary;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Iterables;
import io.wharf.sql.plan.Expression;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;

/** An expression of one table row that rollups store. Instances are compared by identity. Thread-safe. */
abstract sealed class RollupColumn permits RollupKey, RollupMeasure {
    /** The column has no encoding for a value. */
    static final class EncodingException extends RuntimeException {
        private static final long serialVersionUID = 1;

        EncodingException(String reason) {
            super(reason, null, false, false);
        }
    }

    /** {@code expression} reads the symbols of a {@link RollupSource}, and those of {@code joins}. */
    record Definition(Expression expression, List<RollupJoin> joins) {}

    private static final long MIN_REPLACEMENT_SECONDS = 60;

    private static final AtomicInteger INSTANCE_COUNT = new AtomicInteger();

    private final long signatureBit = Long.rotateLeft(1, INSTANCE_COUNT.getAndIncrement());
    private final Definition definition;
    private final long creationSeconds = SummaryCache.getClockSeconds();
    private volatile boolean failed;

    RollupColumn(Definition definition) {
        this.definition = definition;
    }

    static Set<RollupJoin> collectJoins(Iterable<? extends RollupColumn> columns) {
        Set<RollupJoin> joins = new HashSet<>();
        columns.forEach(column -> joins.addAll(column.getJoins()));
        return Set.copyOf(joins);
    }

    static Set<RollupColumn> selectJoined(Iterable<RollupColumn> columns) {
        return ImmutableSet.copyOf(
                Iterables.filter(columns, column -> !column.getJoins().isEmpty()));
    }

    /** Returns whether {@code available} has all of {@code required} that have not failed. */
    static boolean containsColumns(Set<RollupColumn> available, Set<RollupColumn> required) {
        return Iterables.all(required, column -> column.hasFailed() || available.contains(column));
    }

    /** Returns a Bloom filter of the columns: that of a superset has all of its bits. */
    static long computeSignature(List<RollupKey> keys, List<RollupMeasure> measures) {
        long signature = 0;
        for (RollupColumn column : Iterables.concat(keys, measures)) {
            signature |= column.signatureBit;
        }
        return signature;
    }

    final Expression getExpression() {
        return definition.expression();
    }

    final List<RollupJoin> getJoins() {
        return definition.joins();
    }

    /** Returns whether the column has failed, and is old enough for another attempt with its definition. */
    final boolean isReplaceable() {
        return failed && SummaryCache.getClockSeconds() - creationSeconds >= MIN_REPLACEMENT_SECONDS;
    }

    /** Returns whether the expression has failed for a row, or has had a value that the column cannot encode. */
    final boolean hasFailed() {
        return failed;
    }

    final void recordFailure() {
        failed = true;
    }
}
