package io.wharf.sql.binder;

import com.google.common.collect.Iterables;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.CastContext;
import io.wharf.data.SqlType;
import io.wharf.data.TypeDefinition;
import io.wharf.sql.command.PastTable;
import io.wharf.sql.function.FunctionCatalog;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.SortKey;
import io.wharf.sql.plan.Symbol;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The values of an enum are its labels as text. This validates them, and orders them by their ranks. */
record Enums(BindContext context) {
    private static final SqlType LABELS_TYPE = SqlType.createArray(SqlType.TEXT);

    static boolean isEnum(Expression value) {
        return value.type().getEnumId() != 0;
    }

    /** Returns the labels of {@code type}, which is an enum or an array of one. */
    List<String> getLabels(SqlType type) {
        return findLabels(type)
                .orElseThrow(() -> WharfException.createUnsupported("this use of the dropped type " + type));
    }

    /** An index is bound without a catalog, and a past table may have a dropped type. */
    private Optional<List<String>> findLabels(SqlType type) {
        return context.getObjectCatalog()
                .findRelation(type.getEnumId())
                .map(definition -> ((TypeDefinition) definition).labels())
                .or(() -> context.getOtherDatabases().findLabels(type));
    }

    /** Returns {@code value}, which is a text or an array of texts, as one of the equally represented {@code type}. */
    static Expression replaceType(Expression value, SqlType type) {
        return value.type().isSameType(type)
                ? value
                : value instanceof Expression.Constant constant
                        ? new Expression.Constant(type, constant.value())
                        : new Expression.Cast(type, value, CastContext.IMPLICIT);
    }

    /** As {@link #replaceType}, but an unknown label of the enum {@code type} is error 22P02. */
    Expression convertText(Expression text, SqlType type) {
        if (!(text instanceof Expression.Constant constant)) {
            return replaceType(createLabelCheck(text, type), type);
        }
        List<?> values =
                constant.value() instanceof List<?> elements ? elements : Collections.singletonList(constant.value());
        findLabels(type)
                .flatMap(labels -> values.stream()
                        .filter(value -> value instanceof String label && !labels.contains(label))
                        .findFirst())
                .ifPresent(label -> {
                    throw new WharfException(
                            SqlState.INVALID_TEXT_REPRESENTATION,
                            "invalid input value for enum %s: \"%s\"".formatted(formatName(type), label));
                });
        return replaceType(text, type);
    }

    private static String formatName(SqlType type) {
        return Objects.requireNonNullElse(type.elementType(), type).toString();
    }

    private Expression createLabelCheck(Expression value, SqlType type) {
        return createCall(
                "wharf_check_label",
                convertToText(value),
                createLabelArray(type),
                new Expression.Constant(SqlType.TEXT, formatName(type)));
    }

    /** Returns a branch that raises 22P02 if {@code value} has an unknown label, and is not taken otherwise. */
    Expression.When createViolationBranch(Expression value, SqlType type) {
        Expression raisesError = new Expression.IsNull(createLabelCheck(value, type));
        List<Expression> labels = getLabels(type).stream()
                .<Expression>map(label -> new Expression.Constant(SqlType.TEXT, label))
                .toList();
        return type.elementType() != null || labels.isEmpty()
                ? new Expression.When(
                        new Expression.And(List.of(new Expression.Not(new Expression.IsNull(value)), raisesError)),
                        Expressions.FALSE)
                : new Expression.When(new Expression.Not(new Expression.InList(value, labels)), raisesError);
    }

    /** Returns what sorts as {@code value} does: its rank if it is an enum, and otherwise itself. */
    Expression convertToRank(Expression value) {
        if (isEnum(value)) {
            requirePastLabels(value.type());
        }
        return !isEnum(value)
                ? value
                : value.type().elementType() == null
                        ? createCall("array_position", createLabelArray(value.type()), convertToText(value))
                        : createCall("wharf_rank_labels", convertToText(value), createLabelArray(value.type()));
    }

    /** The inverse of {@link #convertToRank}, for one rank or an array of ranks of values of {@code type}. */
    Expression convertFromRank(Expression rank, SqlType type) {
        if (type.getEnumId() == 0) {
            return rank;
        }
        SqlType scalarType = Objects.requireNonNullElse(type.elementType(), type);
        return rank.type().elementType() == null
                ? replaceType(createCall("array_subscript", createLabelArray(type), rank), scalarType)
                : replaceType(
                        createCall("wharf_select_labels", rank, createLabelArray(type)),
                        SqlType.createArray(scalarType));
    }

    /** Replaces each enum of {@code sortKeys} by its rank, also in {@code distinctKeys}, and returns {@code input} with those ranks. */
    Plan projectRanks(Plan input, List<SortKey> sortKeys, List<Symbol> distinctKeys) {
        if (sortKeys.stream().allMatch(key -> key.symbol().type().getEnumId() == 0)) {
            return input;
        }
        Projection projection = Projection.extendInput(context, input);
        sortKeys.replaceAll(key -> {
            Symbol rank = projection.add(convertToRank(new Expression.Column(key.symbol())));
            Collections.replaceAll(distinctKeys, key.symbol(), rank);
            return new SortKey(rank, key.descending(), key.nullsFirst());
        });
        return projection.build();
    }

    /** Returns the call of a function that depends on the order of an enum, or null for any other. */
    @Nullable
    Expression findCall(String name, List<Expression> arguments, CallBinder calls) {
        SqlType type = arguments.stream()
                .filter(Enums::isEnum)
                .map(Expression::type)
                .findFirst()
                .orElse(null);
        if (type == null) {
            return null;
        }
        return switch (name) {
            case "greatest", "least" ->
                convertFromRank(
                        calls.createFunctionCall(
                                name,
                                context
                                        .getCoercions()
                                        .coerceAll(
                                                arguments,
                                                context.getCoercions().selectCommonType(arguments, name),
                                                CastContext.IMPLICIT)
                                        .stream()
                                        .map(this::convertToRank)
                                        .toList()),
                        type);
            case "array_sort" ->
                convertFromRank(
                        calls.createFunctionCall(
                                name,
                                arguments.stream().map(this::convertToRank).toList()),
                        type);
            case "width_bucket" -> throw WharfException.createUnsupported("width_bucket of an enum");
            case "enum_range", "enum_first", "enum_last" -> {
                if (arguments.size() > 1 || type.elementType() != null) {
                    yield null;
                }
                List<String> labels = getLabels(type);
                if (name.equals("enum_range")) {
                    context.getLabelResults().add(labels);
                    yield new Expression.Constant(SqlType.createArray(type), labels);
                }
                String label = Iterables.getFirst(name.equals("enum_first") ? labels : labels.reversed(), null);
                context.getLabelResults().add(label == null ? List.of() : List.of(label));
                yield new Expression.Constant(type, label);
            }
            default -> null;
        };
    }

    private Expression createLabelArray(SqlType type) {
        return new Expression.Constant(LABELS_TYPE, getLabels(type));
    }

    static Expression convertToText(Expression value) {
        return replaceType(value, value.type().elementType() == null ? SqlType.TEXT : LABELS_TYPE);
    }

    private static Expression createCall(String name, Expression... arguments) {
        return FunctionCatalog.createCall(
                FunctionCatalog.resolveScalar(name, Coercions.getTypes(List.of(arguments))), List.of(arguments));
    }

    /** Throws 0A000 if the statement reads a past table with a label of {@code type} that has been renamed since, and so has no rank. */
    private void requirePastLabels(SqlType type) {
        for (PastTable table : context.getPastTables().listTables()) {
            if (table.definition().columns().stream()
                            .anyMatch(column -> column.type().getEnumId() == type.getEnumId())
                    && context.getPastTables()
                                    .getCatalog(table)
                                    .findRelation(type.getEnumId())
                                    .orElse(null)
                            instanceof TypeDefinition past
                    && !past.withLabels(getLabels(type)).hasLabelsOf(past)) {
                throw WharfException.createUnsupported(
                                "ordering the type %s, which has a renamed label since version %d,"
                                        .formatted(formatName(type), table.version()))
                        .withHint("Cast the values to text.");
            }
        }
    }
}
