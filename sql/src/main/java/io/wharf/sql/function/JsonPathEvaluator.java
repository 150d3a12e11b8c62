package io.wharf.sql.function;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.BooleanNode;
import com.fasterxml.jackson.databind.node.DecimalNode;
import com.fasterxml.jackson.databind.node.IntNode;
import com.fasterxml.jackson.databind.node.NullNode;
import com.fasterxml.jackson.databind.node.TextNode;
import com.google.common.collect.Lists;
import io.wharf.common.AllocationBudget;
import io.wharf.common.CancellationPoints;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.Numerics;
import io.wharf.data.SqlType;
import io.wharf.data.TypeKind;
import io.wharf.data.Values;
import io.wharf.data.format.TextFormat;
import io.wharf.sql.function.JsonPath.Node;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates a {@link JsonPath} with the items that {@code $}, {@code @} and {@code last} stand for.
 *
 * @param descentDepth the number of {@code .**} accessors whose items are being processed, also by the evaluators of filters and subscripts
 */
record JsonPathEvaluator(
        boolean strict,
        JsonNode variables,
        JsonNode document,
        JsonNode currentItem,
        int lastIndex,
        AtomicInteger descentDepth) {
    /** Ends an evaluation at its first item. */
    private static final class ItemFoundException extends RuntimeException {
        private static final long serialVersionUID = 1;

        ItemFoundException() {
            super(null, null, false, false);
        }
    }

    JsonPathEvaluator(boolean strict, JsonNode variables, JsonNode document) {
        this(strict, variables, document, document, 0, new AtomicInteger());
    }

    /** Only in strict mode does an error after the first item count. */
    boolean hasItem(Node node) {
        AtomicBoolean found = new AtomicBoolean();
        try {
            evaluateNode(node, _ -> {
                if (!strict) {
                    throw new ItemFoundException();
                }
                found.set(true);
            });
        } catch (ItemFoundException _) {
            return true;
        }
        return found.get();
    }

    void evaluateNode(Node node, Consumer<JsonNode> output) {
        CancellationPoints.reportStep();
        switch (node) {
            case JsonPath.Literal(JsonNode value) -> output.accept(value);
            case JsonPath.Reference reference ->
                output.accept(
                        switch (reference) {
                            case DOCUMENT -> document;
                            case CURRENT_ITEM -> currentItem;
                            case LAST_INDEX -> IntNode.valueOf(lastIndex);
                        });
            case JsonPath.Variable(String name) ->
                output.accept(Optional.ofNullable(variables.get(name))
                        .orElseThrow(() -> new WharfException(
                                SqlState.UNDEFINED_OBJECT, "could not find jsonpath variable \"" + name + "\"")));
            case JsonPath.Member member ->
                evaluateUnwrapped(member.input(), item -> selectMembers(member, item, output));
            case JsonPath.Descendants(Node input) ->
                evaluateNode(input, item -> {
                    descentDepth.incrementAndGet();
                    try {
                        visitDescendants(item, output);
                    } finally {
                        descentDepth.decrementAndGet();
                    }
                });
            case JsonPath.Elements elements ->
                evaluateNode(elements.input(), item -> selectElements(elements, item, output));
            case JsonPath.Filter filter ->
                evaluateUnwrapped(filter.input(), item -> {
                    if (Objects.equals(
                            new JsonPathEvaluator(strict, variables, document, item, lastIndex, descentDepth)
                                    .testCondition(filter.condition()),
                            true)) {
                        output.accept(item);
                    }
                });
            case JsonPath.ItemMethod method -> applyMethod(method, output);
            case JsonPath.Sign sign ->
                listOperands(sign.operand()).forEach(item -> {
                    BigDecimal value = getNumber(List.of(item), SqlState.SQL_JSON_NUMBER_NOT_FOUND);
                    output.accept(new DecimalNode(sign.negative() ? value.negate() : value));
                });
            case JsonPath.Arithmetic arithmetic -> output.accept(new DecimalNode(computeArithmetic(arithmetic)));
            case JsonPath.Condition condition -> {
                Boolean result = testCondition(condition);
                output.accept(result == null ? NullNode.getInstance() : BooleanNode.valueOf(result));
            }
        }
    }

    /** In lax mode, an array stands for its elements. */
    private void evaluateUnwrapped(Node node, Consumer<JsonNode> output) {
        evaluateNode(node, item -> (item.isArray() && !strict ? item : List.of(item)).forEach(output));
    }

    private List<JsonNode> listOperands(Node node) {
        return collectItems(output -> evaluateUnwrapped(node, output));
    }

    /** Unlike {@link #listOperands}, it unwraps no array. */
    private List<JsonNode> listItems(Node node) {
        return collectItems(output -> evaluateNode(node, output));
    }

    private static List<JsonNode> collectItems(Consumer<Consumer<JsonNode>> evaluation) {
        List<JsonNode> items = new ArrayList<>();
        evaluation.accept(item -> {
            AllocationBudget.checkValueSize((long) Long.BYTES * items.size());
            items.add(item);
        });
        return items;
    }

    private static void visitDescendants(JsonNode item, Consumer<JsonNode> output) {
        CancellationPoints.reportStep();
        output.accept(item);
        item.forEach(child -> visitDescendants(child, output));
    }

    /** A mismatch is an error only in strict mode, and not after {@code .**}. */
    private void reportMismatch(SqlState sqlState, String message) {
        if (strict && descentDepth.get() == 0) {
            throw new WharfException(sqlState, message);
        }
    }

    private void selectMembers(JsonPath.Member member, JsonNode item, Consumer<JsonNode> output) {
        if (member.key() == null && item.isObject()) {
            item.forEach(output);
        } else if (member.key() == null) {
            reportMismatch(SqlState.SQL_JSON_OBJECT_NOT_FOUND, "jsonpath wildcard member accessor needs an object");
        } else if (item.has(member.key())) {
            output.accept(item.get(member.key()));
        } else {
            reportMismatch(
                    SqlState.SQL_JSON_MEMBER_NOT_FOUND, "JSON item does not contain key \"" + member.key() + "\"");
        }
    }

    private void selectElements(JsonPath.Elements elements, JsonNode item, Consumer<JsonNode> output) {
        if (strict && !item.isArray()) {
            reportMismatch(SqlState.SQL_JSON_ARRAY_NOT_FOUND, "jsonpath array accessor needs an array");
            return;
        }
        List<JsonNode> values = item.isArray() ? Lists.newArrayList(item) : List.of(item);
        if (elements.ranges().isEmpty()) {
            values.forEach(output);
        }
        JsonPathEvaluator subscripts =
                new JsonPathEvaluator(strict, variables, document, currentItem, values.size() - 1, descentDepth);
        for (JsonPath.IndexRange range : elements.ranges()) {
            int first = subscripts.computeIndex(range.first());
            int last = subscripts.computeIndex(range.last());
            if (first < 0 || first > last || last >= values.size()) {
                reportMismatch(SqlState.INVALID_SQL_JSON_SUBSCRIPT, "jsonpath array subscript is out of bounds");
            }
            IntStream.rangeClosed(Math.max(first, 0), Math.min(last, values.size() - 1))
                    .mapToObj(values::get)
                    .forEach(output);
        }
    }

    private int computeIndex(Node subscript) {
        BigDecimal index = getNumber(listItems(subscript), SqlState.INVALID_SQL_JSON_SUBSCRIPT);
        if (index.toBigInteger().bitLength() >= Integer.SIZE) {
            throw new WharfException(
                    SqlState.INVALID_SQL_JSON_SUBSCRIPT, "jsonpath array subscript is out of integer range");
        }
        return index.intValue();
    }

    private static BigDecimal getNumber(List<JsonNode> items, SqlState sqlState) {
        if (items.size() != 1 || !items.getFirst().isNumber()) {
            throw new WharfException(sqlState, "jsonpath operand is not a single numeric value");
        }
        BigDecimal value = items.getFirst().decimalValue();
        return value.setScale(Math.max(value.scale(), 0), RoundingMode.UNNECESSARY);
    }

    private void applyMethod(JsonPath.ItemMethod method, Consumer<JsonNode> output) {
        switch (method.name()) {
            case "type" ->
                evaluateNode(
                        method.input(),
                        item -> output.accept(
                                TextNode.valueOf(item.getNodeType().name().toLowerCase(Locale.ROOT))));
            case "size" ->
                evaluateNode(method.input(), item -> {
                    if (strict && !item.isArray()) {
                        reportMismatch(SqlState.SQL_JSON_ARRAY_NOT_FOUND, "jsonpath method size needs an array");
                    } else {
                        output.accept(IntNode.valueOf(item.isArray() ? item.size() : 1));
                    }
                });
            default ->
                evaluateUnwrapped(
                        method.input(),
                        item -> output.accept(new DecimalNode(applyNumericMethod(method.name(), item))));
        }
    }

    private static BigDecimal applyNumericMethod(String name, JsonNode item) {
        if (name.equals("double") && item.isNumber() && Double.isInfinite(item.doubleValue())) {
            throw new WharfException(
                    SqlState.NON_NUMERIC_SQL_JSON_ITEM, "the argument of jsonpath method double is out of range");
        }
        if (item.isTextual() && (name.equals("double") || name.equals("number"))) {
            try {
                Object value = TextFormat.parseValue(
                        item.textValue(), name.equals("double") ? SqlType.DOUBLE : SqlType.NUMERIC, ZoneOffset.UTC);
                return value instanceof Double number
                        ? Numerics.convertFloat(number, TypeKind.DOUBLE)
                        : (BigDecimal) value;
            } catch (WharfException error) {
                throw new WharfException(
                        SqlState.NON_NUMERIC_SQL_JSON_ITEM,
                        "argument %s of jsonpath method %s is not a finite number".formatted(item, name),
                        error);
            }
        }
        BigDecimal value = getNumber(List.of(item), SqlState.NON_NUMERIC_SQL_JSON_ITEM);
        return switch (name) {
            case "abs" -> value.abs();
            case "floor" -> value.setScale(0, RoundingMode.FLOOR);
            case "ceiling" -> value.setScale(0, RoundingMode.CEILING);
            default -> value;
        };
    }

    private BigDecimal computeArithmetic(JsonPath.Arithmetic arithmetic) {
        BigDecimal left = getNumber(listOperands(arithmetic.left()), SqlState.SINGLETON_SQL_JSON_ITEM_REQUIRED);
        BigDecimal right = getNumber(listOperands(arithmetic.right()), SqlState.SINGLETON_SQL_JSON_ITEM_REQUIRED);
        if (right.signum() == 0 && "/%".contains(arithmetic.operator())) {
            throw new WharfException(SqlState.DIVISION_BY_ZERO, "division by zero");
        }
        return switch (arithmetic.operator()) {
            case "+" -> left.add(right);
            case "-" -> left.subtract(right);
            case "*" -> left.multiply(right);
            case "/" -> Numerics.divide(left, right);
            default -> left.remainder(right).setScale(Math.max(left.scale(), right.scale()), RoundingMode.UNNECESSARY);
        };
    }

    /** Returns null for unknown, which is also the result of a data exception in an operand. */
    private @Nullable Boolean testCondition(JsonPath.Condition condition) {
        try {
            return switch (condition) {
                case JsonPath.Logical(boolean conjunction, var left, var right) -> {
                    Boolean first = testCondition(left);
                    Boolean second = Objects.equals(first, !conjunction) ? first : testCondition(right);
                    yield Objects.equals(second, conjunction) ? first : second;
                }
                case JsonPath.Negation(var operand) ->
                    Optional.ofNullable(testCondition(operand))
                            .map(value -> !value)
                            .orElse(null);
                case JsonPath.IsUnknown(var operand) -> testCondition(operand) == null;
                case JsonPath.Exists(Node operand) -> hasItem(operand);
                case JsonPath.Match match ->
                    testAnyItem(
                            listOperands(match.operand()),
                            item -> item.isTextual()
                                    ? new RegexMatcher(match.pattern(), item.textValue()).hasMatch()
                                    : null);
                case JsonPath.Comparison comparison -> {
                    List<JsonNode> rightItems = comparison.operator().equals("starts with")
                            ? listItems(comparison.right())
                            : listOperands(comparison.right());
                    yield testAnyItem(
                            listOperands(comparison.left()),
                            left -> testAnyItem(rightItems, right -> compareItems(comparison.operator(), left, right)));
                }
            };
        } catch (WharfException error) {
            if (!error.getSqlState().isDataException()) {
                throw error;
            }
            return null;
        }
    }

    /** Unknown takes precedence over true only in strict mode. */
    private @Nullable Boolean testAnyItem(List<JsonNode> items, Function<JsonNode, @Nullable Boolean> test) {
        boolean hasTrue = false;
        boolean hasUnknown = false;
        for (JsonNode item : items) {
            CancellationPoints.reportStep();
            Boolean result = test.apply(item);
            hasTrue |= Objects.equals(result, true);
            hasUnknown |= result == null;
        }
        return (hasUnknown && (strict || !hasTrue)) ? null : hasTrue;
    }

    private static @Nullable Boolean compareItems(String operator, JsonNode left, JsonNode right) {
        if (operator.equals("starts with")) {
            return (left.isTextual() && right.isTextual()) ? left.textValue().startsWith(right.textValue()) : null;
        } else if (left.isNull() != right.isNull()) {
            return operator.equals("!=") || operator.equals("<>");
        } else if (left.getNodeType() != right.getNodeType() || left.isContainerNode()) {
            return null;
        }
        int order = left.isNumber()
                ? left.decimalValue().compareTo(right.decimalValue())
                : Values.compareText(left.asText(), right.asText());
        return switch (operator) {
            case "==" -> order == 0;
            case "<" -> order < 0;
            case "<=" -> order <= 0;
            case ">" -> order > 0;
            case ">=" -> order >= 0;
            default -> order != 0;
        };
    }
}
