package io.wharf.sql.binder;

import com.google.common.collect.ImmutableBiMap;
import io.wharf.common.WharfException;
import io.wharf.data.CastContext;
import io.wharf.data.RelationDefinition;
import io.wharf.data.SqlType;
import io.wharf.data.TypeKind;
import io.wharf.sql.ast.ExpressionSyntax;
import io.wharf.sql.ast.ExpressionSyntax.FunctionCall;
import io.wharf.sql.ast.ExpressionSyntax.ObjectIdentifierCast;
import io.wharf.sql.ast.QuerySyntax;
import io.wharf.sql.parser.Parser;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.system.CatalogVectors;
import io.wharf.sql.system.ObjectIdentifiers;
import io.wharf.sql.system.SystemCatalog;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Binds the functions and casts that read the system catalog. A {@code regclass} or similar value is an oid whose type
 * modifier is the OID of that alias type; it becomes a name where text is expected.
 */
final class CatalogCalls {
    private static final Map<String, String> OBJECT_KINDS =
            Map.of("regclass", "relation", "regtype", "type", "regnamespace", "schema", "regrole", "role");
    private static final ImmutableBiMap<String, SqlType> ALIAS_TYPES = ImmutableBiMap.of(
            "regclass",
            SqlType.of(TypeKind.OID, 2205),
            "regtype",
            SqlType.of(TypeKind.OID, 2206),
            "regnamespace",
            SqlType.of(TypeKind.OID, 4089),
            "regrole",
            SqlType.of(TypeKind.OID, 4096));
    private static final List<String> EXPANDED_ARRAY_FIELDS = List.of("x", "n");

    private final ExpressionBinder binder;
    private final BindContext context;

    CatalogCalls(ExpressionBinder binder) {
        this.binder = binder;
        this.context = binder.getContext();
    }

    /** Returns the name of {@code type} if it is an OID alias type such as regclass, otherwise null. */
    static @Nullable String findAliasName(SqlType type) {
        return ALIAS_TYPES.inverse().get(type);
    }

    /** Returns the OID alias type that the function {@code name} returns, or a text that names no such type. */
    static String getResultAliasName(String name) {
        return name.equals("pg_typeof") ? "regtype" : name.startsWith("to_") ? name.substring("to_".length()) : "";
    }

    /** Gives {@code oid} the type {@code aliasName}, or returns it unchanged if there is no such OID alias type. */
    Expression applyAliasType(Expression oid, String aliasName) {
        SqlType type = ALIAS_TYPES.get(aliasName);
        return type == null ? oid : context.getCoercions().coerce(oid, type, CastContext.EXPLICIT);
    }

    /** Returns the text form of {@code value} if it is an {@code int2vector} or {@code oidvector}, otherwise {@code value}. */
    Expression formatVector(Expression value) {
        if (!CatalogVectors.isVector(value.type())) {
            TextForms.checkLowerBound(value.type());
        }
        return CatalogVectors.isVector(value.type())
                ? new CallBinder(binder)
                        .createFunctionCall(
                                "array_to_string", List.of(value, new Expression.Constant(SqlType.TEXT, " ")))
                : value;
    }

    /** Returns {@code values} with each value of an OID alias type replaced by the name of its object, and each vector by its text. */
    List<Expression> convertToNames(List<Expression> values) {
        return values.stream()
                .map(value -> {
                    String aliasName = findAliasName(value.type());
                    return aliasName == null
                            ? formatVector(value)
                            : new CallBinder(binder).createFunctionCall(aliasName + "out", List.of(value));
                })
                .toList();
    }

    /** Returns the expression for the name of the object if {@code syntax} identifies one, otherwise {@code syntax}. */
    private static ExpressionSyntax convertToName(ExpressionSyntax syntax) {
        String typeName = switch (syntax) {
            case ObjectIdentifierCast cast -> cast.typeName();
            case FunctionCall call -> getResultAliasName(call.name().getLastPart());
            default -> "";
        };
        if (!OBJECT_KINDS.containsKey(typeName)) {
            return syntax;
        }
        ExpressionSyntax name = FunctionCall.of(typeName + "out", syntax.offset(), List.of(syntax));
        return typeName.equals("regtype")
                ? new ExpressionSyntax.TypeCast(name, SqlType.REGTYPE_NAME, syntax.offset())
                : name;
    }

    /** Returns {@code query} with the object identifiers in its select list shown as names. */
    static QuerySyntax convertOutputsToNames(QuerySyntax query) {
        if (!(query.body() instanceof QuerySyntax.Select select) || select.distinctOn() != null) {
            return query;
        }
        List<QuerySyntax.SelectItem> items = select.items().stream()
                .map(item -> new QuerySyntax.SelectItem(convertToName(item.expression()), item.alias()))
                .toList();
        return new QuerySyntax(
                query.with(),
                new QuerySyntax.Select(
                        null,
                        items,
                        select.from(),
                        select.where(),
                        select.groupingSets(),
                        select.distinctGroupingSets(),
                        select.having(),
                        select.windows()),
                query.orderBy(),
                query.limit(),
                query.skip());
    }

    Expression bindCast(ObjectIdentifierCast cast) {
        if (cast.typeName().endsWith("[]")) {
            SqlType elementType = ALIAS_TYPES.get(cast.typeName().replace("[]", ""));
            if (elementType == null) {
                throw WharfException.createUnsupported("type " + cast.typeName());
            }
            return binder.bind(
                    new ExpressionSyntax.TypeCast(cast.operand(), SqlType.createArray(elementType), cast.offset()));
        }
        Expression operand = binder.bind(cast.operand());
        if (cast.typeName().equals("regproc")) {
            // The catalogs refer to functions by name.
            return operand instanceof Expression.Constant constant && constant.value() instanceof String name
                    ? new Expression.Constant(
                            SqlType.TEXT, Parser.parseName(name).getLastPart())
                    : context.getCoercions().coerce(operand, SqlType.TEXT, CastContext.EXPLICIT);
        }
        return applyAliasType(convertToOid(operand, cast.typeName()), cast.typeName());
    }

    private Expression convertToOid(Expression operand, String typeName) {
        Coercions coercions = context.getCoercions();
        String literal = operand instanceof Expression.Constant constant && constant.value() instanceof String text
                ? text
                : null;
        boolean isName = literal != null
                ? !literal.matches("\\d+")
                : Coercions.isUnknown(operand) || Comparisons.isDirectlyComparable(operand.type(), SqlType.TEXT);
        if (!isName) {
            return coercions.coerce(operand, SqlType.OID, CastContext.EXPLICIT);
        } else if (literal != null && typeName.equals("regtype")) {
            return new Expression.Constant(
                    SqlType.OID, (long) Parser.parseType(literal).getOid());
        }
        Optional<RelationDefinition> relation = literal != null && typeName.equals("regclass")
                ? context.getRelations().findRelation(Parser.parseName(literal))
                : Optional.empty();
        if (relation.isPresent()) {
            return new Expression.Constant(
                    SqlType.OID,
                    new ObjectIdentifiers(context.getEnvironment().catalog()).getRelationOid(relation.get()));
        }
        Expression name = coercions.coerce(operand, SqlType.TEXT, CastContext.EXPLICIT);
        CallBinder calls = new CallBinder(binder);
        Expression objectKind = new Expression.Constant(SqlType.TEXT, OBJECT_KINDS.get(typeName));
        return new Expression.Coalesce(
                SqlType.OID,
                List.of(
                        calls.createFunctionCall("to_" + typeName, List.of(name)),
                        calls.createFunctionCall(
                                "wharf_reject_name", List.of(objectKind, context.repeatExpression(name)))));
    }

    /** Binds a field of the result of {@code information_schema._pg_expandarray}, the only composite value. */
    Expression bindFieldSelection(ExpressionSyntax.FieldSelection selection) {
        Expression pair = binder.bind(selection.operand());
        if (!pair.type().equals(SqlType.createArray(SqlType.INTEGER))
                || !EXPANDED_ARRAY_FIELDS.contains(selection.fieldName())) {
            throw WharfException.createUnsupported("selecting a field of a composite value");
        }
        return new CallBinder(binder)
                .createFunctionCall(
                        "array_subscript",
                        List.of(
                                pair,
                                new Expression.Constant(
                                        SqlType.INTEGER, EXPANDED_ARRAY_FIELDS.indexOf(selection.fieldName()) + 1L)));
    }

    Expression expandMacro(SystemCatalog.Macro macro, List<Expression> arguments) {
        List<Expression> coerced = new ArrayList<>();
        for (SqlType type : macro.parameterTypes()) {
            Expression argument = arguments.get(coerced.size());
            coerced.add(
                    type.equals(SqlType.OID)
                            ? convertToOid(argument, "regclass")
                            : context.getCoercions().coerce(argument, type, CastContext.ASSIGNMENT));
        }
        Scope scope = Scope.EMPTY.createChild(new Namespace(
                List.of(),
                Field.createAll(
                        IntStream.rangeClosed(1, coerced.size())
                                .mapToObj(number -> "$" + number)
                                .toList(),
                        coerced)));
        QuerySyntax.Select select = (QuerySyntax.Select) macro.body().body();
        ExpressionSyntax body = select.from().isEmpty()
                ? select.items().getFirst().expression()
                : new ExpressionSyntax.Subquery(ExpressionSyntax.SubqueryKind.SCALAR, macro.body(), 0);
        return context.bindStoredText(() -> new ExpressionBinder(context, scope, binder.getClause()).bind(body));
    }
}
