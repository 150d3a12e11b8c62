package io.wharf.sql.plan;

import io.wharf.data.vector.RowBatch;
import java.util.AbstractList;
import java.util.List;

/** The rows of a {@link Plan.Values} that are all constants, held as vectors. Reading a row creates its expressions. */
public final class ConstantRows extends AbstractList<List<Expression>> {
    private final RowBatch batch;

    public ConstantRows(RowBatch batch) {
        this.batch = batch;
    }

    public RowBatch getBatch() {
        return batch;
    }

    @Override
    public List<Expression> get(int rowIndex) {
        return batch.columns().stream()
                .<Expression>map(column -> new Expression.Constant(column.getType(), column.getValue(rowIndex)))
                .toList();
    }

    @Override
    public int size() {
        return batch.rowCount();
    }
}
