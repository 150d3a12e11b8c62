package io.wharf.sql.binder;

import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.CastContext;
import io.wharf.data.CatalogType;
import io.wharf.data.ObjectReferences;
import io.wharf.data.SequenceDefinition;
import io.wharf.data.SqlType;
import io.wharf.data.TypeKind;
import io.wharf.sql.ast.ColumnNames;
import io.wharf.sql.ast.ExpressionSyntax;
import io.wharf.sql.ast.ExpressionSyntax.FunctionCall;
import io.wharf.sql.ast.ExpressionSyntax.ObjectIdentifierCast;
import io.wharf.sql.ast.QualifiedName;
import io.wharf.sql.ast.QuerySyntax;
import io.wharf.sql.function.Procedures;
import io.wharf.sql.function.TypeNameFunctions;
import io.wharf.sql.parser.Parser;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Plans;
import io.wharf.sql.plan.SortKey;
import io.wharf.sql.plan.Symbol;
import io.wharf.sql.system.CatalogVectors;
import io.wharf.sql.system.ObjectIdentifiers;
import io.wharf.sql.system.SystemCatalog;
import io.wharf.sql.system.UserObjectNames;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Binds the functions and casts that read the system catalog. A value of an OID alias type (see {@link CatalogType})
 * becomes a name where text is expected.
 */
final class CatalogCalls {
    private static final Map<String, String> OBJECT_KINDS =
            Map.of("regclass", "relation", "regtype", "type", "regnamespace", "schema", "regrole", "role");
    /** Begins the names of PostgreSQL's own catalogs, schemas and roles, of which Wharf has only some. */
    private static final String SYSTEM_PREFIX = "pg_";

    private static final List<String> EXPANDED_ARRAY_FIELDS = List.of("x", "n");

    private final ExpressionBinder binder;
    private final BindContext context;

    CatalogCalls(ExpressionBinder binder) {
        this.binder = binder;
        this.context = binder.getContext();
    }

    /** Returns the OID alias type, such as regclass, that {@code type} represents in an expression. */
    static Optional<CatalogType> findAliasType(SqlType type) {
        return type.kind() == TypeKind.OID ? CatalogType.findByType(type) : Optional.empty();
    }

    /** Returns the OID alias type that the function {@code name} returns, or a text that names no such type. */
    static String getResultAliasName(String name) {
        return name.equals("pg_typeof") ? "regtype" : name.startsWith("to_") ? name.substring("to_".length()) : "";
    }

    /** Gives {@code oid} the type {@code aliasName}, or returns it unchanged if there is no such OID alias type. */
    Expression applyAliasType(Expression oid, String aliasName) {
        return CatalogType.findByName(aliasName)
                .map(type -> context.getCoercions().coerce(oid, type.getValueType(), CastContext.EXPLICIT))
                .orElse(oid);
    }

    /** Returns the text form of {@code value} if it is an {@code int2vector} or {@code oidvector}, otherwise {@code value}. */
    private Expression formatVector(Expression value) {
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
                .map(value -> findAliasType(value.type())
                        .map(alias -> formatName(value, alias))
                        .orElseGet(() -> formatVector(value)))
                .toList();
    }

    /** Returns whether the conversion of {@code alias} to a name is a subquery. */
    private static boolean needsLookup(CatalogType alias) {
        return SystemCatalog.findMacro(alias.getCatalogName() + "out", 1).isPresent();
    }

    private Expression formatName(Expression value, CatalogType alias) {
        return new CallBinder(binder).createFunctionCall(alias.getCatalogName() + "out", List.of(value));
    }

    /** Returns {@code value} in its representation in a query result. If {@code isSorted}, a conversion that needs a subquery is omitted, because it would not preserve the order. */
    Expression convertToResult(Expression value, boolean isSorted) {
        CatalogType alias = findAliasType(value.type()).orElse(null);
        if (!CatalogVectors.isVector(value.type())) {
            TextForms.checkLowerBound(value.type());
        }
        if (alias == null || (isSorted && needsLookup(alias))) {
            return value;
        }
        Expression pair = new CallBinder(binder)
                .createFunctionCall(
                        "wharf_append_oid", List.of(formatName(value, alias), context.repeatExpression(value)));
        return context.getCoercions().coerce(pair, alias.getResultType(), CastContext.EXPLICIT);
    }

    /** Returns {@code value} in its representation in a query result if it is an array of an OID alias type, otherwise unchanged. */
    Expression convertArrayToResult(Expression value) {
        SqlType elementType = value.type().elementType();
        if (elementType == null || findAliasType(elementType).isEmpty()) {
            return value;
        }
        Projection row = new Projection(context, FromBinder.SINGLE_ROW);
        Expression array = new Expression.Column(row.add(value));
        Symbol element = context.createSymbol(elementType);
        Symbol ordinal = context.createSymbol(SqlType.BIGINT);
        Projection elements = Projection.extendInput(
                context, new Plan.TableFunction("unnest", List.of(array), true, List.of(element, ordinal)));
        Symbol name = elements.add(convertToResult(new Expression.Column(element), false));
        SqlType type = SqlType.createArray(name.type());
        Plan names = Plans.selectOutputs(
                new Plan.Sort(elements.build(), List.of(new SortKey(ordinal, false, false))), List.of(name));
        Expression result = new Expression.Case(
                type,
                List.of(new Expression.When(new Expression.IsNull(array), Coercions.createNull(type))),
                new Expression.ArraySubquery(type, names));
        return new Expression.ScalarSubquery(type, Projection.projectOutputs(context, row.build(), List.of(result)));
    }

    /** Applies {@link #convertArrayToResult} to the outputs of {@code query}, below its ORDER BY, whose order a subquery would not preserve. */
    BoundQuery convertArraysToResults(BoundQuery query) {
        List<Plan.Assignment> assignments = new ArrayList<>();
        List<Expression> outputs = new ArrayList<>(query.outputs());
        for (int index = 0; index < outputs.size(); index++) {
            Expression result = convertArrayToResult(outputs.get(index));
            if (!result.type().equals(outputs.get(index).type())) {
                assignments.add(new Plan.Assignment(context.createSymbol(result.type()), result));
                outputs.set(index, new Expression.Column(assignments.getLast().symbol()));
            }
        }
        return assignments.isEmpty()
                ? query
                : new BoundQuery(appendBelowSort(query.input(), assignments), query.names(), outputs);
    }

    private static Plan appendBelowSort(Plan plan, List<Plan.Assignment> assignments) {
        return switch (plan) {
            case Plan.With with -> new Plan.With(with.tables(), appendBelowSort(with.input(), assignments));
            case Plan.Sort _, Plan.Limit _ -> Plans.mapInputs(plan, input -> appendBelowSort(input, assignments));
            case Plan.Project project
            when project.input().outputs().containsAll(project.outputs()) ->
                appendBelowSort(project.input(), assignments);
            default -> Plans.appendOutputs(plan, assignments);
        };
    }

    /** Returns the OID if {@code output} is a result of {@link #convertToResult} for an OID alias type, otherwise null. */
    @Nullable
    Expression findResultOid(Expression output) {
        if (!CatalogType.isAliasResult(output.type())) {
            return null;
        }
        Expression digits = new CallBinder(binder)
                .createFunctionCall(
                        "split_part",
                        List.of(
                                context.repeatExpression(output),
                                new Expression.Constant(SqlType.TEXT, " "),
                                new Expression.Constant(SqlType.INTEGER, -1L)));
        return context.getCoercions().coerce(digits, SqlType.BIGINT, CastContext.EXPLICIT);
    }

    /** Binds a call that {@link #convertOutputsToNames} has added. */
    Expression bindResultCall(FunctionCall call) {
        if (call.arguments().size() != 1) {
            throw WharfException.createUnsupported("function " + call.name());
        }
        return convertToResult(binder.bind(call.arguments().getFirst()), false);
    }

    /** Returns the expression for the name of the object if {@code syntax} identifies one, otherwise {@code syntax}. */
    private static ExpressionSyntax convertToName(ExpressionSyntax syntax) {
        return CatalogType.findByName(getAliasName(syntax))
                        .filter(CatalogCalls::needsLookup)
                        .isPresent()
                ? FunctionCall.of(ColumnNames.ALIAS_RESULT_FUNCTION, syntax.offset(), List.of(syntax))
                : syntax;
    }

    private static String getAliasName(ExpressionSyntax syntax) {
        return switch (syntax) {
            case ObjectIdentifierCast cast -> cast.typeName();
            case FunctionCall call -> getResultAliasName(call.name().getLastPart());
            case ExpressionSyntax.Conditional conditional ->
                getAliasName(conditional.whens().getFirst().result());
            case ExpressionSyntax.Subquery subquery
            when subquery.kind() == ExpressionSyntax.SubqueryKind.SCALAR
                    && subquery.query().body() instanceof QuerySyntax.Select select
                    && select.items().size() == 1 ->
                getAliasName(select.items().getFirst().expression());
            default -> "";
        };
    }

    /** Returns {@code query} with the object identifiers in its select list converted before its ORDER BY. */
    static QuerySyntax convertOutputsToNames(QuerySyntax query) {
        if (!(query.body() instanceof QuerySyntax.Select select)
                || select.distinctOn() != null
                || query.orderBy().isEmpty()) {
            return query;
        }
        List<QuerySyntax.SelectItem> items = select.items().stream()
                .map(item -> new QuerySyntax.SelectItem(convertToName(item.expression()), item.alias()))
                .toList();
        return new QuerySyntax(query.with(), select.withItems(items), query.orderBy(), query.limit(), query.skip());
    }

    Expression bindCast(ObjectIdentifierCast cast) {
        if (cast.typeName().endsWith("[]")) {
            SqlType elementType = CatalogType.findByName(cast.typeName().replace("[]", ""))
                    .orElseThrow()
                    .getValueType();
            return binder.bind(
                    new ExpressionSyntax.TypeCast(cast.operand(), SqlType.createArray(elementType), cast.offset()));
        }
        Expression operand = binder.bind(cast.operand());
        if (cast.operand() instanceof ExpressionSyntax.UntypedLiteral literal
                && literal.value() != null
                && !isOidText(literal.value())
                && !context.isInStoredText()) {
            requireObject(cast.typeName(), literal.value());
            recordObjectLiteral(cast.typeName(), literal.value(), literal.offset());
        }
        return applyAliasType(convertToOid(operand, cast.typeName()), cast.typeName());
    }

    /** Makes the literal {@code text} at {@code offset} of a new definition independent of the reader's search path. */
    private void recordObjectLiteral(String typeName, String text, int offset) {
        ZonedLiterals literals =
                context.getZonedLiterals().isRecording() ? context.getZonedLiterals() : context.findBodyNames();
        if (literals == null) {
            return;
        }
        if (typeName.equals("regtype")) {
            new UserObjectNames(context.getEnvironment().catalog(), context.getSearchPath())
                    .findElementType(text)
                    .ifPresent(type -> {
                        context.getRelations().recordSchemaUsage(type);
                        literals.recordValue(
                                offset,
                                ObjectReferences.formatTypeLiteral(
                                        type.id(), Parser.parseTypeName(text).elementType() != null));
                    });
        } else if (typeName.equals("regclass")
                && !context.isInFunction()
                && FunctionCalls.DEFINITION_CLAUSE_NAMES.contains(
                        binder.getClause().name())) {
            // These texts have no list of dependencies. SequenceReferences replaces the names of sequences.
            context.getRelations()
                    .findRelation(Parser.parseName(text))
                    .or(() -> context.getRelations().findCreatedTable(Parser.parseName(text)))
                    .filter(relation -> !(relation instanceof SequenceDefinition)
                            && !SystemCatalog.isSystemSchema(relation.schemaName())
                            && !SystemCatalog.isTemporarySchema(relation.schemaName()))
                    .ifPresent(relation -> literals.recordValue(offset, TableLiterals.formatLiteral(relation)));
        }
    }

    private static boolean isOidText(String text) {
        return text.matches("\\d+|-");
    }

    /** A literal is an error even if no row evaluates it, unless it may name a system object that exists in PostgreSQL. */
    private void requireObject(String typeName, String text) {
        if (typeName.equals("regtype") || typeName.equals("regproc")) {
            return;
        }
        QualifiedName name = Parser.parseName(text);
        String objectName = name.getLastPart();
        if (objectName.startsWith(SYSTEM_PREFIX)) {
            return;
        }
        if (typeName.equals("regclass")) {
            if (findClassOid(name).isEmpty()) {

                throw new WharfException(SqlState.UNDEFINED_TABLE, "relation \"" + name + "\" does not exist");
            }
        } else if (name.getQualifier() != null) {
            throw new WharfException(SqlState.INVALID_NAME, "invalid name syntax");
        } else if (typeName.equals("regrole")) {
            context.getRoleNames().add(objectName);
        } else {
            requireSchema(objectName);
        }
    }

    private void requireSchema(String name) {
        if (!SystemCatalog.isSystemSchema(name)
                && !context.getEnvironment().catalog().getSchemaNames().contains(name)) {
            throw new WharfException(SqlState.INVALID_SCHEMA_NAME, "schema \"" + name + "\" does not exist");
        }
    }

    /** Returns the OID of the table, view, index or sequence {@code name}. */
    private Optional<Long> findClassOid(QualifiedName name) {
        ObjectIdentifiers oids = new ObjectIdentifiers(context.getEnvironment().catalog());
        String schemaName = context.getRelations().findSchemaName(name);
        List<String> schemaNames = schemaName == null ? context.getSearchPath() : List.of(schemaName);
        return context.getRelations()
                .findRelation(name)
                .or(() -> context.getRelations().findCreatedTable(name))
                .filter(relation -> !(relation instanceof SequenceDefinition))
                .or(() -> context.getRelations()
                        .findRelationOrSequence(name)
                        .filter(SequenceDefinition.class::isInstance))
                .map(oids::getRelationOid)
                .or(() -> schemaNames.stream()
                        .flatMap(schema -> oids.findIndex(schema, name.getLastPart()).stream())
                        .findFirst());
    }

    private Expression convertToOid(Expression operand, String typeName) {
        Coercions coercions = context.getCoercions();
        String literal = operand instanceof Expression.Constant constant && constant.value() instanceof String text
                ? text
                : null;
        boolean isName = literal != null
                ? !isOidText(literal)
                : Coercions.isUnknown(operand) || Comparisons.isDirectlyComparable(operand.type(), SqlType.TEXT);
        if ("-".equals(literal)) {
            return new Expression.Constant(SqlType.OID, 0L);
        } else if (!isName) {
            return coercions.coerce(operand, SqlType.OID, CastContext.EXPLICIT);
        } else if (literal != null && typeName.equals("regtype")) {
            return new Expression.Constant(
                    SqlType.OID,
                    new UserObjectNames(context.getEnvironment().catalog(), context.getSearchPath())
                            .findTypeOid(literal)
                            .orElseGet(() -> TypeNameFunctions.parseTypeOid(literal)));
        } else if (literal != null && typeName.equals("regproc")) {
            return new Expression.Constant(SqlType.OID, Procedures.parseName(literal));
        }
        Optional<Long> classOid = literal != null && typeName.equals("regclass")
                ? findClassOid(Parser.parseName(literal))
                : Optional.empty();
        if (literal != null && classOid.isPresent()) {
            context.getRelations().recordLiteral(Parser.parseName(literal));
            return new Expression.Constant(SqlType.OID, classOid.get());
        }
        Expression name = coercions.coerce(operand, SqlType.TEXT, CastContext.EXPLICIT);
        CallBinder calls = new CallBinder(binder);
        if (typeName.equals("regproc")) {
            return calls.createFunctionCall("wharf_get_function", List.of(name));
        }
        Expression objectKind = new Expression.Constant(SqlType.TEXT, OBJECT_KINDS.get(typeName));
        return evaluateSubqueriesOnce(
                List.of(name),
                names -> new Expression.Coalesce(
                        SqlType.OID,
                        List.of(
                                calls.createFunctionCall("to_" + typeName, names),
                                calls.createFunctionCall(
                                        "wharf_reject_name",
                                        List.of(objectKind, context.repeatExpression(names.getFirst()))))));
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

    BoundQuery expandTableMacro(SystemCatalog.Macro macro, List<Expression> arguments) {
        Scope scope = createMacroScope(coerceArguments(macro, arguments));
        return context.bindStoredText(() -> QueryBinder.bindQuery(context, macro.body(), scope));
    }

    private List<Expression> coerceArguments(SystemCatalog.Macro macro, List<Expression> arguments) {
        List<Expression> coerced = new ArrayList<>();
        for (SqlType type : macro.parameterTypes()) {
            Expression argument = arguments.get(coerced.size());
            coerced.add(
                    type.equals(SqlType.OID)
                            ? convertToOid(argument, "regclass")
                            : context.getCoercions().coerce(argument, type, CastContext.ASSIGNMENT));
        }
        return coerced;
    }

    Expression expandMacro(SystemCatalog.Macro macro, List<Expression> arguments) {
        List<Expression> coerced = coerceArguments(macro, arguments);
        QuerySyntax.Select select = (QuerySyntax.Select) macro.body().body();
        return select.from().isEmpty()
                ? bindMacroBody(select.items().getFirst().expression(), coerced)
                : evaluateSubqueriesOnce(
                        coerced,
                        values -> bindMacroBody(
                                new ExpressionSyntax.Subquery(ExpressionSyntax.SubqueryKind.SCALAR, macro.body(), 0),
                                values));
    }

    /** Binds a lookup. Inside its condition, a subquery in {@code arguments} would be evaluated for each row of the catalog. */
    private Expression evaluateSubqueriesOnce(
            List<Expression> arguments, Function<List<Expression>, Expression> bindLookup) {
        if (arguments.stream()
                .noneMatch(argument -> Expressions.anyMatch(argument, node -> Expressions.getSubquery(node) != null))) {
            return bindLookup.apply(arguments);
        }
        Projection row = new Projection(context, new Plan.Values(List.of(), List.of(List.of())));
        Expression lookup = bindLookup.apply(Field.referenceSymbols(row.addAll(arguments)));
        return new Expression.ScalarSubquery(
                lookup.type(), Projection.projectOutputs(context, row.build(), List.of(lookup)));
    }

    private Expression bindMacroBody(ExpressionSyntax body, List<Expression> coerced) {
        Scope scope = createMacroScope(coerced);
        return context.bindStoredText(() -> new ExpressionBinder(context, scope, binder.getClause()).bind(body));
    }

    private static Scope createMacroScope(List<Expression> coerced) {
        return Scope.EMPTY.createChild(new Namespace(
                List.of(),
                Field.createAll(
                        IntStream.rangeClosed(1, coerced.size())
                                .mapToObj(number -> "$" + number)
                                .toList(),
                        coerced)));
    }
}
