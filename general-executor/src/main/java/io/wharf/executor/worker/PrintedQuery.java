package io.wharf.executor.worker;

import io.wharf.data.SqlType;
import io.wharf.executor.printer.JavaCall;
import io.wharf.table.cache.ScannedFile;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** DuckDB SQL with result columns of {@code types}, and the relations, callbacks and files that it refers to. */
public record PrintedQuery(
        String sql, List<SqlType> types, List<Relation> relations, List<Callback> callbacks, List<InputFile> files) {
    /** The index of a callback's first real argument. The argument before it is its index in {@code callbacks}. */
    public static final int FIRST_ARGUMENT_INDEX = 1;

    /**
     * Identifies vectors of which each is a prefix of the longest.
     *
     * @param ownerId identifies a buffer of rows or a deletion mask
     * @param qualifier a value that distinguishes the vectors of one owner
     */
    public record VectorKey(long ownerId, Object qualifier) {}

    /** A vector of at least {@code minSize} values, which the worker requests unless it has cached them. */
    public record VectorReference(VectorKey key, int minSize) {}

    public record Relation(long id, List<SqlType> types, long rowCount, RelationSource source) {}

    public sealed interface RelationSource {}

    /** Rows that the worker requests with {@link WorkerMessage.ReadPage}. */
    public record Pages(int pageCount) implements RelationSource {}

    /** DuckDB reads {@code source} as the virtual file at {@code path}. */
    public record InputFile(String path, ScannedFile source) {}

    /** With {@code hasAddressColumn}, a last column holds each row's address, or -1 for a deleted row */
    public record MemorySegments(List<MemoryColumns> segments, boolean hasAddressColumn) implements RelationSource {}

    /** Rows in memory. {@code mask} has the layout of {@link MaskVectors}, and is null if no row is deleted */
    public record MemoryColumns(
            long firstRowId,
            int rowCount,
            List<VectorReference> columns,
            @Nullable VectorReference mask) {}

    public record Signature(List<SqlType> argumentTypes, SqlType resultType, boolean isVolatile) {}

    /** All callbacks with {@code signature} share the DuckDB function {@code functionName}. */
    public record Callback(String functionName, Signature signature, CallbackBody body) {}

    public sealed interface CallbackBody {}

    public record JavaExpression(JavaCall call, String timeZoneId) implements CallbackBody {}

    /** Tests whether the row with a file index and a position is live. {@code masks} has an entry for each file. */
    public record LivenessTest(List<VectorReference> masks) implements CallbackBody {}
}
