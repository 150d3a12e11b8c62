package io.wharf.sql.binder;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.Streams;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.CastContext;
import io.wharf.data.ColumnDefinition;
import io.wharf.data.FunctionDefinition;
import io.wharf.data.SqlType;
import io.wharf.data.TypeKind;
import io.wharf.sql.ast.ExpressionSyntax;
import io.wharf.sql.ast.QuerySyntax;
import io.wharf.sql.function.FunctionCatalog;
import io.wharf.sql.parser.ParsedStatement;
import io.wharf.sql.parser.Parser;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Plans;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Expands the calls of functions in the language SQL. */
final class FunctionCalls {
    /** The clauses that are also bound for writes that no user's privileges govern, so that they must not read tables. */
    static final Set<String> DEFINITION_CLAUSE_NAMES =
            Set.of("check constraints", "DEFAULT expressions", GeneratedColumns.CLAUSE_NAME);

    /** The built-in functions that are newer than the first release with SQL functions. In a body of that release, such a name meant a user's function. */
    private static final Set<String> LATER_BUILT_IN_NAMES = Set.of("crc32");

    /** {@code arguments} and their {@code domainIds} lack the indexes of the parameters that take their defaults. */
    record Match(FunctionDefinition function, Map<Integer, Expression> arguments, Map<Integer, Long> domainIds) {
        /** Returns whether each argument has the type of its parameter, a domain included. */
        boolean isExact() {
            return countArguments(SqlType::isSameType) == arguments.size()
                    && domainIds.entrySet().stream()
                            .allMatch(entry ->
                                    function.parameters().get(entry.getKey()).domainId() == entry.getValue());
        }

        boolean hasDomainArgument() {
            return domainIds.values().stream().anyMatch(domainId -> domainId != 0);
        }

        /** As {@link #countArguments}, without the parameters of a domain. */
        long countBaseArguments(BiPredicate<SqlType, SqlType> testTypes) {
            return new Match(
                            function,
                            Maps.filterKeys(
                                    arguments,
                                    index -> function.parameters().get(index).domainId() == 0),
                            domainIds)
                    .countArguments(testTypes);
        }

        boolean returnsSet() {
            return function.attributes().contains(FunctionDefinition.Attribute.RETURNS_SET);
        }

        long countArguments(BiPredicate<SqlType, SqlType> testTypes) {
            return arguments.entrySet().stream()
                    .filter(entry -> testTypes.test(
                            entry.getValue().type(),
                            function.parameters().get(entry.getKey()).type()))
                    .count();
        }
    }

    /** As in PostgreSQL, a parameter of a domain counts only in an exact match. The last key decides some calls that are ambiguous there. */
    private static final Comparator<Match> MATCH_ORDER = Comparator.comparing(Match::isExact)
            .thenComparingLong(match -> match.countBaseArguments(SqlType::isSameType))
            .thenComparingLong(match -> match.countArguments((source, target) ->
                    source.kind() == TypeKind.UNKNOWN && Comparisons.isDirectlyComparable(target, SqlType.TEXT)))
            .thenComparingLong(match -> match.countBaseArguments((_, target) ->
                    Stream.of(SqlType.TEXT, SqlType.DOUBLE, SqlType.TIMESTAMPTZ).anyMatch(target::isSameType)))
            .thenComparingLong(match -> match.countArguments(SqlType::isSameType));

    private final ExpressionBinder binder;
    private final BindContext context;

    FunctionCalls(ExpressionBinder binder) {
        this.binder = binder;
        this.context = binder.getContext();
    }

    /** Returns null if {@code call} is not one of a user's function. */
    @Nullable
    Match findMatch(ExpressionSyntax.FunctionCall call) {
        List<FunctionDefinition> overloads = context.listFunctions(call.name());
        if (overloads.isEmpty() || call.modifiers() != null) {
            return null;
        }
        List<Expression> values = call.arguments().stream()
                .map(argument -> binder.bind(
                        argument instanceof ExpressionSyntax.NamedArgument named ? named.value() : argument))
                .toList();
        List<Match> matches = overloads.stream()
                .flatMap(function -> matchArguments(function, call, values).stream())
                .sorted(MATCH_ORDER.reversed())
                .toList();
        if (matches.isEmpty()
                || (call.name().getQualifier() == null
                        && !(LATER_BUILT_IN_NAMES.contains(call.name().getLastPart())
                                && context.isInUnresolvedBodyOfOwner(
                                        matches.getFirst().function()))
                        && prefersBuiltIn(matches.getFirst(), Coercions.getTypes(values)))) {
            return null;
        }
        if (matches.size() > 1 && MATCH_ORDER.compare(matches.getFirst(), matches.get(1)) == 0) {
            throw new WharfException(SqlState.AMBIGUOUS_FUNCTION, "function " + call.name() + " is not unique");
        }
        context.getRelations().recordObject(call.name(), matches.getFirst().function());
        return matches.getFirst();
    }

    private boolean prefersBuiltIn(Match match, List<SqlType> types) {
        if (match.isExact() && match.hasDomainArgument() && !context.isInUnresolvedBody()) {
            return false;
        }
        try {
            // In a body of an earlier release, such a call meant the built-in function.
            if (!context.isInUnresolvedBody()
                    && FunctionCatalog.isVariadicOverAnyType(match.function().functionName(), types)) {
                return match.countArguments(SqlType::isSameType) < types.size();
            }
            return Streams.zip(
                                    FunctionCatalog.resolveScalar(
                                            match.function().functionName(), types)
                                            .argumentTypes()
                                            .stream(),
                                    types.stream(),
                                    SqlType::isSameType)
                            .allMatch(Boolean::booleanValue)
                    || match.countArguments(SqlType::isSameType) < types.size();
        } catch (WharfException _) {
            return false;
        }
    }

    private Optional<Match> matchArguments(
            FunctionDefinition function, ExpressionSyntax.FunctionCall call, List<Expression> values) {
        List<String> names =
                function.parameters().stream().map(ColumnDefinition::name).toList();
        Match match = new Match(function, new HashMap<>(), new HashMap<>());
        for (int position = 0; position < values.size(); position++) {
            int index = call.arguments().get(position) instanceof ExpressionSyntax.NamedArgument named
                    ? names.indexOf(named.name())
                    : position;
            if (index < 0 || index >= names.size() || match.arguments().put(index, values.get(position)) != null) {
                return Optional.empty();
            }
            match.domainIds()
                    .put(
                            index,
                            context.getDomains().getDomainId(call.arguments().get(position)));
        }
        return Optional.of(match)
                .filter(_ -> IntStream.range(0, names.size())
                                .allMatch(index -> match.arguments().containsKey(index)
                                        || function.parameters().get(index).defaultSql() != null)
                        && match.countArguments((source, target) -> source.isSameType(target)
                                        || source.kind() == TypeKind.UNKNOWN
                                        || Comparisons.isImplicit(source, target))
                                == values.size());
    }

    private List<Expression> completeArguments(Match match) {
        List<Expression> arguments = new ArrayList<>();
        for (ColumnDefinition parameter : match.function().parameters()) {
            Expression argument = match.arguments().get(arguments.size());
            arguments.add(new UserTypes(context)
                    .checkDomain(
                            argument != null
                                    ? context.getCoercions().coerce(argument, parameter.type(), CastContext.IMPLICIT)
                                    : context.bindStoredText(() -> WriteTarget.bindDefault(
                                            context,
                                            Parser.parseExpression(Objects.requireNonNull(parameter.defaultSql())),
                                            parameter)),
                            parameter));
        }
        return arguments;
    }

    Expression expandScalar(Match match) {
        if (match.returnsSet()) {
            throw WharfException.createUnsupported("a set-returning SQL function outside FROM");
        }
        List<Expression> arguments = completeArguments(match);
        int[] volatileIndexes = IntStream.range(0, arguments.size())
                .filter(index -> isVolatile(arguments.get(index)))
                .toArray();
        if (context.trustsDeclaredVolatility()
                && match.function().attributes().contains(FunctionDefinition.Attribute.IMMUTABLE)) {
            return createOpaqueCall(match.function(), arguments);
        } else if (volatileIndexes.length == 0) {
            Expression value = binder.internSubquery(() -> bindValue(match.function(), arguments));
            context.recordInlinedCall(value, arguments);
            return value;
        }
        return ConditionalBinder.evaluateOnce(arguments.get(volatileIndexes[0]), argument -> {
            arguments.set(volatileIndexes[0], argument);
            Expression value = bindValue(match.function(), arguments);
            if (volatileIndexes.length > 1
                    || Expressions.anyMatch(
                            value, node -> node instanceof Expression.Let || Expressions.getSubquery(node) != null)) {
                throw createVolatilityError(match.function());
            }
            return value;
        });
    }

    /** Returns an expression that has the result type of {@code function}, and is as volatile as {@code arguments}. It is never evaluated. */
    private static Expression createOpaqueCall(FunctionDefinition function, List<Expression> arguments) {
        Expression result = Coercions.createNull(function.results().getFirst().type());
        return new Expression.Case(
                result.type(),
                List.of(new Expression.When(
                        new Expression.And(Lists.transform(arguments, Expression.IsNull::new)), result)),
                result);
    }

    private static boolean isVolatile(Expression value) {
        return Plans.isVolatile(new Plan.Values(List.of(), List.of(List.of(value))));
    }

    private static WharfException createVolatilityError(FunctionDefinition function) {
        return WharfException.createUnsupported(
                "a volatile argument or subquery in this call of " + function.functionName());
    }

    private Expression bindValue(FunctionDefinition function, List<Expression> arguments) {
        BoundQuery body = bindCalledBody(function, arguments);
        Expression value = body.input().equals(FromBinder.SINGLE_ROW)
                ? body.outputs().getFirst()
                : new Expression.ScalarSubquery(
                        function.results().getFirst().type(),
                        Projection.projectOutputs(
                                context,
                                new Plan.Limit(
                                        body.input(),
                                        new Expression.Constant(SqlType.BIGINT, 1L),
                                        Coercions.createNull(SqlType.BIGINT)),
                                body.outputs()));
        if (DEFINITION_CLAUSE_NAMES.contains(binder.getClause().name())) {
            Checks.rejectSubqueries(value, binder.getClause().name());
        }
        // An executor may evaluate a subquery once for all rows.
        if (Expressions.anyMatch(value, node -> Expressions.getSubquery(node) != null && isVolatile(node))) {
            throw createVolatilityError(function);
        }
        return findNullTest(function, arguments)
                .map(test -> WriteTarget.selectValue(
                        List.of(new Expression.When(test, Coercions.createNull(value.type()))), value))
                .orElse(value);
    }

    private Optional<Expression> findNullTest(FunctionDefinition function, List<Expression> arguments) {
        return !function.attributes().contains(FunctionDefinition.Attribute.STRICT) || arguments.isEmpty()
                ? Optional.empty()
                : Optional.of(Comparisons.combineAlternatives(arguments.stream()
                        .map(context::repeatExpression)
                        .<Expression>map(Expression.IsNull::new)
                        .toList()));
    }

    Plan expandSet(Match match, boolean withOrdinality) {
        List<Expression> arguments = completeArguments(match);
        if (withOrdinality) {
            throw WharfException.createUnsupported("WITH ORDINALITY for a SQL function");
        } else if (arguments.stream().anyMatch(FunctionCalls::isVolatile)) {
            throw createVolatilityError(match.function());
        }
        Plan rows = bindCalledBody(match.function(), arguments).toPlan(context);
        return findNullTest(match.function(), arguments)
                .<Plan>map(test -> new Plan.Filter(rows, new Expression.Not(test)))
                .orElse(rows);
    }

    /** A dump may create a view or domain before the objects that its functions name. The stored text needs only the result types of a call. */
    private BoundQuery bindCalledBody(FunctionDefinition function, List<Expression> arguments) {
        try {
            BoundQuery body = bindBody(context, function, arguments);
            context.rejectVolatileReads();
            return body;
        } catch (WharfException error) {
            if (!context.isDefinitionOnly() || !ObjectBinder.DEFERRED_BODY_ERRORS.contains(error.getSqlState())) {
                throw error;
            }
            return new BoundQuery(
                    FromBinder.SINGLE_ROW,
                    function.results().stream().map(ColumnDefinition::name).toList(),
                    function.results().stream()
                            .<Expression>map(result -> Coercions.createNull(result.type()))
                            .toList());
        }
    }

    /** Returns the arguments with which a body is bound that does not run. */
    static List<Expression> createPlaceholders(FunctionDefinition function) {
        return IntStream.range(0, function.parameters().size())
                .<Expression>mapToObj(index -> new Expression.Parameter(
                        function.parameters().get(index).type(), index))
                .toList();
    }

    static Scope createParameterScope(FunctionDefinition function, List<Expression> arguments) {
        List<Field> fields = new ArrayList<>();
        for (int index = 0; index < arguments.size(); index++) {
            ColumnDefinition parameter = function.parameters().get(index);
            fields.add(new Field("$" + (index + 1), arguments.get(index), parameter.domainId()));
            fields.add(fields.getLast().withName(parameter.name()));
        }
        return Scope.createForArguments(Namespace.of(function.functionName(), fields));
    }

    /** Binds the query of the function {@code stored}, with the caller's privileges. */
    static BoundQuery bindBody(BindContext context, FunctionDefinition stored, List<Expression> arguments) {
        FunctionDefinition function = FunctionBodies.removeBrokenResolution(
                stored, context.getEnvironment().catalog());
        List<ParsedStatement> statements = Parser.parseStatements(function.findFixedNames()
                .map(FunctionDefinition.Resolution::sql)
                .orElse(function.bodySql()));
        if (statements.size() != 1 || !(statements.getFirst().syntax() instanceof QuerySyntax query)) {
            throw WharfException.createUnsupported("a function whose body is not one query");
        }
        return context.bindFunctionBody(function, () -> {
            BoundQuery body = QueryBinder.bindQuery(context, query, createParameterScope(function, arguments));
            List<Expression> outputs = new ArrayList<>();
            for (ColumnDefinition result : function.results()) {
                Expression output = body.outputs().size() != function.results().size()
                        ? null
                        : context.getCoercions()
                                .findCoercion(
                                        body.outputs().get(outputs.size()), result.type(), CastContext.ASSIGNMENT);
                if (output == null) {
                    throw new WharfException(
                            SqlState.INVALID_FUNCTION_DEFINITION,
                            "return type mismatch in function " + function.functionName());
                }
                outputs.add(new UserTypes(context).checkDomain(output, result));
            }
            return new BoundQuery(body.input(), body.names(), outputs);
        });
    }
}
