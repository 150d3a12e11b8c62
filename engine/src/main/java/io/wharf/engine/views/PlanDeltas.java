package io.wharf.engine.views;

import io.wharf.data.ColumnDefinition;
import io.wharf.data.SqlType;
import io.wharf.data.TableDefinition;
import io.wharf.data.ViewStates;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.KeyPath;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Plans;
import io.wharf.sql.plan.Symbol;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Derives the <em>delta</em> of a plan from the changes of its tables. A delta is a list of plans with the outputs of the original and then
 * {@link #sign}, which is 1 for an added row and -1 for a removed one. A row may be both added and removed. The plans share symbols,
 * so each runs by itself.
 */
final class PlanDeltas {
    /** The earlier version of a table, and the rows that it has gained and lost since, if any. Their columns match by id. */
    record TableChange(
            TableDefinition older,
            @Nullable TableDefinition added,
            @Nullable TableDefinition removed) {}

    /** A subquery, or the inner side of an outer or lateral join. An outer row depends only on the rows that {@code link} relates to it. */
    private record Side(Plan plan, KeyPath.@Nullable Link link) {}

    final Symbol sign;
    private final RefreshTables tables;
    private final Map<Long, TableChange> changesByTableId = new HashMap<>();

    PlanDeltas(RefreshTables tables) {
        this.tables = tables;
        sign = tables.symbols.createSymbol(SqlType.BIGINT);
    }

    /** {@code tableId} is the id under which plans scan the current version. */
    void addChange(long tableId, TableChange change) {
        changesByTableId.put(tableId, change);
    }

    boolean isChanged(Plan plan) {
        return Plans.containsNode(
                plan,
                node -> node instanceof Plan.TableScan scan
                        && changesByTableId.containsKey(scan.table().id()));
    }

    static boolean readsOnlyStates(Plan plan) {
        return !Plans.containsNode(
                plan, node -> node instanceof Plan.TableScan scan && !ViewStates.isStateTable(scan.table()));
    }

    List<Plan> deriveDelta(Plan plan) {
        return deriveDelta(plan, List.of());
    }

    /** The operators above apply {@code conjuncts} to the result, so it may lack the rows that fail them. */
    private List<Plan> deriveDelta(Plan plan, List<Expression> conjuncts) {
        if (!isChanged(plan)) {
            return List.of();
        }
        return switch (plan) {
            case Plan.TableScan scan -> deriveScanDelta(scan);
            case Plan.Sort sort -> deriveDelta(sort.input());
            case Plan.Filter filter
            when !ViewQueries.hasSubquery(filter.condition()) ->
                mapTerms(
                        deriveDelta(filter.input(), addConjuncts(conjuncts, filter.condition())),
                        term -> replaceInput(filter, term));
            case Plan.Filter _, Plan.Project _, Plan.SecurityBarrier _ -> deriveRowDelta(plan);
            case Plan.SetOperation set
            when set.operator() == Plan.SetOperator.UNION && set.all() ->
                Stream.of(set.left(), set.right())
                        .flatMap(input -> deriveDelta(input).stream())
                        .map(term -> Plans.renameOutputs(term, Calls.appendElement(set.outputs(), sign)))
                        .toList();
            case Plan.Join join when isPlainInnerJoin(join) -> deriveInnerJoinDelta(join, conjuncts);
            case Plan.Join join when join.kind() == Plan.JoinKind.FULL -> deriveFullJoinDelta(join);
            case Plan.Join join
            when join.kind() == Plan.JoinKind.RIGHT ->
                mapTerms(
                        deriveRowDelta(
                                new Plan.Join(Plan.JoinKind.LEFT, join.right(), join.left(), join.condition(), false)),
                        term -> orderOutputs(term, join));
            case Plan.Join join -> deriveRowDelta(join);
            default -> subtractVersions(plan);
        };
    }

    private List<Plan> deriveScanDelta(Plan.TableScan scan) {
        TableChange change =
                Objects.requireNonNull(changesByTableId.get(scan.table().id()));
        List<Plan> terms = new ArrayList<>();
        if (change.added != null) {
            terms.add(addSign(scanVersion(scan, change.added), 1));
        }
        if (change.removed != null) {
            terms.add(addSign(scanVersion(scan, change.removed), -1));
        }
        return terms;
    }

    /** Returns the rows of {@code version} under the symbols of {@code scan}, without the columns that {@code version} lacks. */
    private Plan scanVersion(Plan.TableScan scan, TableDefinition version) {
        Map<Integer, Symbol> symbolsByColumnId = new HashMap<>();
        for (int index = 0; index < scan.columns().size(); index++) {
            symbolsByColumnId.put(
                    scan.table().columns().get(index).id(), scan.columns().get(index));
        }
        List<Symbol> columns = new ArrayList<>();
        for (ColumnDefinition column : version.columns()) {
            Symbol symbol = symbolsByColumnId.get(column.id());
            columns.add(
                    symbol != null && symbol.type().equals(column.type())
                            ? symbol
                            : tables.symbols.createSymbol(column.type()));
        }
        return new Plan.TableScan(version, List.copyOf(columns), null);
    }

    private Plan readOlderVersion(Plan plan) {
        return Plans.rewrite(
                plan,
                node -> node instanceof Plan.TableScan scan
                                && changesByTableId.containsKey(scan.table().id())
                        ? scanVersion(scan, changesByTableId.get(scan.table().id()).older)
                        : node);
    }

    /** Is right for every plan, at the cost of reading all of it twice. */
    private List<Plan> subtractVersions(Plan plan) {
        requireStates(plan);
        return List.of(addSign(plan, 1), addSign(readOlderVersion(plan), -1));
    }

    private static void requireStates(Plan plan) {
        if (!readsOnlyStates(plan)) {
            throw new FullRefreshException(
                    "a subquery or join has changed rows that no equality relates to the rows that it affects");
        }
    }

    private static boolean isPlainInnerJoin(Plan plan) {
        return plan instanceof Plan.Join join && join.kind() == Plan.JoinKind.INNER && !join.lateral();
    }

    /** The term of a changed input joins its delta with the new version of the inputs before it, and the old version of those after it. */
    private List<Plan> deriveInnerJoinDelta(Plan.Join join, List<Expression> outerConjuncts) {
        List<Plan> inputs = new ArrayList<>();
        List<Expression> conjuncts = new ArrayList<>(outerConjuncts);
        flattenJoins(join, inputs, conjuncts);
        List<Plan> terms = new ArrayList<>();
        for (Plan changed : inputs) {
            Plan delta = storeDelta(deriveDelta(changed));
            if (delta != null) {
                terms.add(orderOutputs(
                        mapJoinInputs(
                                join,
                                input -> input.equals(changed)
                                        ? delta
                                        : restrictToMatches(
                                                inputs.indexOf(input) < inputs.indexOf(changed)
                                                        ? input
                                                        : readOlderVersion(input),
                                                delta,
                                                conjuncts)),
                        join));
            }
        }
        return terms;
    }

    private static void flattenJoins(Plan plan, List<Plan> inputs, List<Expression> conjuncts) {
        if (isPlainInnerJoin(plan)) {
            conjuncts.addAll(Expressions.splitConjuncts(((Plan.Join) plan).condition()));
            Plans.getInputs(plan).forEach(input -> flattenJoins(input, inputs, conjuncts));
        } else {
            inputs.add(plan);
        }
    }

    private static Plan mapJoinInputs(Plan plan, UnaryOperator<Plan> mapper) {
        return isPlainInnerJoin(plan)
                ? Plans.mapInputs(plan, input -> mapJoinInputs(input, mapper))
                : mapper.apply(plan);
    }

    /** Returns {@code plan} without rows that the equalities among {@code conjuncts} relate to none of {@code outerRows}. */
    private Plan restrictToMatches(Plan plan, Plan outerRows, List<Expression> conjuncts) {
        KeyPath.Link link = KeyPath.findEqualities(plan, outerRows.outputs(), conjuncts);
        return link == null ? plan : restrictLink(plan, link, outerRows);
    }

    private Plan restrictLink(Plan side, KeyPath.Link link, Plan outerRows) {
        Plan inner = link.inner().plan();
        Plan restricted = collectJoinKeys(List.of(outerRows), link.outerKeys())
                .restrictPlan(inner, link.inner().keys());
        return Plans.rewrite(side, node -> node.equals(inner) ? restricted : node);
    }

    private KeyRestriction collectJoinKeys(List<Plan> rows, List<Expression> keys) {
        List<Expression> conditions = keys.stream()
                .<Expression>map(key -> new Expression.Not(new Expression.IsNull(key)))
                .toList();
        return KeyRestriction.collectKeys(tables, mapTerms(rows, plan -> Plans.addFilter(plan, conditions)), keys);
    }

    /** Joins the rows with the changed keys in both versions. */
    private List<Plan> deriveFullJoinDelta(Plan.Join join) {
        KeyPath.Link link = KeyPath.findEqualities(
                join.right(), join.left().outputs(), Expressions.splitConjuncts(join.condition()));
        if (link == null
                || ViewQueries.hasSubquery(join.condition())
                || !link.inner()
                        .getKeyTypes()
                        .equals(link.outerKeys().stream().map(Expression::type).toList())) {
            return subtractVersions(join);
        }
        List<Plan> keyPlans = new ArrayList<>();
        deriveDelta(join.left())
                .forEach(term -> keyPlans.add(Calls.projectValues(term, link.outerKeys(), tables.symbols)));
        deriveDelta(join.right())
                .forEach(term ->
                        keyPlans.add(Calls.projectValues(term, link.inner().keys(), tables.symbols)));
        if (keyPlans.isEmpty()) {
            return List.of();
        }
        KeyRestriction keys = new KeyRestriction(tables, keyPlans);
        Plan restricted = new Plan.Join(
                join.kind(),
                keys.restrictPlan(join.left(), link.outerKeys()),
                keys.restrictPlan(join.right(), link.inner().keys()),
                join.condition(),
                false);
        return List.of(addSign(restricted, 1), addSign(readOlderVersion(restricted), -1));
    }

    /**
     * For an operator that maps each row of its first input by itself, given its sides. The changed input rows meet the new sides. Then
     * the sides change one by one, and each time the old input rows that the change affects are mapped with both versions.
     */
    private List<Plan> deriveRowDelta(Plan node) {
        Plan input = Plans.getInputs(node).getFirst();
        List<Side> sides = listSides(node);
        List<Plan> inputDelta = deriveDelta(input);
        if (sides.stream().noneMatch(side -> Plans.containsNode(side.plan, Plan.TableScan.class::isInstance))) {
            return mapTerms(inputDelta, term -> orderOutputs(replaceInput(node, term), node));
        }
        List<Plan> terms = new ArrayList<>();
        Plan changedRows = storeDelta(inputDelta);
        if (changedRows != null) {
            terms.add(orderOutputs(applyOperator(node, changedRows), node));
        }
        Plan older = node;
        for (Side side : sides) {
            if (isChanged(side.plan)) {
                Plan newer = older;
                older = replaceSide(newer, side.plan, readOlderVersion(side.plan));
                Plan rows = findAffectedRows(input, side);
                if (rows != null) {
                    terms.add(orderOutputs(applyOperator(newer, addSign(rows, 1)), node));
                    terms.add(orderOutputs(applyOperator(older, addSign(rows, -1)), node));
                }
            }
        }
        return terms;
    }

    private List<Side> listSides(Plan node) {
        KeyPath path = new KeyPath(node, List.of(), List.of());
        List<Side> sides = new ArrayList<>();
        for (Expression subquery : KeyPath.listSubqueries(node)) {
            sides.add(new Side(
                    Objects.requireNonNull(Expressions.getSubquery(subquery)), path.findSubqueryLink(subquery)));
        }
        if (node instanceof Plan.Join join) {
            KeyPath.Link link = KeyPath.findEqualities(
                    join.right(), join.left().outputs(), Expressions.splitConjuncts(join.condition()));
            if (link == null && join.lateral()) {
                Expression subquery = new Expression.Exists(join.right());
                link = new KeyPath(new Plan.Filter(join.left(), subquery), List.of(), List.of())
                        .findSubqueryLink(subquery);
            }
            sides.add(new Side(join.right(), link));
        }
        return sides.stream().distinct().toList();
    }

    /** Returns the old rows of {@code input} whose results the change of {@code side} may alter. Null stands for none. */
    private @Nullable Plan findAffectedRows(Plan input, Side side) {
        Plan oldRows = readOlderVersion(input);
        KeyPath.Link link = side.link;
        if (link != null && !isChanged(removeNode(side.plan, link.inner().plan()))) {
            List<Plan> delta = deriveDelta(link.inner().plan());
            if (delta.isEmpty()) {
                return null;
            }
            KeyRestriction keys = link.nullSensitive()
                    ? KeyRestriction.collectKeys(tables, delta, link.inner().keys())
                    : collectJoinKeys(delta, link.inner().keys());
            if (!keys.hasNull()) {
                List<Plan> rows = new ArrayList<>(List.of(keys.restrictPlan(oldRows, link.outerKeys())));
                if (link.nullSensitive()) {
                    // The comparison of a NULL depends on whether the subquery is empty.
                    rows.add(new Plan.Filter(
                            oldRows, new Expression.IsNull(link.outerKeys().getFirst())));
                }
                return storeUnsigned(rows);
            }
        }
        requireStates(input);
        return storeUnsigned(List.of(oldRows));
    }

    private static Plan removeNode(Plan plan, Plan removed) {
        return Plans.rewrite(plan, node -> node.equals(removed) ? new Plan.Values(removed.outputs(), List.of()) : node);
    }

    /** Returns {@code node} over the stored {@code rows}, with its sides restricted to their matches. */
    private Plan applyOperator(Plan node, Plan rows) {
        Plan result = node;
        for (Side side : listSides(node)) {
            if (side.link != null && !side.link.nullSensitive()) {
                result = replaceSide(result, side.plan, restrictLink(side.plan, side.link, rows));
            }
        }
        return replaceInput(result, rows);
    }

    private static Plan replaceSide(Plan node, Plan side, Plan replacement) {
        UnaryOperator<Plan> replacer = plan -> plan.equals(side) ? replacement : plan;
        return Plans.mapExpressions(Plans.mapInputs(node, replacer), expression -> mapSubqueries(expression, replacer));
    }

    private static Expression mapSubqueries(Expression expression, UnaryOperator<Plan> mapper) {
        return Expressions.mapSubquery(
                Expressions.mapOperands(expression, operand -> mapSubqueries(operand, mapper)), mapper);
    }

    /** Returns {@code node} with {@code term} as its first input, and with the sign among its outputs. */
    private Plan replaceInput(Plan node, Plan term) {
        return switch (node) {
            case Plan.Project project ->
                new Plan.Project(
                        term,
                        Calls.appendElement(project.assignments(), new Plan.Assignment(sign, Calls.readSymbol(sign))));
            case Plan.Join join -> new Plan.Join(join.kind(), term, join.right(), join.condition(), join.lateral());
            default -> Plans.mapInputs(node, _ -> term);
        };
    }

    /** Returns a scan of the rows of {@code terms}, or null if there are none. */
    @Nullable
    Plan storeDelta(List<Plan> terms) {
        if (terms.isEmpty()) {
            return null;
        }
        RefreshTables.StoredRows rows = tables.storeRows(terms);
        return rows.rowCount() == 0
                ? null
                : tables.scanTable(rows.table(), terms.getFirst().outputs());
    }

    Plan addSign(Plan plan, long value) {
        return Plans.appendOutputs(plan, List.of(new Plan.Assignment(sign, Calls.createInteger(value))));
    }

    /** The stored sign gives a column to rows that have none. */
    private @Nullable Plan storeUnsigned(List<Plan> plans) {
        RefreshTables.StoredRows rows = tables.storeRows(mapTerms(plans, plan -> addSign(plan, 1)));
        return rows.rowCount() == 0
                ? null
                : tables.scanTable(rows.table(), plans.getFirst().outputs());
    }

    private Plan orderOutputs(Plan term, Plan original) {
        return Plans.selectOutputs(term, Calls.appendElement(original.outputs(), sign));
    }

    private static List<Plan> mapTerms(List<Plan> terms, UnaryOperator<Plan> mapper) {
        return terms.stream().map(mapper).toList();
    }

    private static List<Expression> addConjuncts(List<Expression> conjuncts, Expression condition) {
        return Stream.concat(conjuncts.stream(), Expressions.splitConjuncts(condition).stream())
                .toList();
    }
}
