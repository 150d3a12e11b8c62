package io.wharf.executor.general;

import io.wharf.data.SqlType;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.LongVector;
import io.wharf.data.vector.RowBatch;
import io.wharf.duckdb.DuckDbRelation;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** What one printed query refers to: relations over Java vectors and callbacks into Java. */
final class QueryResources implements AutoCloseable {
    /** The index of the first real argument in the batch that a callback receives. */
    static final int FIRST_ARGUMENT_INDEX = 1;

    private final Lane lane;
    private final List<Function<RowBatch, ColumnVector>> callbacks = new CopyOnWriteArrayList<>();
    private final List<DuckDbRelation> relations = new ArrayList<>();

    QueryResources(Lane lane) {
        this.lane = lane;
    }

    /** Returns a FROM item with the columns c0, c1 and so on. */
    String addRelation(List<SqlType> types, List<RowBatch> batches) {
        return addRelation(lane.getInstance().registerRelation(types, batches));
    }

    /** Takes ownership of {@code relation}, and returns its FROM item. */
    String addRelation(DuckDbRelation relation) {
        relations.add(relation);
        return relation.getSql();
    }

    int getThreadCount() {
        return lane.getThreadCount();
    }

    /** Returns the SQL that calls {@code callback} on {@code arguments}. */
    String addCallback(
            List<SqlType> argumentTypes,
            SqlType resultType,
            boolean isVolatile,
            List<String> arguments,
            Function<RowBatch, ColumnVector> callback) {
        callbacks.add(callback);
        return lane.getCallbackFunction(argumentTypes, resultType, isVolatile)
                + Stream.concat(Stream.of(Integer.toString(callbacks.size() - 1)), arguments.stream())
                        .collect(Collectors.joining(", ", "(", ")"));
    }

    ColumnVector runCallback(RowBatch arguments) {
        return callbacks
                .get((int) ((LongVector) arguments.getColumn(0)).getLong(0))
                .apply(arguments);
    }

    @Override
    public void close() {
        relations.forEach(DuckDbRelation::close);
    }
}
