package io.wharf.sql.binder;

import io.wharf.sql.ast.ExpressionSyntax;
import io.wharf.sql.ast.QuerySyntax;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Derives the domain that PostgreSQL gives an expression as its type. A bound expression has only the base type, and a cast to that
 * leaves no node, so this class reads the syntax. The id 0 stands for no domain.
 */
final class DerivedDomains {
    /** The built-in functions whose result has the type of the first argument. */
    private static final Set<String> FIRST_ARGUMENT_FUNCTIONS =
            Set.of("any_value", "first_value", "last_value", "nth_value", "lag", "lead");

    private static final Set<String> COMMON_TYPE_FUNCTIONS = Set.of("coalesce", "greatest", "least");

    private final IdentityHashMap<ExpressionSyntax, Long> domainIds = new IdentityHashMap<>(0);
    private final IdentityHashMap<QuerySyntax, BoundQuery> rowQueries = new IdentityHashMap<>(0);
    private List<Long> returningIds = List.of();

    /** Returns the domain of {@code syntax}, which must have been bound. */
    long getDomainId(ExpressionSyntax syntax) {
        if (syntax instanceof ExpressionSyntax.SubqueryColumn column) {
            BoundQuery query = rowQueries.get(column.query());
            return query == null ? 0 : query.getDomainId(column.columnIndex());
        }
        return syntax instanceof ExpressionSyntax.NamedArgument named
                ? getDomainId(named.value())
                : domainIds.getOrDefault(syntax, 0L);
    }

    void recordDomain(ExpressionSyntax syntax, long domainId) {
        if (domainId != 0) {
            domainIds.put(syntax, domainId);
        } else if (!domainIds.isEmpty()) {
            domainIds.remove(syntax);
        }
    }

    /** Records the subquery of a SET clause with several columns. */
    void recordRowQuery(QuerySyntax syntax, BoundQuery query) {
        rowQueries.put(syntax, query);
    }

    void recordCase(ExpressionSyntax.Conditional syntax) {
        ExpressionSyntax otherwise = syntax.otherwise();
        if (otherwise != null) {
            recordDomain(
                    syntax,
                    findCommonId(Stream.concat(
                            syntax.whens().stream().map(ExpressionSyntax.WhenClause::result), Stream.of(otherwise))));
        }
    }

    void recordBuiltInCall(ExpressionSyntax.FunctionCall call) {
        String name = call.name().getLastPart();
        List<ExpressionSyntax> arguments = call.arguments();
        if (COMMON_TYPE_FUNCTIONS.contains(name)) {
            recordDomain(call, findCommonId(arguments.stream()));
        } else if (FIRST_ARGUMENT_FUNCTIONS.contains(name)) {
            // The third argument of lag and lead is the default value.
            recordDomain(
                    call,
                    findCommonId(Stream.concat(
                            arguments.stream().limit(1), arguments.stream().skip(2))));
        } else if (name.equals("mode") || name.equals("percentile_disc")) {
            recordDomain(
                    call,
                    findCommonId(Stream.ofNullable(call.modifiers())
                            .flatMap(modifiers -> modifiers.orderBy().stream())
                            .map(QuerySyntax.SortItem::expression)));
        }
    }

    void recordReturning(List<Field> fields) {
        returningIds = fields.stream().map(Field::domainId).toList();
    }

    /** Returns the domains of the RETURNING list that was bound last. */
    List<Long> getReturningIds() {
        return returningIds;
    }

    /** Returns the domain that all {@code alternatives} have. */
    long findCommonId(Stream<ExpressionSyntax> alternatives) {
        return domainIds.isEmpty()
                ? 0
                : alternatives
                        .mapToLong(this::getDomainId)
                        .reduce(DerivedDomains::combineIds)
                        .orElse(0);
    }

    static long combineIds(long leftId, long rightId) {
        return leftId == rightId ? leftId : 0;
    }

    /** Returns the domains of the outputs of a set operation. */
    static List<Long> combineOutputs(BoundQuery left, BoundQuery right) {
        return IntStream.range(0, left.outputs().size())
                .mapToObj(index -> combineIds(left.getDomainId(index), right.getDomainId(index)))
                .toList();
    }
}
