package io.wharf.sql.binder;

import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.sql.ast.ExpressionSyntax;
import io.wharf.sql.ast.QualifiedName;
import io.wharf.sql.ast.QuerySyntax;
import io.wharf.sql.ast.TableSyntax;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.Plan;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/** Binds one SELECT. Its nodes are, bottom up: FROM, WHERE, grouping, HAVING, windows, set-returning calls, the rest. */
final class SelectBinder {
    private static final int MAX_OUTPUT_COUNT = 1664;

    private final BindContext context;
    private final QuerySyntax.Select select;
    private final Scope outer;
    private final FromBinder.Source source;
    private final Aggregation aggregation;
    private final Windows windows;
    private final SetReturningCalls setCalls;
    private final ExpressionBinder binder;

    SelectBinder(BindContext context, QuerySyntax.Select select, Scope outer) {
        this.context = context;
        this.select = select;
        this.outer = outer;
        this.source = new FromBinder(context, outer).bindTables(select.from());
        this.aggregation = new Aggregation(context, source.namespace(), source.plan());
        this.windows = new Windows(context, select.windows());
        this.setCalls = new SetReturningCalls(context);
        context.getRepeatedSubqueries().recordRelationNames(source.namespace());
        this.binder = new ExpressionBinder(
                context,
                outer.createChild(source.namespace()),
                new Clause("SELECT", aggregation, windows, setCalls, null));
    }

    static Plan createFilter(Plan input, Expression condition) {
        return condition.equals(Expressions.TRUE) ? input : new Plan.Filter(input, condition);
    }

    /** {@code query} supplies ORDER BY and LIMIT. */
    BoundQuery bindSelect(QuerySyntax query) {
        return select.groupingSets() != null && select.groupingSets().size() > 1
                ? context.bindWithGroupingSets(() -> bindClauses(query))
                : bindClauses(query);
    }

    private BoundQuery bindClauses(QuerySyntax query) {
        SelectList selectList = new SelectList(context, binder.bindSelectItems(select.items()));
        if (selectList.getExpressions().size() > MAX_OUTPUT_COUNT) {
            throw new WharfException(
                    SqlState.TOO_MANY_COLUMNS, "target lists can have at most " + MAX_OUTPUT_COUNT + " entries");
        }
        Plan plan = createFilter(
                source.plan(), binder.withClause(Clause.of("WHERE")).bindCondition(select.where(), "WHERE"));
        Expression having = binder.withClause(binder.getClause().allowOnlyAggregates("HAVING"))
                .bindCondition(select.having(), "HAVING");
        selectList.addRepeatedCalls(aggregation.getCalls().shareVolatileCalls());
        selectList.addRepeatedCalls(windows.getCalls().shareVolatileCalls());
        selectList.bindOrderBy(query.orderBy(), binder);
        if (select.distinctOn() != null) {
            selectList.bindDistinct(select.distinctOn(), binder);
        }
        if (aggregation.hasCalls() && select.from().stream().anyMatch(this::isRecursiveReference)) {
            throw new WharfException(
                    SqlState.INVALID_RECURSION,
                    "aggregate functions are not allowed in a recursive query's recursive term");
        }
        if (select.groupingSets() != null || select.having() != null || aggregation.hasCalls()) {
            plan = groupRows(plan, selectList, having);
        }
        plan = selectList.expandSetCalls(windows.buildPlan(plan), setCalls);
        return selectList.buildQuery(plan, query, outer);
    }

    private boolean isRecursiveReference(TableSyntax table) {
        return switch (table) {
            case TableSyntax.NamedTable(QualifiedName name, var _) -> {
                CommonTables.Entry entry =
                        name.getQualifier() == null ? outer.findCommonTable(name.getLastPart()) : null;
                yield entry != null && !entry.isBound();
            }
            case TableSyntax.JoinedTable join ->
                isRecursiveReference(join.left()) || isRecursiveReference(join.right());
            case TableSyntax.AliasedJoin aliased -> isRecursiveReference(aliased.join());
            default -> false;
        };
    }

    private Plan groupRows(Plan rows, SelectList selectList, Expression having) {
        List<List<Expression>> sets = bindGroupingSets(selectList);
        Projection projection = new Projection(
                context,
                setCalls.buildPlan(rows, sets.stream().flatMap(List::stream).toList(), null));
        aggregation.setGroupingSets(sets, projection);
        selectList.getExpressions().replaceAll(aggregation::rewriteOverGroups);
        windows.mapExpressions(aggregation::rewriteOverGroups);
        setCalls.mapExpressions(aggregation::rewriteOverGroups);
        Expression groupCondition = aggregation.rewriteOverGroups(having);
        return createFilter(aggregation.buildPlan(projection), groupCondition);
    }

    private List<List<Expression>> bindGroupingSets(SelectList selectList) {
        // The expansion of ROLLUP and CUBE repeats syntax nodes, each of which must be bound once.
        IdentityHashMap<ExpressionSyntax, Expression> keys = new IdentityHashMap<>();
        Set<Set<Expression>> seenSets = new HashSet<>();
        List<List<Expression>> sets = new ArrayList<>();
        for (List<ExpressionSyntax> syntaxes :
                Objects.requireNonNullElse(select.groupingSets(), List.of(List.<ExpressionSyntax>of()))) {
            List<Expression> set = syntaxes.stream()
                    .map(syntax -> keys.computeIfAbsent(syntax, _ -> bindGroupingKey(syntax, selectList)))
                    .toList();
            if (seenSets.add(Set.copyOf(set)) || !select.distinctGroupingSets()) {
                sets.add(set);
            }
        }
        if (select.groupingSets() != null && select.groupingSets().size() > 1) {
            checkKeyAliases(select.groupingSets(), keys, selectList);
            checkKeyForms(keys.values());
        }
        return sets;
    }

    /** To PostgreSQL, a simple CASE and the searched CASE that it is lowered to are two keys. */
    private void checkKeyForms(Collection<Expression> keys) {
        Map<Expression, List<String>> formsByKey = new HashMap<>();
        for (Expression key : keys) {
            List<String> forms = context.listWrittenForms(key);
            if (!formsByKey.computeIfAbsent(key, _ -> forms).equals(forms)) {
                throw WharfException.createUnsupported("one expression written in two forms in grouping sets");
            }
        }
    }

    /** To PostgreSQL, two outputs with one expression are two keys, of which a grouping set can make only one NULL. */
    private void checkKeyAliases(
            List<List<ExpressionSyntax>> sets,
            IdentityHashMap<ExpressionSyntax, Expression> keys,
            SelectList selectList) {
        Map<Integer, Set<Integer>> setIndexesByOutput = new HashMap<>();
        for (int setIndex = 0; setIndex < sets.size(); setIndex++) {
            for (ExpressionSyntax syntax : sets.get(setIndex)) {
                int namedIndex = namesInputColumn(syntax) ? -1 : selectList.findOutputIndex(syntax, "GROUP BY");
                int outputIndex = namedIndex >= 0
                        ? namedIndex
                        : selectList.getExpressions().indexOf(keys.get(syntax));
                if (outputIndex >= 0) {
                    setIndexesByOutput
                            .computeIfAbsent(outputIndex, _ -> new HashSet<>())
                            .add(setIndex);
                }
            }
        }
        Map<Expression, Set<Integer>> setIndexesByKey = new HashMap<>();
        setIndexesByOutput.forEach((outputIndex, setIndexes) -> {
            Set<Integer> previous =
                    setIndexesByKey.put(selectList.getExpressions().get(outputIndex), setIndexes);
            if (previous != null && !previous.equals(setIndexes)) {
                throw WharfException.createUnsupported(
                        "one expression under two output names in different grouping sets");
            }
        });
    }

    private boolean namesInputColumn(ExpressionSyntax syntax) {
        return syntax instanceof ExpressionSyntax.ColumnReference column
                && source.namespace().fields().stream()
                        .anyMatch(field -> field.name().equals(column.name().getLastPart()));
    }

    private Expression bindGroupingKey(ExpressionSyntax syntax, SelectList selectList) {
        Expression output = namesInputColumn(syntax) ? null : selectList.findOutput(syntax, "GROUP BY");
        Expression key = output != null
                ? output
                : binder.withClause(new Clause("GROUP BY", null, null, setCalls, null))
                        .bindTyped(syntax);
        if (aggregation.isReferencedBy(key)) {
            throw context.createError(
                    SqlState.GROUPING_ERROR, "aggregate functions are not allowed in GROUP BY", syntax.offset());
        } else if (windows.isReferencedBy(key)) {
            throw context.createError(
                    SqlState.WINDOWING_ERROR, "window functions are not allowed in GROUP BY", syntax.offset());
        }
        Comparisons.checkComparable(key.type(), false);
        return key;
    }
}
