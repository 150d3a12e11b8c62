package io.wharf.duckdb;

import static io.wharf.duckdb.NativeFunction.BIND_ADD_RESULT_COLUMN;
import static io.wharf.duckdb.NativeFunction.BIND_GET_PARAMETER;
import static io.wharf.duckdb.NativeFunction.BIND_SET_BIND_DATA;
import static io.wharf.duckdb.NativeFunction.BIND_SET_CARDINALITY;
import static io.wharf.duckdb.NativeFunction.BIND_SET_ERROR;
import static io.wharf.duckdb.NativeFunction.CREATE_TABLE_FUNCTION;
import static io.wharf.duckdb.NativeFunction.DESTROY_TABLE_FUNCTION;
import static io.wharf.duckdb.NativeFunction.DESTROY_VALUE;
import static io.wharf.duckdb.NativeFunction.FUNCTION_GET_INIT_DATA;
import static io.wharf.duckdb.NativeFunction.FUNCTION_SET_ERROR;
import static io.wharf.duckdb.NativeFunction.GET_INT64;
import static io.wharf.duckdb.NativeFunction.INIT_GET_BIND_DATA;
import static io.wharf.duckdb.NativeFunction.INIT_GET_COLUMN_COUNT;
import static io.wharf.duckdb.NativeFunction.INIT_GET_COLUMN_INDEX;
import static io.wharf.duckdb.NativeFunction.INIT_SET_ERROR;
import static io.wharf.duckdb.NativeFunction.INIT_SET_INIT_DATA;
import static io.wharf.duckdb.NativeFunction.INIT_SET_MAX_THREADS;
import static io.wharf.duckdb.NativeFunction.REGISTER_TABLE_FUNCTION;
import static io.wharf.duckdb.NativeFunction.TABLE_FUNCTION_ADD_PARAMETER;
import static io.wharf.duckdb.NativeFunction.TABLE_FUNCTION_SET_BIND;
import static io.wharf.duckdb.NativeFunction.TABLE_FUNCTION_SET_FUNCTION;
import static io.wharf.duckdb.NativeFunction.TABLE_FUNCTION_SET_INIT;
import static io.wharf.duckdb.NativeFunction.TABLE_FUNCTION_SET_NAME;
import static io.wharf.duckdb.NativeFunction.TABLE_FUNCTION_SUPPORTS_PROJECTION_PUSHDOWN;
import static io.wharf.duckdb.NativeFunction.isError;

import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.SqlType;
import java.lang.foreign.Arena;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;

/** Rows that queries scan through a table function. Close it after the last such query has ended. */
public final class DuckDbRelation implements AutoCloseable {
    /** The row count of a stream. */
    static final long UNKNOWN_ROW_COUNT = -1;

    /** One scan, which DuckDB's workers share. */
    @SuppressWarnings("ArrayRecordComponent") // Never compared.
    private record Scan(List<SqlType> types, long[] columnIndexes, ChunkSource source) {
        void fillChunk(long chunk) {
            source.fillChunk(new OutputChunk(chunk, types, columnIndexes));
        }
    }

    private static final String FUNCTION_NAME = "wharf_relation";
    private static final long ROWS_PER_WORKER = 100_000;
    private static final Map<Long, DuckDbRelation> RELATIONS = new ConcurrentHashMap<>();
    private static final AtomicLong NEXT_ID = new AtomicLong(1);
    private static final HandleTable<Scan> SCANS = new HandleTable<>();
    private static final long DESTROY_SCAN_CALLBACK = NativeLibrary.exportCallback((scan, _, _) -> {
        ChunkSource source = SCANS.getEntry(scan).source;
        SCANS.removeEntry(scan);
        source.close();
        return 0;
    });
    private static final long BIND_CALLBACK = NativeLibrary.exportCallback(
            (info, _, _) -> DuckDbErrors.guardCallback(info, BIND_SET_ERROR, () -> bindScan(info)));
    private static final long INIT_CALLBACK = NativeLibrary.exportCallback(
            (info, _, _) -> DuckDbErrors.guardCallback(info, INIT_SET_ERROR, () -> startScan(info)));
    private static final long SCAN_CALLBACK =
            NativeLibrary.exportCallback((info, chunk, _) -> DuckDbErrors.guardCallback(
                    info,
                    FUNCTION_SET_ERROR,
                    () -> SCANS.getEntry(FUNCTION_GET_INIT_DATA.call(info)).fillChunk(chunk)));

    private final List<SqlType> types;
    private final long rowCount;
    private final Supplier<ChunkSource> openRows;
    private final long handle;

    /** @param openRows called once for each scan; it returns a thread-safe source, which the end of the scan closes */
    public DuckDbRelation(List<SqlType> types, long rowCount, Supplier<ChunkSource> openRows) {
        this(allocateId(), types, rowCount, openRows);
    }

    /** @param id from {@link #allocateId} of the process that prints the SQL for all relations of this process */
    public DuckDbRelation(long id, List<SqlType> types, long rowCount, Supplier<ChunkSource> openRows) {
        this.types = List.copyOf(types);
        this.rowCount = rowCount;
        this.openRows = openRows;
        this.handle = id;
        RELATIONS.put(id, this);
    }

    public static long allocateId() {
        return NEXT_ID.getAndIncrement();
    }

    /** Returns the result of {@link #getSql} for the relation with {@code id}. */
    public static String formatSql(long id) {
        return FUNCTION_NAME + "(" + id + ")";
    }

    /** Returns a FROM item whose columns are named {@code c0}, {@code c1} and so on. */
    public String getSql() {
        return formatSql(handle);
    }

    @Override
    public void close() {
        RELATIONS.remove(handle);
    }

    static void registerTableFunction(long connection) {
        long function = CREATE_TABLE_FUNCTION.call(0);
        TABLE_FUNCTION_SET_NAME.callWithString(function, FUNCTION_NAME);
        DuckDbTypes.applyToLogicalType(SqlType.BIGINT, type -> TABLE_FUNCTION_ADD_PARAMETER.call(function, type));
        TABLE_FUNCTION_SUPPORTS_PROJECTION_PUSHDOWN.call(function, 1);
        TABLE_FUNCTION_SET_BIND.call(function, BIND_CALLBACK);
        TABLE_FUNCTION_SET_INIT.call(function, INIT_CALLBACK);
        TABLE_FUNCTION_SET_FUNCTION.call(function, SCAN_CALLBACK);
        long state = REGISTER_TABLE_FUNCTION.call(connection, function);
        DESTROY_TABLE_FUNCTION.destroyHandle(function);
        if (isError(state)) {
            throw new WharfException(SqlState.INTERNAL_ERROR, "DuckDB refused to register " + FUNCTION_NAME);
        }
    }

    private static void bindScan(long info) {
        long parameter = BIND_GET_PARAMETER.call(info, 0);
        long handle = GET_INT64.call(parameter);
        DESTROY_VALUE.destroyHandle(parameter);
        DuckDbRelation relation = Objects.requireNonNull(RELATIONS.get(handle));
        // DuckDB requires at least one column.
        List<SqlType> types = relation.types.isEmpty() ? List.of(SqlType.BIGINT) : relation.types;
        try (Arena arena = Arena.ofConfined()) {
            for (int columnIndex = 0; columnIndex < types.size(); columnIndex++) {
                long name = arena.allocateFrom("c" + columnIndex).address();
                DuckDbTypes.applyToLogicalType(
                        types.get(columnIndex), type -> BIND_ADD_RESULT_COLUMN.call(info, name, type));
            }
        }
        if (relation.rowCount != UNKNOWN_ROW_COUNT) {
            BIND_SET_CARDINALITY.call(info, relation.rowCount, 1);
        }
        BIND_SET_BIND_DATA.call(info, handle);
    }

    private static void startScan(long info) {
        DuckDbRelation relation = Objects.requireNonNull(RELATIONS.get(INIT_GET_BIND_DATA.call(info)));
        long[] columnIndexes = new long[(int) INIT_GET_COLUMN_COUNT.call(info)];
        Arrays.setAll(columnIndexes, outputIndex -> INIT_GET_COLUMN_INDEX.call(info, outputIndex));
        Scan scan = new Scan(relation.types, columnIndexes, relation.openRows.get());
        INIT_SET_INIT_DATA.call(info, SCANS.addEntry(scan), DESTROY_SCAN_CALLBACK);
        INIT_SET_MAX_THREADS.call(info, 1 + relation.rowCount / ROWS_PER_WORKER);
    }
}
