package io.wharf.executor;

import com.google.common.collect.MapMaker;
import io.wharf.data.ColumnDefinition;
import io.wharf.data.vector.LongVector;
import io.wharf.data.vector.RowBatch;
import io.wharf.table.write.TableWriter;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The stored values of the target rows from which an executor has computed a batch of changes. They accompany that batch to its
 * {@link ChangeWriter}, so that the projections of the table need not read the deleted rows again.
 *
 * @param addresses ascending, one for each of {@code rows}
 */
@SuppressWarnings("ArrayRecordComponent") // Instances are never compared.
public record TargetValues(long[] addresses, List<ColumnDefinition> columns, RowBatch rows) {
    /** Weak keys are compared by identity. */
    private static final Map<RowBatch, TargetValues> BY_CHANGES =
            new MapMaker().weakKeys().makeMap();

    /** Each address of {@code changes} must be one of {@link #addresses}. */
    public void attachTo(RowBatch changes) {
        BY_CHANGES.put(changes, this);
    }

    static @Nullable TargetValues detachFrom(RowBatch changes) {
        return BY_CHANGES.remove(changes);
    }

    /** Passes the rows at those of {@code deleted} that are not NULL to {@code writer}, which has just deleted them. */
    void offerRows(LongVector deleted, TableWriter writer) {
        if (deleted.getNulls() == null
                && Arrays.equals(deleted.getValues(), 0, deleted.size(), addresses, 0, addresses.length)) {
            writer.offerDeletedRows(addresses, columns, rows);
            return;
        }
        int[] indexes = new int[deleted.size()];
        int count = 0;
        for (int row = 0; row < deleted.size(); row++) {
            if (!deleted.isNull(row)) {
                indexes[count++] = Arrays.binarySearch(addresses, deleted.getLong(row));
            }
        }
        Arrays.sort(indexes, 0, count);
        writer.offerDeletedRows(
                Arrays.stream(indexes, 0, count)
                        .mapToLong(index -> addresses[index])
                        .toArray(),
                columns,
                rows.gather(indexes, count));
    }
}
