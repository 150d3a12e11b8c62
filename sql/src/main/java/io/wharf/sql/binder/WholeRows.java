package io.wharf.sql.binder;

import io.wharf.data.SqlType;
import io.wharf.sql.ast.ExpressionSyntax;
import io.wharf.sql.ast.QualifiedName;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Binds a whole-row reference as JSON, where it is the argument of a function that would convert it to JSON. */
final class WholeRows {
    private static final Set<String> CONVERTING_FUNCTIONS = Set.of(
            "to_json",
            "to_jsonb",
            "row_to_json",
            "json_agg",
            "jsonb_agg",
            "json_object_agg",
            "jsonb_object_agg",
            "json_build_object",
            "jsonb_build_object",
            "json_build_array",
            "jsonb_build_array");

    private final ExpressionBinder binder;
    private final Scope scope;

    WholeRows(ExpressionBinder binder, Scope scope) {
        this.binder = binder;
        this.scope = scope;
    }

    List<Expression> bindArguments(String functionName, List<ExpressionSyntax> arguments) {
        return CONVERTING_FUNCTIONS.contains(functionName)
                ? arguments.stream().map(this::bindArgument).collect(Collectors.toCollection(ArrayList::new))
                : binder.bindAll(arguments);
    }

    /** Returns the function that computes {@code functionName} from the result of {@link #bindArguments}. */
    String selectFunction(String functionName, List<ExpressionSyntax> arguments) {
        String variant = switch (functionName) {
            case "row_to_json" -> "to_json";
            case "json_agg" -> "wharf_json_row_agg";
            default -> null;
        };
        return variant != null
                        && arguments.size() == 1
                        && (arguments.getFirst() instanceof ExpressionSyntax.Row
                                || findRelation(arguments.getFirst()) != null)
                ? variant
                : functionName;
    }

    private Namespace.@Nullable Relation findRelation(ExpressionSyntax syntax) {
        return switch (syntax) {
            case ExpressionSyntax.Star star
            when !star.qualifier().isEmpty() ->
                Optional.of(scope.resolveRelation(star.qualifier()))
                        .filter(relation -> !relation.scalar())
                        .orElse(null);
            case ExpressionSyntax.ColumnReference(QualifiedName name) -> scope.findWholeRow(name);
            default -> null;
        };
    }

    private Expression bindArgument(ExpressionSyntax syntax) {
        if (syntax instanceof ExpressionSyntax.Row row) {
            return createObject(
                    Field.createAll(
                            IntStream.rangeClosed(1, row.fields().size())
                                    .mapToObj(number -> "f" + number)
                                    .toList(),
                            binder.bindAll(row.fields())),
                    false);
        }
        Namespace.Relation relation = findRelation(syntax);
        if (relation == null) {
            return binder.bind(syntax);
        }
        List<Field> rowTypeFields = relation.rowTypeFields();
        List<Field> fields = (rowTypeFields == null ? relation.fields() : rowTypeFields)
                .stream()
                        .map(field -> new Field(
                                field.name(),
                                rowTypeFields == null
                                        ? binder.referenceField(field.value(), syntax.offset())
                                        : binder.copyField(field.value(), syntax.offset())))
                        .toList();
        if (relation.primaryKey().isEmpty()) {
            return createObject(fields, binder.getContext().mayLackRows());
        }
        return new Expression.Case(
                SqlType.JSON,
                List.of(new Expression.When(
                        new Expression.IsNull(relation.primaryKey().getFirst()), Coercions.createNull(SqlType.JSON))),
                createObject(fields, false));
    }

    private Expression createObject(List<Field> fields, boolean mayBeAbsent) {
        List<Expression> arguments = new ArrayList<>(List.of(mayBeAbsent ? Expressions.TRUE : Expressions.FALSE));
        fields.forEach(
                field -> arguments.addAll(List.of(new Expression.Constant(SqlType.TEXT, field.name()), field.value())));
        return new CallBinder(binder).createFunctionCall("wharf_row_to_json", arguments);
    }
}
