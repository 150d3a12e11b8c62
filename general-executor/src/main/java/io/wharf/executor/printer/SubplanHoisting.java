package io.wharf.executor.printer;

import io.wharf.data.SqlType;
import io.wharf.optimizer.rewrite.LiveSymbols;
import io.wharf.sql.plan.Determinism;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Plans;
import io.wharf.sql.plan.Symbol;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/**
 * Moves the uncorrelated subplans whose runs may differ out of correlated subqueries, into common tables. If a correlated subquery
 * has any of the {@link VolatileNodes}, DuckDB runs all of it for each outer row.
 */
final class SubplanHoisting {
    private final Predicate<Plan> isCorrelated;
    private final Function<SqlType, Symbol> createSymbol;
    private final VolatileNodes volatileNodes;
    private final Set<Symbol> liveSymbols;

    /** The ids of the complete common tables outside correlated subqueries. A hoisted subplan can read only these. */
    private final Set<Integer> visibleTableIds = new HashSet<>();

    private SubplanHoisting(
            Plan root,
            VolatileNodes volatileNodes,
            Predicate<Plan> isCorrelated,
            Function<SqlType, Symbol> createSymbol) {
        this.isCorrelated = isCorrelated;
        this.createSymbol = createSymbol;
        this.volatileNodes = volatileNodes;
        this.liveSymbols = LiveSymbols.findLiveSymbols(root);
    }

    static Plan rewritePlan(Plan plan, Predicate<Plan> isCorrelated, Function<SqlType, Symbol> createSymbol) {
        VolatileNodes volatileNodes = new VolatileNodes(plan);
        if (!volatileNodes.containsVolatileNode(plan)) {
            return plan;
        }
        List<Plan.CommonTable> tables = new ArrayList<>();
        Plan body = new SubplanHoisting(plan, volatileNodes, isCorrelated, createSymbol).rewriteOuterNode(plan, tables);
        return tables.isEmpty() ? body : new Plan.With(tables, body);
    }

    /** Rewrites a node outside all correlated subqueries. {@code tables} are those of the nearest enclosing WITH. */
    private Plan rewriteOuterNode(Plan node, List<Plan.CommonTable> tables) {
        if (node instanceof Plan.With with) {
            List<Plan.CommonTable> ownTables = new ArrayList<>();
            for (Plan.CommonTable table : with.tables()) {
                Plan query = rewriteOuterNode(table.query(), ownTables);
                ownTables.add(new Plan.CommonTable(table.id(), query, table.recursive()));
                visibleTableIds.add(table.id());
            }
            Plan input = rewriteOuterNode(with.input(), ownTables);
            return new Plan.With(ownTables, input);
        }
        return Plans.mapExpressions(
                Plans.mapInputs(
                        node,
                        input -> isLateralInput(node, input)
                                ? rewriteSubquery(input, true, tables)
                                : rewriteOuterNode(input, tables)),
                expression -> mapSubqueries(expression, (query, isJoin) -> rewriteSubquery(query, isJoin, tables)));
    }

    private Plan rewriteSubquery(Plan query, boolean isJoin, List<Plan.CommonTable> tables) {
        if (!volatileNodes.containsVolatileNode(query)) {
            return query;
        }
        return isCorrelated.test(query) ? rewriteInnerNode(query, isJoin, tables) : rewriteOuterNode(query, tables);
    }

    /**
     * Rewrites a node of a correlated subquery.
     *
     * @param runsOnce whether PostgreSQL calls the volatile functions of an uncorrelated {@code node} for only one outer row: in a
     *     common table, a nested subquery, or the FROM list of a subquery that it turns into a join
     */
    private Plan rewriteInnerNode(Plan node, boolean runsOnce, List<Plan.CommonTable> tables) {
        if (Determinism.isRepeatable(node) && !volatileNodes.containsVolatileNode(node)) {
            return node;
        }
        if ((runsOnce || !Plans.isVolatile(node)) && canHoist(node)) {
            MaterializedSubplan subplan =
                    MaterializedSubplan.materializePlan(rewriteOuterNode(node, tables), liveSymbols, createSymbol);
            tables.add(subplan.table());
            return subplan.scan();
        }
        boolean isFlattened = node instanceof Plan.Filter
                || node instanceof Plan.Join
                || (node instanceof Plan.Project && !Determinism.isArbitrary(node));
        return Plans.mapExpressions(
                Plans.mapInputs(node, input -> {
                    if (node instanceof Plan.With with && !input.equals(with.input())) {
                        boolean isRecursive = with.tables().stream()
                                .anyMatch(table ->
                                        table.recursive() && table.query().equals(input));
                        return isRecursive
                                ? Plans.mapInputs(input, term -> rewriteInnerNode(term, false, tables))
                                : rewriteInnerNode(input, true, tables);
                    }
                    return rewriteInnerNode(
                            input,
                            (runsOnce && isFlattened) || (isLateralInput(node, input) && isCorrelated.test(input)),
                            tables);
                }),
                expression -> mapSubqueries(
                        expression,
                        (query, isJoin) -> rewriteInnerNode(query, isJoin || !isCorrelated.test(query), tables)));
    }

    private boolean canHoist(Plan subplan) {
        Set<Integer> tableIds = new HashSet<>(visibleTableIds);
        Plans.forEachNode(subplan, node -> {
            if (node instanceof Plan.With with) {
                with.tables().forEach(table -> tableIds.add(table.id()));
            }
        });
        return !(subplan instanceof Plan.TableFunction)
                && !isCorrelated.test(subplan)
                && !Plans.containsNode(
                        subplan, node -> node instanceof Plan.CommonTableScan scan && !tableIds.contains(scan.id()));
    }

    private static boolean isLateralInput(Plan node, Plan input) {
        return node instanceof Plan.Join join && join.lateral() && input.equals(join.right());
    }

    /** Applies {@code mapper} to each outermost subquery, and to whether that belongs to EXISTS, IN or ANY. */
    private static Expression mapSubqueries(Expression expression, BiFunction<Plan, Boolean, Plan> mapper) {
        return Expressions.mapSubquery(
                Expressions.mapOperands(expression, operand -> mapSubqueries(operand, mapper)),
                query -> expression instanceof Expression.Exists
                        ? mapExistsInput(query, input -> mapper.apply(input, true))
                        : mapper.apply(query, expression instanceof Expression.SubqueryComparison));
    }

    /** PostgreSQL turns an EXISTS into a join regardless of its select list, ORDER BY and LIMIT. */
    private static Plan mapExistsInput(Plan query, UnaryOperator<Plan> mapper) {
        return query instanceof Plan.Project || query instanceof Plan.Sort || query instanceof Plan.Limit
                ? Plans.mapInputs(query, input -> mapExistsInput(input, mapper))
                : mapper.apply(query);
    }
}
