package io.wharf.sql.binder;

import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.SqlType;
import io.wharf.sql.ast.ExpressionSyntax;
import io.wharf.sql.ast.QualifiedName;
import io.wharf.sql.plan.ComparisonOperator;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Binds a whole-row reference in a comparison, or as the argument of a function that converts it to JSON. */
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

    boolean isWholeRow(ExpressionSyntax syntax) {
        return findRelation(syntax) != null;
    }

    /** Binds the fields of a row constructor or a whole-row reference, or a scalar as a single field. */
    List<Expression> bindFields(ExpressionSyntax syntax) {
        if (syntax instanceof ExpressionSyntax.Row row) {
            return row.fields().stream()
                    .flatMap(field -> field instanceof ExpressionSyntax.Star
                            ? bindFields(field).stream()
                            : Stream.of(binder.bind(field)))
                    .toList();
        }
        Namespace.Relation relation = findRelation(syntax);
        return relation == null
                ? List.of(binder.bind(syntax))
                : referenceFields(relation, syntax).stream().map(Field::value).toList();
    }

    /** Compares two records, at least one of which is a whole row. Their NULL fields are equal, and only an absent row is NULL. */
    Expression compareRecords(String symbol, ExpressionSyntax left, ExpressionSyntax right) {
        boolean testsEquality = symbol.equals("=") || symbol.equals(ExpressionSyntax.IS_NOT_DISTINCT_FROM);
        if (!testsEquality && !symbol.equals("<>") && !symbol.equals(ExpressionSyntax.IS_DISTINCT_FROM)) {
            throw WharfException.createUnsupported("ordering whole-row references");
        }
        if (isNullLiteral(left) || isNullLiteral(right)) {
            if (!symbol.startsWith("IS")) {
                return Coercions.createNull(SqlType.BOOLEAN);
            }
        }
        List<Expression> absences = List.of(testAbsence(left), testAbsence(right));
        Expression areEqual =
                new Expression.Comparison(ComparisonOperator.EQUAL, absences.getFirst(), absences.getLast());
        if (!isNullLiteral(left) && !isNullLiteral(right)) {
            areEqual = Expressions.combineConjuncts(List.of(
                    areEqual,
                    new Comparisons(binder.getContext())
                            .compareRows(ExpressionSyntax.IS_NOT_DISTINCT_FROM, bindRecord(left), bindRecord(right))));
        }
        Expression result = testsEquality ? areEqual : new Expression.Not(areEqual);
        return symbol.startsWith("IS")
                ? result
                : new Expression.Case(
                        SqlType.BOOLEAN,
                        List.of(new Expression.When(
                                new Expression.Or(absences), Coercions.createNull(SqlType.BOOLEAN))),
                        result);
    }

    private List<Expression> bindRecord(ExpressionSyntax syntax) {
        List<Expression> fields = bindFields(syntax);
        if (syntax instanceof ExpressionSyntax.Row || isWholeRow(syntax)) {
            return fields;
        } else if (Coercions.isUnknown(fields.getFirst()) || syntax instanceof ExpressionSyntax.Subquery) {
            throw WharfException.createUnsupported("comparing a whole-row reference with a literal or a subquery");
        }
        throw new WharfException(
                SqlState.UNDEFINED_FUNCTION,
                "operator does not exist between a record and "
                        + fields.getFirst().type());
    }

    private static boolean isNullLiteral(ExpressionSyntax syntax) {
        return syntax instanceof ExpressionSyntax.UntypedLiteral literal && literal.value() == null;
    }

    /** Without a primary key, a row of only NULLs is error 0A000 if it may be an absent one. */
    private Expression testAbsence(ExpressionSyntax syntax) {
        Namespace.Relation relation = findRelation(syntax);
        if (relation == null || !binder.getContext().mayLackRows()) {
            return isNullLiteral(syntax) ? Expressions.TRUE : Expressions.FALSE;
        } else if (!relation.primaryKey().isEmpty()) {
            return new Expression.IsNull(relation.primaryKey().getFirst());
        }
        Expression hasOnlyNulls = Expressions.combineConjuncts(bindFields(syntax).stream()
                .<Expression>map(Expression.IsNull::new)
                .toList());
        return new Expression.Case(
                SqlType.BOOLEAN,
                List.of(new Expression.When(hasOnlyNulls, new Expression.IsNull(bindArgument(syntax)))),
                Expressions.FALSE);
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
        List<Field> fields = referenceFields(relation, syntax);
        if (relation.primaryKey().isEmpty()) {
            return createObject(fields, binder.getContext().mayLackRows());
        }
        return new Expression.Case(
                SqlType.JSON,
                List.of(new Expression.When(
                        new Expression.IsNull(relation.primaryKey().getFirst()), Coercions.createNull(SqlType.JSON))),
                createObject(fields, false));
    }

    private List<Field> referenceFields(Namespace.Relation relation, ExpressionSyntax syntax) {
        int offset = syntax.offset();
        List<String> qualifier =
                syntax instanceof ExpressionSyntax.Star star ? star.qualifier() : List.of(relation.name());
        binder.getContext().getRelations().recordQualifier(qualifier, null, offset, scope);
        List<Field> rowTypeFields = relation.rowTypeFields();
        binder.getContext().getRelations().recordWholeRow(relation.name());
        return (rowTypeFields == null ? relation.fields() : rowTypeFields)
                .stream()
                        .map(field -> new Field(
                                field.name(),
                                rowTypeFields == null
                                        ? binder.referenceField(field.value(), offset)
                                        : binder.copyField(field.value(), offset)))
                        .toList();
    }

    private Expression createObject(List<Field> fields, boolean mayBeAbsent) {
        List<Expression> arguments = new ArrayList<>(List.of(mayBeAbsent ? Expressions.TRUE : Expressions.FALSE));
        fields.forEach(
                field -> arguments.addAll(List.of(new Expression.Constant(SqlType.TEXT, field.name()), field.value())));
        return new CallBinder(binder).createFunctionCall("wharf_row_to_json", arguments);
    }
}
