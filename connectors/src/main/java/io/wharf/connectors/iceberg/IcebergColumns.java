package io.wharf.connectors.iceberg;

import com.google.common.collect.Streams;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import io.wharf.connectors.TextVectors;
import io.wharf.data.ColumnDefinition;
import io.wharf.data.SqlType;
import io.wharf.data.TypeKind;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.RowBatch;
import io.wharf.table.ColumnStatistics;
import io.wharf.table.DataFile;
import io.wharf.table.SegmentData;
import io.wharf.table.cache.ParquetFileCache;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import org.apache.iceberg.Metrics;
import org.apache.iceberg.Schema;
import org.apache.iceberg.mapping.MappingUtil;
import org.apache.iceberg.mapping.NameMappingParser;
import org.apache.iceberg.types.Conversions;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.types.Types.NestedField;

/** Maps the columns of a table to Iceberg's, and decides which of its files an Iceberg reader reads correctly. */
record IcebergColumns(List<ColumnDefinition> columns, Set<Integer> droppedColumnIds) {
    /** A column, its array element and the fields of an interval have consecutive ids, which no schema change alters. */
    private static final int FIELD_IDS_PER_COLUMN = 5;

    private static final Set<TypeKind> BOUNDED_KINDS = Set.of(
            TypeKind.SMALLINT,
            TypeKind.INTEGER,
            TypeKind.BIGINT,
            TypeKind.DATE,
            TypeKind.TIMESTAMP,
            TypeKind.TIMESTAMPTZ);

    Schema createSchema() {
        return createSchema(columns.stream().map(ColumnDefinition::name).toList());
    }

    private Schema createSchema(List<String> names) {
        return new Schema(Streams.zip(
                        columns.stream(),
                        names.stream(),
                        (column, name) -> NestedField.optional(
                                getFieldId(column), name, convertType(column.type(), getFieldId(column))))
                .toList());
    }

    /** Data files have no field ids, so readers find their columns by name. Some readers also need the dropped columns of {@code sharedFiles}. */
    String formatNameMapping(List<DataFile> sharedFiles) {
        List<NestedField> fields =
                new ArrayList<>(createSchema(listStoredNames()).columns());
        for (int columnId : droppedColumnIds) {
            int fieldId = columnId * FIELD_IDS_PER_COLUMN;
            sharedFiles.stream()
                    .map(file -> file.findStatistics(columnId))
                    .filter(Objects::nonNull)
                    .findFirst()
                    .ifPresent(statistics -> fields.add(NestedField.optional(
                            fieldId,
                            ParquetFileCache.formatColumnName(columnId),
                            describeLayout(statistics.storedType(), fieldId))));
        }
        return NameMappingParser.toJson(MappingUtil.create(new Schema(fields)));
    }

    /** Returns a type that has the nested names with which a data file stores {@code type}. */
    private static Type describeLayout(SqlType type, int fieldId) {
        if (type.elementType() != null) {
            return Types.ListType.ofOptional(fieldId + 1, describeLayout(getScalarType(type), fieldId + 1));
        }
        return type.equals(SqlType.NUMERIC)
                ? Types.StructType.of(
                        NestedField.optional(fieldId + 1, "value", Types.BinaryType.get()),
                        NestedField.optional(fieldId + 2, "excess", Types.StringType.get()),
                        NestedField.optional(fieldId + 3, "scale", Types.IntegerType.get()))
                : convertType(type, fieldId);
    }

    List<String> listStoredNames() {
        return ParquetFileCache.listColumnNames(columns);
    }

    /** Returns the types of the vectors of a copy. */
    List<SqlType> listCopyTypes() {
        return columns.stream().map(column -> getCopyType(column.type())).toList();
    }

    /** It differs for columns that would give a copy of the same rows another content. */
    String computeFingerprint() {
        Hasher hasher = Hashing.murmur3_128().newHasher();
        columns.forEach(column -> hasher.putInt(column.id())
                .putUnencodedChars(column.type() + "\0" + getCopyType(column.type()) + "\0"
                        + Objects.requireNonNullElse(column.missingValueText(), "\0")));
        return hasher.hash().toString();
    }

    boolean canShareFile(DataFile file) {
        boolean hasDroppedTime = droppedColumnIds.stream()
                .map(file::findStatistics)
                .anyMatch(statistics -> statistics != null
                        && getScalarType(statistics.storedType()).kind() == TypeKind.TIME);
        return !hasDroppedTime
                && file.isPaged()
                && !file.isPartial()
                && columns.stream().allMatch(column -> {
                    ColumnStatistics statistics = file.findStatistics(column.id());
                    if (statistics == null) {
                        return column.missingValueText() == null;
                    }
                    SqlType shortType = statistics.shortDecimalType();
                    return getCopyType(column.type()).hasSameRepresentation(column.type())
                            && (shortType == null
                                    || shortType.scale()
                                            == getScalarType(column.type()).scale());
                });
    }

    RowBatch convertRows(RowBatch rows) {
        return new RowBatch(
                rows.columns().stream().map(IcebergColumns::convertVector).toList(), rows.rowCount());
    }

    /** Returns the bounds of integers and times in {@code source}, for a file that has {@code rowCount} of its rows. */
    Metrics createMetrics(SegmentData source, long rowCount) {
        Map<Integer, ByteBuffer> lowerBounds = new HashMap<>();
        Map<Integer, ByteBuffer> upperBounds = new HashMap<>();
        for (ColumnDefinition column : columns) {
            ColumnStatistics statistics = source instanceof DataFile file ? file.findStatistics(column.id()) : null;
            if (BOUNDED_KINDS.contains(column.type().kind())
                    && statistics != null
                    && statistics.lowerBound() instanceof Long lower
                    && statistics.upperBound() instanceof Long upper) {
                lowerBounds.put(getFieldId(column), encodeBound(column, lower));
                upperBounds.put(getFieldId(column), encodeBound(column, upper));
            }
        }
        return new Metrics(rowCount, null, null, null, null, lowerBounds, upperBounds);
    }

    private static ByteBuffer encodeBound(ColumnDefinition column, long value) {
        Type type = convertType(column.type(), getFieldId(column));
        return type.typeId().javaClass() == Integer.class
                ? Conversions.toByteBuffer(type, Math.toIntExact(value))
                : Conversions.toByteBuffer(type, value);
    }

    private static int getFieldId(ColumnDefinition column) {
        return column.id() * FIELD_IDS_PER_COLUMN;
    }

    private static Type convertType(SqlType type, int fieldId) {
        return convertCopyType(getCopyType(type), fieldId);
    }

    private static Type convertCopyType(SqlType type, int fieldId) {
        return switch (type.kind()) {
            case BOOLEAN -> Types.BooleanType.get();
            case SMALLINT, INTEGER -> Types.IntegerType.get();
            case BIGINT, OID -> Types.LongType.get();
            case REAL -> Types.FloatType.get();
            case DOUBLE -> Types.DoubleType.get();
            case NUMERIC -> Types.DecimalType.of(type.precision(), type.scale());
            case DATE -> Types.DateType.get();
            case TIMESTAMP -> Types.TimestampType.withoutZone();
            case TIMESTAMPTZ -> Types.TimestampType.withZone();
            case UUID -> Types.UUIDType.get();
            case BYTEA -> Types.BinaryType.get();
            case INTERVAL ->
                Types.StructType.of(
                        NestedField.optional(fieldId + 1, "months", Types.IntegerType.get()),
                        NestedField.optional(fieldId + 2, "days", Types.IntegerType.get()),
                        NestedField.optional(fieldId + 3, "microseconds", Types.LongType.get()));
            case ARRAY -> Types.ListType.ofOptional(fieldId + 1, convertCopyType(getScalarType(type), fieldId + 1));
            default -> Types.StringType.get();
        };
    }

    private static SqlType getScalarType(SqlType type) {
        return Objects.requireNonNullElse(type.elementType(), type);
    }

    /**
     * No decimal holds all values of an unconstrained numeric, Spark cannot open a file that has a time column, and only Wharf can decode addresses and ranges, so these become text.
     * So does a scalar uuid: Iceberg's filters compare its halves as signed numbers, and skip row groups that have matching rows.
     */
    private static SqlType getCopyType(SqlType type) {
        SqlType scalarType = getScalarType(type);
        if (!scalarType.equals(SqlType.NUMERIC)
                && type.kind() != TypeKind.UUID
                && scalarType.kind() != TypeKind.TIME
                && !scalarType.kind().isEncoded()) {
            return type;
        }
        return type.elementType() == null ? SqlType.TEXT : SqlType.createArray(SqlType.TEXT);
    }

    private static ColumnVector convertVector(ColumnVector vector) {
        return getCopyType(vector.getType()).hasSameRepresentation(vector.getType())
                ? vector
                : TextVectors.formatVector(vector);
    }
}
