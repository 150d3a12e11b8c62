package io.wharf.connectors.load;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.wharf.common.UsageException;
import io.wharf.connectors.load.SourceType.ListType;
import io.wharf.connectors.load.SourceType.MapType;
import io.wharf.connectors.load.SourceType.Scalar;
import io.wharf.connectors.load.SourceType.StructType;
import io.wharf.data.SqlType;
import io.wharf.data.format.TextFormat;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.StringJoiner;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Converts a Parquet column to the input syntax of a table's column. DuckDB prints each scalar as text, and a nested
 * value as JSON whose scalars are all strings.
 */
final class ParquetColumn {
    private static final ObjectMapper JSON_MAPPER = new ObjectMapper(JsonFactory.builder()
            .streamReadConstraints(StreamReadConstraints.builder()
                    .maxStringLength(Integer.MAX_VALUE)
                    .build())
            .build());

    private final Iterator<ParquetFooter.Leaf> leaves;
    private final CsvDialect dialect;
    private final TimeOptions options;
    private final Consumer<String> numberTextListener;
    private final String sql;
    private final UnaryOperator<String> conversion;

    /**
     * Throws if {@code source}, the type of the DuckDB expression {@code columnSql}, cannot be loaded into {@code target}.
     * {@code numberTextListener} receives each string, scalar or list element, that is converted to a number.
     */
    ParquetColumn(
            String columnSql,
            SourceType source,
            List<ParquetFooter.Leaf> leaves,
            SqlType target,
            CsvDialect dialect,
            TimeOptions options,
            Consumer<String> numberTextListener) {
        this.numberTextListener = numberTextListener;
        this.dialect = dialect;
        this.leaves = leaves.iterator();
        this.options = options;
        if (source.equals(new Scalar("GEOMETRY"))) {
            boolean isBinary = TypeFamily.classifyKind(target.kind()) == TypeFamily.BINARY;
            sql = (isBinary ? "st_aswkb(%s)::VARCHAR" : "%s::VARCHAR").formatted(columnSql);
            conversion = createScalarConversion(new Scalar(isBinary ? "BLOB" : "VARCHAR"), target);
        } else if (source instanceof Scalar scalar) {
            FastparquetColumn fastparquetColumn = leaves.getFirst().fastparquetColumn();
            sql = (fastparquetColumn == null ? columnSql : fastparquetColumn.formatNullConversion(columnSql))
                    + "::VARCHAR";
            conversion = createScalarConversion(scalar, target);
        } else {
            sql = "to_json(" + source.formatTextCast(columnSql) + ")::VARCHAR";
            Function<JsonNode, String> nestedConversion = createConversion(source, target);
            conversion = text -> nestedConversion.apply(parseJson(text));
        }
    }

    /** Returns the DuckDB expression whose values {@link #convertValue} takes. */
    String getSql() {
        return sql;
    }

    boolean needsConversion() {
        return !conversion.equals(ScalarDecoder.IDENTITY);
    }

    String convertValue(String text) {
        return conversion.apply(text);
    }

    private UnaryOperator<String> createScalarConversion(Scalar source, SqlType target) {
        ScalarDecoder decoder = ScalarDecoder.createDecoder(
                source.name(),
                leaves.next(),
                TypeFamily.classifyKind(target.kind()).isNumber(),
                options);
        UnaryOperator<String> cast =
                ScalarConversions.createConversion(decoder.kind(), target, dialect, options.timeZone());
        if (TypeFamily.classifyScalars(target).isNumber()
                && Set.of(TypeFamily.TEXT, TypeFamily.JSON, TypeFamily.BINARY)
                        .contains(TypeFamily.classifyKind(decoder.kind()))) {
            return text -> {
                numberTextListener.accept(text);
                return cast.apply(decoder.function().apply(text));
            };
        }
        return cast.equals(ScalarDecoder.IDENTITY)
                ? decoder.function()
                : text -> cast.apply(decoder.function().apply(text));
    }

    private Function<JsonNode, String> createConversion(SourceType source, SqlType target) {
        if (source instanceof Scalar scalar) {
            return createScalarConversion(scalar, target).compose(JsonNode::textValue);
        }
        SqlType elementType = target.elementType();
        if (source instanceof ListType list && elementType != null) {
            Function<JsonNode, String> elementConversion = createConversion(list.elementType(), elementType);
            return node -> {
                List<@Nullable String> elements = new ArrayList<>();
                node.forEach(element -> elements.add(element.isNull() ? null : elementConversion.apply(element)));
                return TextFormat.formatValue(elements, SqlType.createArray(SqlType.TEXT), ZoneOffset.UTC);
            };
        }
        TypeFamily targetFamily = TypeFamily.classifyKind(target.kind());
        if (targetFamily != TypeFamily.JSON && targetFamily != TypeFamily.TEXT) {
            throw new UsageException(
                    "a list, struct or map has no equivalent in type " + target + "; use a jsonb column");
        }
        return createJsonConversion(source);
    }

    private Function<JsonNode, String> createJsonConversion(SourceType source) {
        Function<JsonNode, String> nonNullConversion = switch (source) {
            case Scalar scalar -> {
                ScalarDecoder decoder = ScalarDecoder.createDecoder(scalar.name(), leaves.next(), false, options);
                yield ScalarConversions.createJsonConversion(decoder.kind())
                        .compose(decoder.function())
                        .compose(JsonNode::textValue);
            }
            case ListType list -> {
                Function<JsonNode, String> elementConversion = createJsonConversion(list.elementType());
                yield node -> node.valueStream().map(elementConversion).collect(Collectors.joining(",", "[", "]"));
            }
            case MapType map -> {
                if (!(map.keyType() instanceof Scalar keyType)) {
                    throw new UsageException("a map whose keys are lists, structs or maps has no JSON equivalent");
                }
                UnaryOperator<String> keyConversion = createScalarConversion(keyType, SqlType.TEXT);
                Function<JsonNode, String> valueConversion = createJsonConversion(map.valueType());
                yield node -> formatObject(node.valueStream()
                        .map(entry -> Map.entry(
                                keyConversion.apply(entry.path("key").asText()),
                                valueConversion.apply(entry.path("value")))));
            }
            case StructType struct -> {
                Map<String, Function<JsonNode, String>> conversions = new LinkedHashMap<>();
                struct.fields().forEach(field -> conversions.put(field.name(), createJsonConversion(field.type())));
                if (conversions.containsKey("")) {
                    throw new UsageException("a union, or a struct with an unnamed field, has no JSON equivalent");
                }
                yield node -> formatObject(conversions.entrySet().stream()
                        .map(field ->
                                Map.entry(field.getKey(), field.getValue().apply(node.required(field.getKey())))));
            }
        };
        return node -> node.isNull() ? "null" : nonNullConversion.apply(node);
    }

    private static String formatObject(Stream<Map.Entry<String, String>> members) {
        Set<String> keys = new HashSet<>();
        StringJoiner json = new StringJoiner(",", "{", "}");
        members.forEachOrdered(member -> {
            if (!keys.add(member.getKey())) {
                throw new UsageException("a map has the duplicate key \"" + member.getKey() + "\"");
            }
            json.add(ScalarConversions.quoteJson(member.getKey()) + ":" + member.getValue());
        });
        return json.toString();
    }

    private static JsonNode parseJson(String text) {
        try {
            return JSON_MAPPER.readTree(text);
        } catch (JsonProcessingException exception) {
            throw new UsageException("the value has no JSON equivalent: " + exception.getOriginalMessage(), exception);
        }
    }
}
