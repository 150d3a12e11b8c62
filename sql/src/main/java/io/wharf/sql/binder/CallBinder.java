package io.wharf.sql.binder;

import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.CastContext;
import io.wharf.data.SqlType;
import io.wharf.data.TypeKind;
import io.wharf.data.UserObject;
import io.wharf.sql.ast.ColumnNames;
import io.wharf.sql.ast.ExpressionSyntax;
import io.wharf.sql.ast.ExpressionSyntax.CallModifiers;
import io.wharf.sql.ast.ExpressionSyntax.FunctionCall;
import io.wharf.sql.ast.QualifiedName;
import io.wharf.sql.ast.WindowSyntax;
import io.wharf.sql.function.AggregateFunction;
import io.wharf.sql.function.AsciiFunctions;
import io.wharf.sql.function.FunctionCatalog;
import io.wharf.sql.function.ScalarFunction;
import io.wharf.sql.function.SequenceFunctions;
import io.wharf.sql.function.SketchAggregates;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.Fallibility;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Plans;
import io.wharf.sql.plan.Symbol;
import io.wharf.sql.system.CatalogVectors;
import io.wharf.sql.system.SystemCatalog;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Binds calls of operators and of scalar, aggregate, window and set-returning functions. */
final class CallBinder {
    private static final List<String> MAKE_INTERVAL_PARAMETERS =
            List.of("years", "months", "weeks", "days", "hours", "mins", "secs");
    private static final Map<String, SqlType> CAST_FUNCTIONS = Map.of(
            "date",
            SqlType.DATE,
            "text",
            SqlType.TEXT,
            "bool",
            SqlType.BOOLEAN,
            "int2",
            SqlType.SMALLINT,
            "int4",
            SqlType.INTEGER,
            "int8",
            SqlType.BIGINT,
            "float4",
            SqlType.REAL,
            "float8",
            SqlType.DOUBLE,
            "timestamptz",
            SqlType.TIMESTAMPTZ,
            "uuid",
            SqlType.UUID);

    private static final Set<String> TEXT_FUNCTIONS =
            Set.of("format", "concat", "concat_ws", "quote_literal", "quote_nullable");

    /** Earlier releases accepted json in these, which a stored definition still compares as text. */
    private static final Set<String> ORDERING_FUNCTIONS = Set.of("greatest", "least", "array_sort");

    private final ExpressionBinder binder;
    private final BindContext context;
    private final Clause clause;
    private final Coercions coercions;

    CallBinder(ExpressionBinder binder) {
        this.binder = binder;
        this.context = binder.getContext();
        this.clause = binder.getClause();
        this.coercions = context.getCoercions();
    }

    /** Returns the name of a built-in function, without its schema. */
    static String resolveName(FunctionCall call) {
        String schemaName = call.name().getQualifier();
        if (schemaName != null && !SystemCatalog.isSystemSchema(schemaName)) {
            throw new WharfException(SqlState.UNDEFINED_FUNCTION, "function " + call.name() + " does not exist");
        }
        return call.name().getLastPart();
    }

    Expression bindCall(FunctionCall call) {
        FunctionCalls functions = new FunctionCalls(binder);
        FunctionCalls.Match match = functions.findMatch(call);
        if (match != null) {
            context.getDomains()
                    .recordDomain(call, match.function().results().getFirst().domainId());
            return functions.expandScalar(match);
        }
        Expression value = bindBuiltInCall(call);
        context.getDomains().recordBuiltInCall(call);
        return value;
    }

    private Expression bindBuiltInCall(FunctionCall call) {
        String name = resolveName(call);
        if ((name.chars().noneMatch(Character::isLetter) && !context.isInStoredText())
                || name.startsWith(SketchAggregates.INTERNAL_PREFIX)) {
            // Operators are in the same registry, under their symbols.
            throw new WharfException(SqlState.UNDEFINED_FUNCTION, "function " + name + " does not exist");
        }
        CallModifiers modifiers = Objects.requireNonNullElse(call.modifiers(), CallModifiers.NONE);
        if (SketchAggregates.isApproximate(name)) {
            return bindApproximateCall(name, call, modifiers);
        } else if (modifiers.window() != null) {
            return rebindJsonbExtreme(name, call, bindWindowCall(name, call, modifiers, modifiers.window()));
        } else if (FunctionCatalog.isWindowFunction(name)) {
            throw modifiers.withinGroup()
                    ? WharfException.createUnsupported("the hypothetical-set aggregate " + name)
                    : new WharfException(
                            SqlState.WRONG_OBJECT_TYPE, "window function " + name + " requires an OVER clause");
        } else if (FunctionCatalog.isAggregate(name)) {
            return rebindJsonbExtreme(name, call, bindAggregateCall(name, call, modifiers));
        }
        Expression result = bindPlainCall(name, call);
        if (call.modifiers() != null) {
            throw new WharfException(
                    SqlState.WRONG_OBJECT_TYPE,
                    "aggregate syntax specified, but " + name + " is not an aggregate function");
        }
        return result;
    }

    /**
     * Returns {@code bound}, unless {@code call} is the minimum or maximum of jsonb arrays, which the executors would compare as text.
     * Only a stored definition of an earlier release has such a call.
     */
    private Expression rebindJsonbExtreme(String name, FunctionCall call, Expression bound) {
        if (!isExtreme(name) || !SqlType.JSONB.equals(bound.type().elementType())) {
            return bound;
        }
        Expression texts = bindCall(new FunctionCall(
                new QualifiedName(List.of("array_agg"), call.offset()),
                List.of(new ExpressionSyntax.TypeCast(call.arguments().getFirst(), SqlType.TEXT, call.offset())),
                call.modifiers()));
        return createFunctionCall("wharf_jsonb_array_" + name, List.of(texts));
    }

    /** See {@link SketchAggregates}. Calls that differ only in their later arguments share a sketch. */
    private Expression bindApproximateCall(String name, FunctionCall call, CallModifiers modifiers) {
        int argumentCount = call.arguments().size();
        if (argumentCount != SketchAggregates.getArgumentCount(name)) {
            throw new WharfException(
                    SqlState.UNDEFINED_FUNCTION,
                    "function %s with %d arguments does not exist".formatted(name, argumentCount));
        }
        String internalName = SketchAggregates.getInternalName(name);
        FunctionCall sketchCall = new FunctionCall(call.name(), call.arguments().subList(0, 1), call.modifiers());
        List<Expression> arguments = new ArrayList<>();
        arguments.add(
                modifiers.window() == null
                        ? bindAggregateCall(internalName, sketchCall, modifiers)
                        : bindWindowCall(internalName, sketchCall, modifiers, modifiers.window()));
        arguments.addAll(binder.bindAll(call.arguments().subList(1, argumentCount)));
        return createFunctionCall(internalName, arguments);
    }

    private Expression bindPlainCall(String name, FunctionCall call) {
        if (FunctionCatalog.isTableFunction(name)) {
            if (clause.setCalls() == null) {
                throw new WharfException(
                        SqlState.FEATURE_NOT_SUPPORTED, "set-returning functions are not allowed in " + clause.name());
            }
            return clause.setCalls().addCall(name, binder.bindAll(call.arguments()));
        }
        if (SequenceFunctions.NAMES.contains(name)
                && context.getZonedLiterals().isRecording()
                && !clause.name().equals("DEFAULT expressions")) {
            throw WharfException.createUnsupported(name + " in a view, check or index");
        }
        if (call.arguments().size() == 1 && CAST_FUNCTIONS.containsKey(name)) {
            return binder.bind(new ExpressionSyntax.TypeCast(
                    call.arguments().getFirst(), CAST_FUNCTIONS.get(name), call.offset()));
        }
        return switch (name) {
            case "coalesce" -> new ConditionalBinder(binder).bindCoalesce(call.arguments());
            case "nullif" -> new ConditionalBinder(binder).createNullIf(binder.bindAll(call.arguments()));
            case "make_interval" -> createFunctionCall(name, bindIntervalArguments(call.arguments()));
            case "pg_typeof" -> bindTypeOf(call.arguments());
            case ColumnNames.ALIAS_RESULT_FUNCTION -> new CatalogCalls(binder).bindResultCall(call);
            case "merge_action" ->
                Optional.ofNullable(binder.findMergeAction())
                        .orElseThrow(() -> new WharfException(
                                SqlState.SYNTAX_ERROR,
                                "MERGE_ACTION() can only be used in the RETURNING list of a MERGE command"));
            default -> {
                List<Expression> arguments = coerceSubscripts(
                        name, binder.getWholeRows().bindArguments(name, call.arguments()), call.offset());
                if (SequenceFunctions.NAMES.contains(name)) {
                    arguments = new SequenceBinder(context).applyBodySearchPath(arguments, this);
                }
                CatalogCalls catalogCalls = new CatalogCalls(binder);
                Expression result = createFunctionCall(
                        CatalogVectors.selectFunction(
                                binder.getWholeRows().selectFunction(name, call.arguments()), arguments),
                        TEXT_FUNCTIONS.contains(name) ? catalogCalls.convertToNames(arguments) : arguments);
                yield catalogCalls.applyAliasType(result, CatalogCalls.getResultAliasName(name));
            }
        };
    }

    /** An array subscript, unlike a function argument, may have any type with an assignment cast to integer. */
    private List<Expression> coerceSubscripts(String name, List<Expression> arguments, int offset) {
        if (!(name.equals("array_subscript") || name.equals("array_slice"))
                || arguments.isEmpty()
                || arguments.getFirst().type().elementType() == null) {
            return arguments;
        }
        Coercions coercions = context.getCoercions();
        return Stream.concat(
                        arguments.stream().limit(1),
                        arguments.stream()
                                .skip(1)
                                .map(subscript -> coercions.coerceOperand(
                                        subscript, SqlType.INTEGER, "an array subscript", offset)))
                .toList();
    }

    /** The result depends on the type before coercion, which may be unknown, a domain or an OID alias type. */
    private Expression bindTypeOf(List<ExpressionSyntax> syntaxes) {
        List<Expression> arguments = binder.bindAll(syntaxes);
        Expression oid = createFunctionCall("pg_typeof", arguments);
        SqlType type = arguments.getFirst().type();
        long domainId = context.getDomains().getDomainId(syntaxes.getFirst());
        context.getOtherDatabases().checkTypeOid(type, domainId);
        if (domainId != 0) {
            oid = new Expression.Constant(SqlType.OID, (long) UserObject.computeOid(domainId));
        } else if (type.kind() == TypeKind.UNKNOWN || type.getClientOid() != type.getOid()) {
            oid = new Expression.Constant(SqlType.OID, (long) type.getClientOid());
        }
        return new CatalogCalls(binder).applyAliasType(oid, "regtype");
    }

    private List<Expression> bindIntervalArguments(List<ExpressionSyntax> syntaxes) {
        List<Expression> arguments = new ArrayList<>(Collections.nCopies(
                Math.max(MAKE_INTERVAL_PARAMETERS.size(), syntaxes.size()),
                new Expression.Constant(SqlType.INTEGER, 0L)));
        for (int index = 0; index < syntaxes.size(); index++) {
            if (syntaxes.get(index) instanceof ExpressionSyntax.NamedArgument named
                    && MAKE_INTERVAL_PARAMETERS.contains(named.name())) {
                arguments.set(MAKE_INTERVAL_PARAMETERS.indexOf(named.name()), binder.bind(named.value()));
            } else {
                arguments.set(index, binder.bind(syntaxes.get(index)));
            }
        }
        return arguments;
    }

    Expression createFunctionCall(String name, List<Expression> arguments) {
        Expression enumCall = new Enums(context).findCall(name, arguments, this);
        if (enumCall != null) {
            return enumCall;
        }
        return SystemCatalog.findMacro(name, arguments.size())
                .map(macro -> new CatalogCalls(binder).expandMacro(macro, arguments))
                .orElseGet(() ->
                        createCall(FunctionCatalog.resolveScalar(name, Coercions.getTypes(arguments)), arguments));
    }

    Expression createOperatorCall(String symbol, List<Expression> operands) {
        return createCall(FunctionCatalog.resolveOperator(symbol, Coercions.getTypes(operands)), operands);
    }

    private Expression createCall(ScalarFunction function, List<Expression> arguments) {
        List<Expression> coerced = coercions.coerceArguments(arguments, function.argumentTypes());
        context.getTextForms().checkArguments(function.name(), function.argumentTypes());
        if (ORDERING_FUNCTIONS.contains(function.name()) && !context.isInStoredText()) {
            if (function.name().equals("array_sort")
                    && SqlType.JSON.equals(function.resultType().elementType())) {
                throw WharfException.createUnsupported("ordering of json values");
            }
            Comparisons.rejectJson(function.resultType(), true);
        }
        if (AsciiFunctions.dependsOnCollation(function.name())
                && context.getCollations().isAscii(arguments)) {
            coerced.forEach(context::repeatExpression);
            return FunctionCatalog.createCall(
                    AsciiFunctions.selectVariant(function), AsciiFunctions.guardPattern(function.name(), coerced));
        }
        return FunctionCatalog.createCall(function, coerced);
    }

    private Expression bindAggregateCall(String name, FunctionCall call, CallModifiers modifiers) {
        if (modifiers.withinGroup() != FunctionCatalog.isOrderedSetAggregate(name)) {
            throw new WharfException(
                    SqlState.WRONG_OBJECT_TYPE,
                    modifiers.withinGroup()
                            ? name + " is not an ordered-set aggregate, so it cannot have WITHIN GROUP"
                            : "WITHIN GROUP is required for ordered-set aggregate " + name);
        }
        ExpressionBinder argumentBinder = binder.withClause(Clause.of(Aggregation.ARGUMENT_CLAUSE));
        List<Expression> arguments = name.equals("count")
                        && call.arguments().size() == 1
                        && call.arguments().getFirst() instanceof ExpressionSyntax.Row row
                ? List.of(encodeRow(argumentBinder.bindAll(row.fields())))
                : argumentBinder.getWholeRows().bindArguments(name, call.arguments());
        List<SortExpression> orderBy = argumentBinder.bindSortItems(modifiers.orderBy());
        if (modifiers.withinGroup()) {
            orderBy.forEach(key -> arguments.add(key.expression()));
        }
        SqlType valueType =
                arguments.isEmpty() ? SqlType.UNKNOWN : arguments.getLast().type();
        if (valueType.getEnumId() != 0
                && (modifiers.withinGroup() || isExtreme(name) || (modifiers.distinct() && name.equals("array_agg")))) {
            Enums enums = new Enums(context);
            return enums.convertFromRank(
                    createAggregateCall(
                            name,
                            call,
                            modifiers,
                            arguments.stream().map(enums::convertToRank).toList(),
                            SortExpression.mapAll(orderBy, enums::convertToRank)),
                    valueType);
        } else if (valueType.getEnumId() != 0
                && valueType.elementType() == null
                && modifiers.distinct()
                && (name.equals("json_agg") || name.equals("jsonb_agg"))) {
            // The text of a jsonb array of strings equals that of json_agg.
            Expression labels =
                    createFunctionCall("to_jsonb", List.of(bindAggregateCall("array_agg", call, modifiers)));
            return name.equals("jsonb_agg")
                    ? labels
                    : context.getCoercions().coerce(labels, SqlType.JSON, CastContext.EXPLICIT);
        } else if (modifiers.distinct() && orderBy.stream().anyMatch(key -> Enums.isEnum(key.expression()))) {
            throw WharfException.createUnsupported(name + " with DISTINCT and ORDER BY an enum");
        }
        return createAggregateCall(name, call, modifiers, arguments, orderBy);
    }

    private static boolean isExtreme(String name) {
        return name.equals("min") || name.equals("max");
    }

    private Expression createAggregateCall(
            String name,
            FunctionCall call,
            CallModifiers modifiers,
            List<Expression> arguments,
            List<SortExpression> sortKeys) {
        List<SortExpression> orderBy = sortKeys;
        AggregateFunction function =
                resolveAggregate(binder.getWholeRows().selectFunction(name, call.arguments()), arguments, modifiers);
        List<Expression> coerced = coerceAggregateArguments(arguments, function);
        if (modifiers.distinct()) {
            coerced.forEach(argument -> Comparisons.checkComparable(argument.type(), false));
            if (!orderBy.stream().allMatch(key -> arguments.contains(key.expression()))) {
                throw new WharfException(
                        SqlState.INVALID_COLUMN_REFERENCE,
                        "in an aggregate with DISTINCT, ORDER BY expressions must appear in argument list");
            }
        }
        if (modifiers.distinct() || modifiers.withinGroup()) {
            orderBy = SortExpression.mapAll(orderBy, key -> coerced.get(arguments.lastIndexOf(key)));
        }
        Expression filter = bindFilter(modifiers, binder.withClause(Clause.of("FILTER")));
        // The direct arguments of WITHIN GROUP have one value for the group, whichever rows FILTER selects.
        int directCount = modifiers.withinGroup() ? call.arguments().size() : 0;
        return addAggregateCall(new Aggregation.Call(
                function,
                IntStream.range(0, coerced.size())
                        .mapToObj(index -> guardArgument(coerced.get(index), index < directCount ? null : filter))
                        .toList(),
                modifiers.distinct(),
                filter,
                SortExpression.mapAll(orderBy, key -> guardArgument(key, filter))));
    }

    /** A call belongs to the innermost query whose columns it reads, not counting the direct arguments of WITHIN GROUP. */
    private Expression addAggregateCall(Aggregation.Call call) {
        Set<Symbol> aggregatedSymbols = call.getAggregatedSymbols();
        Aggregation aggregation = binder.findAggregation(aggregatedSymbols);
        if (!aggregatedSymbols.isEmpty()
                && !Objects.equals(aggregation, binder.findAggregation(call.getReferencedSymbols()))) {
            throw new WharfException(
                    SqlState.GROUPING_ERROR,
                    "outer-level aggregate cannot contain a lower-level variable in its direct arguments");
        }
        if (aggregation == null) {
            throw new WharfException(
                    SqlState.GROUPING_ERROR,
                    clause.name().equals(Aggregation.ARGUMENT_CLAUSE)
                            ? "aggregate function calls cannot be nested"
                            : (call.function().name().equals(Aggregation.GROUPING)
                                            ? "grouping operations"
                                            : "aggregate functions")
                                    + " are not allowed in "
                                    + (clause.aggregation() == null
                                            ? clause.name()
                                            : "the enclosing clause of the outer query"));
        }
        return aggregation.addCall(call);
    }

    /** Returns a value that is never NULL, and is equal for exactly the rows of {@code fields} that are not distinct. */
    private Expression encodeRow(List<Expression> fields) {
        for (Expression field : fields) {
            if (Set.of(TypeKind.INTERVAL, TypeKind.JSON, TypeKind.JSONB, TypeKind.ARRAY)
                    .contains(field.type().kind())) {
                throw WharfException.createUnsupported("counting rows that have a field of type " + field.type());
            }
        }
        return createFunctionCall("jsonb_build_array", fields);
    }

    /** Arguments are computed before the aggregation, so one that can fail must skip the rows that FILTER rejects. */
    private Expression guardArgument(Expression argument, @Nullable Expression filter) {
        boolean canFail = Expressions.anyMatch(
                argument,
                node -> node instanceof Expression.Call
                        || (node instanceof Expression.Cast cast && cast.context() == CastContext.EXPLICIT)
                        || Expressions.getSubquery(node) != null);
        return filter == null
                        || !canFail
                        || (Expressions.getReferencedSymbols(argument).isEmpty()
                                && !Fallibility.mayRejectInput(argument))
                        || Plans.isVolatile(new Plan.Values(List.of(), List.of(List.of(filter))))
                ? argument
                : new Expression.Case(
                        argument.type(),
                        List.of(new Expression.When(context.repeatExpression(filter), argument)),
                        Coercions.createNull(argument.type()));
    }

    private AggregateFunction resolveAggregate(String name, List<Expression> arguments, CallModifiers modifiers) {
        if (name.equals("count") && arguments.isEmpty() && !modifiers.star()) {
            throw new WharfException(
                    SqlState.WRONG_OBJECT_TYPE, "count(*) must be used to call a parameterless aggregate function");
        }
        context.getTextForms().checkArguments(name, Coercions.getTypes(arguments));
        AggregateFunction function = FunctionCatalog.resolveAggregate(name, Coercions.getTypes(arguments));
        if (isExtreme(name) && !context.isInStoredText()) {
            Comparisons.checkComparable(function.resultType(), true);
        }
        return function;
    }

    /** An aggregate that returns a sketch has one overload for the numerics of all scales. */
    private List<Expression> coerceAggregateArguments(List<Expression> arguments, AggregateFunction function) {
        List<Expression> coerced = coercions.coerceArguments(arguments, function.argumentTypes());
        boolean needsCast = SketchAggregates.findFactory(function) != null
                && coerced.getFirst().type().kind() == TypeKind.NUMERIC
                && !coerced.getFirst().type().equals(SqlType.NUMERIC);
        return needsCast
                ? List.of(new Expression.Cast(SqlType.NUMERIC, coerced.getFirst(), CastContext.IMPLICIT))
                : coerced;
    }

    private static @Nullable Expression bindFilter(CallModifiers modifiers, ExpressionBinder filterBinder) {
        return modifiers.filter() == null ? null : filterBinder.bindCondition(modifiers.filter(), "FILTER");
    }

    private Expression bindWindowCall(String name, FunctionCall call, CallModifiers modifiers, WindowSyntax window) {
        if (clause.windows() == null) {
            throw new WharfException(
                    clause.name().equals(Aggregation.ARGUMENT_CLAUSE)
                            ? SqlState.GROUPING_ERROR
                            : SqlState.WINDOWING_ERROR,
                    "window functions are not allowed in " + clause.name());
        }
        ExpressionBinder argumentBinder =
                binder.withClause(clause.allowOnlyAggregates("the arguments or the window of a window function"));
        List<Expression> arguments = argumentBinder.getWholeRows().bindArguments(name, call.arguments());
        if (!FunctionCatalog.isAggregate(name) && !FunctionCatalog.isWindowFunction(name)) {
            createFunctionCall(name, arguments);
            throw new WharfException(
                    SqlState.WRONG_OBJECT_TYPE,
                    "OVER specified, but " + name + " is not a window function nor an aggregate function");
        }
        if (FunctionCatalog.isOrderedSetAggregate(name) && !modifiers.withinGroup()) {
            throw new WharfException(
                    SqlState.WRONG_OBJECT_TYPE, "WITHIN GROUP is required for ordered-set aggregate " + name);
        }
        if (modifiers.distinct()
                || !modifiers.orderBy().isEmpty()
                || (modifiers.filter() != null && !FunctionCatalog.isAggregate(name))) {
            throw WharfException.createUnsupported(
                    (modifiers.distinct() ? "DISTINCT" : modifiers.orderBy().isEmpty() ? "FILTER" : "ORDER BY")
                            + " in a call of window function " + name);
        }
        Enums enums = new Enums(context);
        SqlType rankedType =
                isExtreme(name) && arguments.size() == 1 ? arguments.getFirst().type() : SqlType.UNKNOWN;
        if (rankedType.getEnumId() != 0) {
            arguments = List.of(enums.convertToRank(arguments.getFirst()));
        }
        AggregateFunction function =
                resolveAggregate(binder.getWholeRows().selectFunction(name, call.arguments()), arguments, modifiers);
        Expression filter = bindFilter(modifiers, argumentBinder);
        Expression result = clause.windows()
                .addCall(
                        function,
                        coerceAggregateArguments(arguments, function).stream()
                                .map(argument -> guardArgument(argument, filter))
                                .toList(),
                        filter,
                        window,
                        argumentBinder);
        return enums.convertFromRank(result, rankedType);
    }
}
