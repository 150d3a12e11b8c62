package io.wharf.sql.binder;

import io.wharf.data.ColumnDefinition;
import io.wharf.data.ValueSizes;
import io.wharf.data.format.EncodedValues;
import io.wharf.data.format.ValueConverter;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.RowBatch;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The rows of one execution of a write, which are the only parameter of its template. It keeps the values as the client sent them,
 * because the types of the columns can change until the commit. One thread at a time uses it.
 */
public final class ListedValues implements ValueSizes.Sized {
    private static final long BYTES_PER_VECTOR = 100;

    private record Decoded(List<ColumnDefinition> columns, ZoneId timeZone, RowBatch batch) {}

    private final TypedRows rows;
    private final ObjIntConsumer<ValueConverter> appendParameter;
    private final LongSupplier parameterBytes;
    private @Nullable Decoded decoded;

    public ListedValues(TypedRows rows, List<@Nullable Object> parameters) {
        this.rows = rows;
        this.parameterBytes = () -> ValueSizes.estimateSizeBytes(parameters);
        this.appendParameter = (converter, index) -> converter.appendValue(parameters.get(index));
    }

    public ListedValues(TypedRows rows, EncodedValues parameters) {
        this.rows = rows;
        this.parameterBytes = parameters::getSizeBytes;
        this.appendParameter = (converter, index) -> parameters.appendValue(index, converter);
    }

    /** Returns the rows among the {@code parameters} of an execution, or null if it has ordinary parameters. */
    public static @Nullable ListedValues findAmong(List<@Nullable Object> parameters) {
        return parameters.size() == 1 && parameters.getFirst() instanceof ListedValues values ? values : null;
    }

    /** Like {@link #decodeRows}, for several {@code executions} of one template. */
    public static RowBatch decodeAllRows(
            List<ListedValues> executions, List<ColumnDefinition> columns, ZoneId timeZone) {
        int rowCount = executions.stream().mapToInt(ListedValues::getRowCount).sum();
        @Nullable
        ListedColumnBuilder[] builders = executions.getFirst().rows.createBuilders(columns, rowCount, timeZone);
        executions.forEach(execution -> execution.rows.appendRows(builders, execution.appendParameter));
        List<ColumnVector> vectors = new ArrayList<>(columns.size());
        for (ListedColumnBuilder builder : builders) {
            if (builder != null) {
                builder.buildVectors(vectors);
            }
        }
        return new RowBatch(vectors, rowCount);
    }

    public int getRowCount() {
        return rows.getRowCount();
    }

    /** Returns the rows with the types of {@code columns}, which are {@link BoundStatement#listedColumns}. Casts use {@code timeZone}. */
    public RowBatch decodeRows(List<ColumnDefinition> columns, ZoneId timeZone) {
        if (decoded == null || !decoded.columns.equals(columns) || !decoded.timeZone.equals(timeZone)) {
            decoded = new Decoded(columns, timeZone, decodeAllRows(List.of(this), columns, timeZone));
        }
        return decoded.batch;
    }

    @Override
    public long getSizeBytes() {
        return rows.getSizeBytes()
                + parameterBytes.getAsLong()
                + (decoded == null ? 0 : decoded.batch.getSizeBytes() + BYTES_PER_VECTOR * decoded.columns.size());
    }
}
