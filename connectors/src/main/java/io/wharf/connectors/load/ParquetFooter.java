package io.wharf.connectors.load;

import com.google.common.base.Ascii;
import com.google.common.base.Strings;
import com.google.common.io.LittleEndianDataOutputStream;
import io.wharf.common.UsageException;
import io.wharf.table.parquet.FileRangeReader;
import io.wharf.table.parquet.PageIndex;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.arrow.flatbuf.Field;
import org.apache.arrow.flatbuf.KeyValue;
import org.apache.arrow.flatbuf.Message;
import org.apache.arrow.flatbuf.Schema;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Type;
import org.apache.parquet.format.Util;
import org.jspecify.annotations.Nullable;

/** The Parquet and Arrow types in a file's footer, which say more than the types that DuckDB reports. */
final class ParquetFooter {
    private static final int MAX_DUCKDB_PRECISION = 38;
    private static final int MAX_NESTING_DEPTH = 200;

    /** The Arrow extension types whose values can be derived from the stored ones alone. */
    private static final Set<String> SUPPORTED_EXTENSIONS =
            Set.of("", "arrow.uuid", "arrow.json", "arrow.bool8", "geoarrow.wkb");

    /** A scalar of a column. {@code arrowField} is null if the writer stored no Arrow schema. */
    record Leaf(
            SchemaElement element,
            @Nullable Field arrowField,
            @Nullable FastparquetColumn fastparquetColumn) {}

    private record SchemaNode(SchemaElement element, List<SchemaNode> children) {
        Stream<SchemaElement> streamLeaves() {
            return children.isEmpty() ? Stream.of(element) : children.stream().flatMap(SchemaNode::streamLeaves);
        }

        /** DuckDB would rename one of two fields whose names differ only in letter case. */
        void checkFieldNames() {
            Set<String> names = new HashSet<>();
            for (SchemaNode child : children) {
                if (!names.add(Ascii.toLowerCase(child.element.getName()))) {
                    throw new UsageException("a struct has several fields named \"" + child.element.getName()
                            + "\", ignoring letter case");
                }
                child.checkFieldNames();
            }
        }
    }

    private final FileMetaData metadata;
    private final List<String> columnNames = new ArrayList<>();
    private final List<SchemaNode> columns = new ArrayList<>();
    private final @Nullable Schema arrowSchema;
    private final Map<String, String> fastparquetTypes;
    /** The last of {@code columnNames}, if it is present. */
    private final @Nullable PandasRangeIndex rangeIndex;

    ParquetFooter(Path path) throws IOException {
        try (FileChannel channel = FileChannel.open(path)) {
            metadata = PageIndex.readFooter(new FileRangeReader(channel), channel.size());
            Iterator<SchemaElement> elements = metadata.getSchema().listIterator(1);
            while (elements.hasNext()) {
                SchemaElement column = elements.next();
                columnNames.add(column.getName());
                columns.add(readNode(column, elements, 0));
            }
            arrowSchema = findMetadataValue("ARROW:schema")
                    .map(ParquetFooter::decodeArrowSchema)
                    .orElse(null);
            String pandasMetadata = findMetadataValue("pandas").orElse("{}");
            fastparquetTypes = Strings.nullToEmpty(metadata.getCreated_by()).startsWith("fastparquet")
                    ? FastparquetColumn.parseNumpyTypes(pandasMetadata)
                    : Map.of();
            rangeIndex = PandasRangeIndex.parseIndex(pandasMetadata)
                    .filter(index -> !columnNames.contains(index.name()))
                    .orElse(null);
            if (rangeIndex != null) {
                columnNames.add(rangeIndex.name());
                columns.add(new SchemaNode(new SchemaElement(rangeIndex.name()).setType(Type.INT64), List.of()));
            }
        } catch (UsageException exception) {
            throw exception;
        } catch (IOException | RuntimeException exception) {
            throw new UsageException(
                    "the Parquet footer is missing or invalid; the file is truncated or corrupt", exception);
        }
    }

    private Optional<String> findMetadataValue(String key) {
        return Stream.ofNullable(metadata.getKey_value_metadata())
                .flatMap(List::stream)
                .filter(entry -> entry.getKey().equals(key))
                .findFirst()
                .map(entry -> entry.getValue());
    }

    private Optional<FastparquetColumn> findFastparquetColumn(SchemaElement element) {
        return Optional.ofNullable(fastparquetTypes.get(element.getName()))
                .filter(_ -> element.isSetType())
                .map(numpyType -> new FastparquetColumn(element, numpyType, metadata.getCreated_by()));
    }

    List<ColumnMetaData> listColumnChunks() {
        return metadata.getRow_groups().stream()
                .flatMap(group -> group.getColumns().stream())
                .filter(ColumnChunk::isSetMeta_data)
                .map(ColumnChunk::getMeta_data)
                .toList();
    }

    FileMetaData getMetadata() {
        return metadata;
    }

    boolean hasStrings(int columnIndex) {
        return columns.get(columnIndex)
                .streamLeaves()
                .anyMatch(element -> element.getPrecision() == 0
                        && (element.getType() == Type.BYTE_ARRAY || element.getType() == Type.FIXED_LEN_BYTE_ARRAY));
    }

    List<String> getColumnNames() {
        return columnNames;
    }

    boolean isRangeIndex(int columnIndex) {
        return rangeIndex != null && columnIndex == columns.size() - 1;
    }

    /** Returns the DuckDB expression of a column in a scan of the file, which has {@code rowCount} rows. */
    String formatColumnSql(int columnIndex, long rowCount) {
        return rangeIndex != null && isRangeIndex(columnIndex)
                ? rangeIndex.formatSql(rowCount)
                : "#" + (columnIndex + 1);
    }

    /** Returns the scalars of a column in depth-first order. */
    List<Leaf> getLeaves(int columnIndex) {
        columns.get(columnIndex).checkFieldNames();
        List<SchemaElement> elements = columns.get(columnIndex).streamLeaves().toList();
        List<Field> arrowFields = new ArrayList<>();
        for (int index = 0; arrowSchema != null && index < arrowSchema.fieldsLength(); index++) {
            if (columnNames.get(columnIndex).equals(arrowSchema.fields(index).name())) {
                collectArrowLeaves(arrowSchema.fields(index), arrowFields);
            }
        }
        if (!arrowFields.isEmpty() && arrowFields.size() != elements.size()) {
            throw new UsageException("its Arrow type does not match its Parquet type");
        }
        List<Leaf> leaves = new ArrayList<>();
        for (SchemaElement element : elements) {
            Optional<FastparquetColumn> fastparquetColumn = findFastparquetColumn(element);
            fastparquetColumn.ifPresent(FastparquetColumn::checkTimeUnit);
            leaves.add(new Leaf(
                    element,
                    arrowFields.isEmpty() ? null : arrowFields.get(leaves.size()),
                    fastparquetColumn.orElse(null)));
        }
        return leaves;
    }

    boolean needsRawBytes(int columnIndex) {
        return columns.get(columnIndex)
                .streamLeaves()
                .anyMatch(element -> !createRawElement(element).equals(element));
    }

    /** Returns the type with which DuckDB reads the values of {@code element} exactly. */
    private SchemaElement createRawElement(SchemaElement element) {
        SchemaElement copy = element.deepCopy();
        if (element.getType() == Type.INT96) {
            copy.setType(Type.FIXED_LEN_BYTE_ARRAY).setType_length(Long.BYTES + Integer.BYTES);
        } else if (isLossyInDuckDb(element)) {
            copy.unsetLogicalType();
            copy.unsetConverted_type();
        }
        findFastparquetColumn(element).ifPresent(column -> column.correctElement(copy));
        return copy;
    }

    /** DuckDB reads a wide decimal as a double, and drops the nanoseconds of an INT96 timestamp. */
    static boolean isLossyInDuckDb(SchemaElement element) {
        return element.getType() == Type.INT96 || element.getPrecision() > MAX_DUCKDB_PRECISION;
    }

    /** Copies {@code source} and appends a footer with the types of {@link #createRawElement}. */
    void writeRawCopy(Path source, Path target) throws IOException {
        FileMetaData rawMetadata = metadata.deepCopy();
        rawMetadata.getSchema().replaceAll(this::createRawElement);
        for (RowGroup rowGroup : rawMetadata.getRow_groups()) {
            for (ColumnChunk chunk : rowGroup.getColumns()) {
                ColumnMetaData column = chunk.getMeta_data();
                column.unsetStatistics();
                if (column.getType() == Type.INT96) {
                    column.setType(Type.FIXED_LEN_BYTE_ARRAY);
                }
            }
        }
        try (OutputStream output = Files.newOutputStream(target)) {
            Files.copy(source, output);
            writeFooter(rawMetadata, output);
        }
    }

    static void writeFooter(FileMetaData metadata, OutputStream output) throws IOException {
        ByteArrayOutputStream footer = new ByteArrayOutputStream();
        Util.writeFileMetaData(metadata, footer);
        footer.writeTo(output);
        new LittleEndianDataOutputStream(output).writeInt(footer.size());
        output.write("PAR1".getBytes(StandardCharsets.US_ASCII));
    }

    /** Returns the empty string if {@code field} has no extension type. */
    static String getExtensionName(Field field) {
        for (int index = 0; index < field.customMetadataLength(); index++) {
            KeyValue entry = field.customMetadata(index);
            if (entry.key().equals("ARROW:extension:name")) {
                return entry.value();
            }
        }
        return "";
    }

    private static SchemaNode readNode(SchemaElement element, Iterator<SchemaElement> followingElements, int depth) {
        if (depth > MAX_NESTING_DEPTH) {
            throw new UsageException(
                    "the Parquet footer has a column with over " + MAX_NESTING_DEPTH + " levels of nesting");
        }
        List<SchemaNode> children = new ArrayList<>();
        for (int index = 0; index < element.getNum_children(); index++) {
            children.add(readNode(followingElements.next(), followingElements, depth + 1));
        }
        return new SchemaNode(element, children);
    }

    private static void collectArrowLeaves(Field field, List<Field> leaves) {
        if (!SUPPORTED_EXTENSIONS.contains(getExtensionName(field))) {
            throw new UsageException("the Arrow extension type " + getExtensionName(field) + " has no SQL equivalent");
        }
        if (field.childrenLength() == 0) {
            leaves.add(field);
        }
        for (int index = 0; index < field.childrenLength(); index++) {
            collectArrowLeaves(field.children(index), leaves);
        }
    }

    private static Schema decodeArrowSchema(String base64Message) {
        ByteBuffer buffer = ByteBuffer.wrap(Base64.getDecoder().decode(base64Message));
        // Since Arrow 0.15, a marker of -1 precedes the message's length.
        buffer.position(buffer.getInt() == -1 ? 2 * Integer.BYTES : Integer.BYTES);
        return (Schema) Message.getRootAsMessage(buffer).header(new Schema());
    }
}
