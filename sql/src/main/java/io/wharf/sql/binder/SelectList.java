package io.wharf.sql.binder;

import com.google.common.collect.Lists;
import io.wharf.common.SqlState;
import io.wharf.data.SqlType;
import io.wharf.sql.ast.ExpressionSyntax;
import io.wharf.sql.ast.QuerySyntax;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.SortKey;
import io.wharf.sql.plan.Symbol;
import io.wharf.sql.plan.WindowCall;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The output expressions of a query, followed by those that only ORDER BY or DISTINCT ON need. It resolves output
 * names and positions, and builds the nodes for DISTINCT, ORDER BY and LIMIT.
 */
final class SelectList {
    private record SortIndex(int index, boolean descending, boolean nullsFirst) {}

    private final BindContext context;
    private final List<String> names;
    private final List<Long> domainIds;
    private final List<Expression> expressions;
    private final List<SortIndex> orderBy = new ArrayList<>();
    private final Map<Symbol, Expression> firstCalls = new HashMap<>(0);

    private @Nullable List<Integer> distinctOn;

    SelectList(BindContext context, List<Field> fields) {
        this.context = context;
        this.names = fields.stream().map(Field::name).toList();
        this.domainIds = fields.stream().map(Field::domainId).toList();
        this.expressions = new ArrayList<>(fields.stream().map(Field::value).toList());
    }

    List<Expression> getExpressions() {
        return expressions;
    }

    /** Makes a key match an output that differs only by {@code firstCallsBySymbol}. */
    void addRepeatedCalls(Map<Symbol, Expression> firstCallsBySymbol) {
        firstCalls.putAll(firstCallsBySymbol);
    }

    boolean hasExtraExpressions() {
        return expressions.size() > names.size();
    }

    /** Returns the output that {@code syntax} names or numbers, or null if it is any other expression. */
    @Nullable
    Expression findOutput(ExpressionSyntax syntax, String clauseName) {
        int index = findOutputIndex(syntax, clauseName);
        return index < 0 ? null : resolveType(index);
    }

    /** Returns the index of the output that {@code syntax} names or numbers, or -1. */
    int findOutputIndex(ExpressionSyntax syntax, String clauseName) {
        return switch (syntax) {
            case ExpressionSyntax.IntegerLiteral position -> {
                if (position.value() < 1 || position.value() > names.size()) {
                    throw context.createError(
                            SqlState.INVALID_COLUMN_REFERENCE,
                            clauseName + " position " + position.value() + " is not in select list",
                            syntax.offset());
                }
                yield (int) position.value() - 1;
            }
            case ExpressionSyntax.UntypedLiteral _,
                    ExpressionSyntax.DecimalLiteral _,
                    ExpressionSyntax.BooleanLiteral _ ->
                throw context.createError(
                        SqlState.SYNTAX_ERROR, "non-integer constant in " + clauseName, syntax.offset());
            case ExpressionSyntax.ColumnReference column
            when column.name().getQualifier() == null -> {
                String name = column.name().getLastPart();
                int firstIndex = names.indexOf(name);
                if (IntStream.range(0, names.size())
                        .anyMatch(index -> names.get(index).equals(name)
                                && !expressions.get(index).equals(expressions.get(firstIndex)))) {
                    throw context.createError(
                            SqlState.AMBIGUOUS_COLUMN, clauseName + " \"" + name + "\" is ambiguous", syntax.offset());
                }
                yield firstIndex;
            }
            default -> -1;
        };
    }

    private Expression resolveType(int index) {
        expressions.set(index, context.getCoercions().resolveUnknown(expressions.get(index)));
        return expressions.get(index);
    }

    private int addKey(ExpressionSyntax syntax, ExpressionBinder binder, String clauseName, boolean ordered) {
        int index = findOutputIndex(syntax, clauseName);
        Expression key =
                index < 0 ? binder.bindTyped(syntax) : new CatalogCalls(binder).findResultOid(expressions.get(index));
        if (key != null) {
            index = Lists.transform(
                            expressions,
                            output -> firstCalls.isEmpty() ? output : Expressions.replaceColumns(output, firstCalls))
                    .indexOf(key);
            if (index < 0) {
                index = expressions.size();
                expressions.add(key);
            }
        }
        Comparisons.checkComparable(resolveType(index).type(), ordered);
        return index;
    }

    void bindOrderBy(List<QuerySyntax.SortItem> items, ExpressionBinder binder) {
        items.forEach(item -> orderBy.add(new SortIndex(
                addKey(item.expression(), binder, "ORDER BY", true), item.descending(), item.nullsFirst())));
    }

    /** Binds DISTINCT ON, or a plain DISTINCT if {@code keys} is empty. Must follow {@link #bindOrderBy}. */
    void bindDistinct(List<ExpressionSyntax> keys, ExpressionBinder binder) {
        List<Integer> indexes = keys.stream()
                .map(key -> addKey(key, binder, "DISTINCT ON", false))
                .distinct()
                .toList();
        distinctOn = indexes;
        if (keys.isEmpty()) {
            if (hasExtraExpressions()) {
                throw context.createError(
                        SqlState.INVALID_COLUMN_REFERENCE,
                        "for SELECT DISTINCT, ORDER BY expressions must appear in select list",
                        context.findOffset(expressions.getLast()));
            }
            IntStream.range(0, names.size())
                    .forEach(index ->
                            Comparisons.checkComparable(resolveType(index).type(), false));
        } else if (!startsWithKeys(Lists.transform(orderBy, SortIndex::index), indexes)) {
            throw context.createError(
                    SqlState.INVALID_COLUMN_REFERENCE,
                    "SELECT DISTINCT ON expressions must match initial ORDER BY expressions",
                    keys.getFirst().offset());
        }
    }

    private static boolean startsWithKeys(List<Integer> sortIndexes, List<Integer> keyIndexes) {
        return sortIndexes.stream()
                .distinct()
                .limit(Set.copyOf(keyIndexes).size())
                .allMatch(keyIndexes::contains);
    }

    /**
     * Joins {@code input} to the results of the set-returning calls. If the query has ORDER BY and no key uses a call, they
     * follow DISTINCT ON, and the results of each input row stay adjacent and in order.
     */
    Plan expandSetCalls(Plan input, SetReturningCalls calls) {
        List<Integer> distinctKeys = distinctOn;
        boolean keysUseCalls = Stream.concat(
                        orderBy.stream().map(SortIndex::index),
                        Stream.ofNullable(distinctKeys).flatMap(List::stream))
                .map(expressions::get)
                .anyMatch(calls::isReferencedBy);
        if (orderBy.isEmpty()
                || keysUseCalls
                || (distinctKeys != null && distinctKeys.isEmpty())
                || expressions.stream().noneMatch(calls::isReferencedBy)) {
            return calls.buildPlan(input, expressions, null);
        }
        Projection projection = Projection.extendInput(context, input);
        Map<Integer, Symbol> keys = new HashMap<>();
        IntFunction<Symbol> projectKey =
                index -> keys.computeIfAbsent(index, _ -> projection.add(expressions.get(index)));
        List<SortKey> sortKeys = createSortKeys(projectKey);
        List<Symbol> distinctSymbols = new ArrayList<>(
                distinctKeys == null
                        ? List.of()
                        : distinctKeys.stream().map(projectKey::apply).toList());
        keys.forEach((index, symbol) -> expressions.set(index, new Expression.Column(symbol)));
        Plan rows = distinctKeys == null
                ? projection.build()
                : new Plan.DistinctOn(
                        new Enums(context).projectRanks(projection.build(), sortKeys, distinctSymbols),
                        distinctSymbols,
                        sortKeys);
        distinctOn = null;
        Symbol rowNumber = addTieBreaker();
        return calls.buildPlan(
                new Plan.Window(rows, List.of(WindowCall.createRowNumber(rowNumber, List.of()))),
                expressions,
                addTieBreaker());
    }

    /** Appends a new bigint symbol to the sort keys. */
    private Symbol addTieBreaker() {
        Symbol symbol = context.createSymbol(SqlType.BIGINT);
        orderBy.add(new SortIndex(expressions.size(), false, false));
        expressions.add(new Expression.Column(symbol));
        return symbol;
    }

    private List<SortKey> createSortKeys(IntFunction<Symbol> getSymbol) {
        return orderBy.stream()
                .map(key -> new SortKey(getSymbol.apply(key.index()), key.descending(), key.nullsFirst()))
                .collect(Collectors.toCollection(ArrayList::new));
    }

    /** Builds the query from the rows over which the expressions are evaluated. LIMIT may refer to {@code outer}. */
    BoundQuery buildQuery(Plan input, QuerySyntax syntax, Scope outer) {
        BoundQuery unordered = new BoundQuery(input, names, expressions, domainIds);
        boolean limited = syntax.limit() != null || syntax.skip() != null;
        if (orderBy.isEmpty() && distinctOn == null && !limited) {
            return unordered;
        }
        Projection projection = new Projection(context, input);
        List<Expression> columns = unordered.projectTypedOutputs(projection);
        IntFunction<Symbol> symbolAt = index -> ((Expression.Column) columns.get(index)).symbol();
        List<SortKey> sortKeys = createSortKeys(symbolAt);
        PostponedCalls postponed = findPostponedCalls(projection, symbolAt);
        Plan plan = postponed == null ? projection.build() : postponed.buildSortInput();
        if (distinctOn != null && distinctOn.isEmpty()) {
            List<Symbol> keys = IntStream.range(0, names.size())
                    .mapToObj(symbolAt)
                    .distinct()
                    .toList();
            plan = new Plan.Aggregate(plan, keys, List.of(keys), List.of());
        } else if (distinctOn != null) {
            List<Symbol> keys = new ArrayList<>(Lists.transform(distinctOn, symbolAt::apply));
            plan = new Plan.DistinctOn(new Enums(context).projectRanks(plan, sortKeys, keys), keys, sortKeys);
        }
        plan = sortKeys.isEmpty()
                ? plan
                : new Plan.Sort(new Enums(context).projectRanks(plan, sortKeys, new ArrayList<>(0)), sortKeys);
        plan = postponed == null ? plan : postponed.buildOutput(plan);
        if (limited) {
            plan = new Plan.Limit(
                    plan, bindRowCount(syntax.limit(), "LIMIT", outer), bindRowCount(syntax.skip(), "OFFSET", outer));
        }
        return new BoundQuery(plan, names, columns.subList(0, names.size()), domainIds);
    }

    /** Plain DISTINCT needs every item before the sort. A projection that computes nothing builds its input, whose calls are a subquery's. */
    private @Nullable PostponedCalls findPostponedCalls(Projection projection, IntFunction<Symbol> getSymbol) {
        if (orderBy.isEmpty() || (distinctOn != null && distinctOn.isEmpty()) || !projection.computesValues()) {
            return null;
        }
        Set<Symbol> keys = Stream.concat(
                        orderBy.stream().map(SortIndex::index),
                        Stream.ofNullable(distinctOn).flatMap(List::stream))
                .map(getSymbol::apply)
                .collect(Collectors.toSet());
        return PostponedCalls.findCalls((Plan.Project) projection.build(), keys);
    }

    private Expression bindRowCount(@Nullable ExpressionSyntax syntax, String clauseName, Scope outer) {
        return syntax == null
                ? Coercions.createNull(SqlType.BIGINT)
                : context.getCoercions()
                        .coerceOperand(
                                new ExpressionBinder(context, outer, Clause.of(clauseName)).bind(syntax),
                                SqlType.BIGINT,
                                clauseName,
                                syntax.offset());
    }
}
