package io.wharf.sql.function;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeType;
import com.google.common.collect.Comparators;
import io.wharf.data.SqlType;
import io.wharf.data.Values;
import io.wharf.data.format.JsonText;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** PostgreSQL's order of jsonb, for the functions that compare their arguments. A boxed jsonb value is its text, which has another order. */
final class JsonbOrder {
    private static final List<JsonNodeType> ASCENDING_TYPES = List.of(
            JsonNodeType.NULL,
            JsonNodeType.STRING,
            JsonNodeType.NUMBER,
            JsonNodeType.BOOLEAN,
            JsonNodeType.ARRAY,
            JsonNodeType.OBJECT);
    private static final Comparator<Iterable<JsonNode>> ELEMENT_ORDER =
            Comparators.<JsonNode, JsonNode>lexicographical(JsonbOrder::compareNodes);
    private static final Comparator<Iterable<Map.Entry<String, JsonNode>>> MEMBER_ORDER =
            Comparators.lexicographical(Map.Entry.<String, JsonNode>comparingByKey(Values::compareValues)
                    .thenComparing(Map.Entry::getValue, JsonbOrder::compareNodes));

    private JsonbOrder() {}

    /** Like {@link Values#compareValues}, but {@code type} may also be jsonb or its array type. NULL is the greatest value. */
    static int compareValues(@Nullable Object left, @Nullable Object right, SqlType type) {
        if (left == null || right == null) {
            return Boolean.compare(left == null, right == null);
        } else if (SqlType.JSONB.equals(type.elementType())) {
            return compareArrays((List<?>) left, (List<?>) right);
        }
        return type.equals(SqlType.JSONB)
                ? compareDocuments((String) left, (String) right)
                : Values.compareValues(left, right);
    }

    private static int compareArrays(List<?> left, List<?> right) {
        for (int index = 0; index < Math.min(left.size(), right.size()); index++) {
            int order = compareValues(left.get(index), right.get(index), SqlType.JSONB);
            if (order != 0) {
                return order;
            }
        }
        return Integer.compare(left.size(), right.size());
    }

    /** Only at the top level does an empty array precede the scalars. */
    private static int compareDocuments(String left, String right) {
        JsonValues.reportScan(left);
        JsonValues.reportScan(right);
        int order = Boolean.compare(right.equals("[]"), left.equals("[]"));
        return order != 0 ? order : compareNodes(JsonText.parseJson(left), JsonText.parseJson(right));
    }

    private static int compareNodes(JsonNode left, JsonNode right) {
        if (left.getNodeType() != right.getNodeType()) {
            return ASCENDING_TYPES.indexOf(left.getNodeType()) - ASCENDING_TYPES.indexOf(right.getNodeType());
        } else if (left.size() != right.size()) {
            return Integer.compare(left.size(), right.size());
        }
        return switch (left.getNodeType()) {
            case STRING -> Values.compareValues(left.textValue(), right.textValue());
            case NUMBER -> left.decimalValue().compareTo(right.decimalValue());
            case BOOLEAN -> Boolean.compare(left.booleanValue(), right.booleanValue());
            case ARRAY -> ELEMENT_ORDER.compare(left, right);
            case OBJECT -> MEMBER_ORDER.compare(left.properties(), right.properties());
            default -> 0;
        };
    }
}
