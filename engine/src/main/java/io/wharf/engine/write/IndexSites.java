package io.wharf.engine.write;

import io.wharf.data.TypeKind;
import io.wharf.sql.command.Write;
import io.wharf.sql.plan.ComparisonOperator;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Plans;
import io.wharf.sql.plan.Symbol;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;

/** Finds the {@link IndexSite}s of a write. */
final class IndexSites {
    private final long targetTableId;
    private final List<Plan.CommonTable> commonTables;
    private final List<Plan> nodes;
    private final Plan.Filter restriction;

    /** The columns of the restricted target rows. It is empty if the restriction applies to a source instead. */
    private final List<Symbol> targetSymbols;

    IndexSites(Write write) {
        Plan plan = Objects.requireNonNull(write.keyRestricted());
        targetTableId = write.table().id();
        commonTables = plan instanceof Plan.With with ? with.tables() : List.of();
        nodes = listNodes(plan);
        restriction = (Plan.Filter)
                nodes.stream().filter(IndexSites::isRestriction).findFirst().orElseThrow();
        targetSymbols = restriction.input() instanceof Plan.TableScan scan && scan.rowAddress() != null
                ? scan.outputs()
                : List.of();
    }

    static List<Plan> listNodes(Plan plan) {
        List<Plan> nodes = new ArrayList<>();
        Plans.forEachNode(plan, nodes::add);
        return nodes;
    }

    /** Returns the filter that keeps the rows with the changed keys. */
    Plan.Filter getRestriction() {
        return restriction;
    }

    /** Returns sites of which none contains another. */
    List<IndexSite> listSites() {
        List<IndexSite> candidates = new ArrayList<>();
        findSourceSite(restriction.input(), ((Expression.SubqueryComparison) restriction.condition()).operands())
                .ifPresent(candidates::add);
        for (Plan node : nodes) {
            if (node instanceof Plan.Filter filter && !targetSymbols.isEmpty()) {
                findJoinSite(filter).ifPresent(candidates::add);
            }
            Plans.getExpressions(node)
                    .forEach(expression -> Expressions.forEachNode(
                            expression, part -> findSubquerySite(part).ifPresent(candidates::add)));
        }
        List<IndexSite> sites = new ArrayList<>();
        Set<Plan> coveredNodes = Collections.newSetFromMap(new IdentityHashMap<>());
        commonTables.forEach(table -> coveredNodes.addAll(listNodes(table.query())));
        for (IndexSite site : candidates) {
            List<Plan> siteNodes = listNodes(site.input());
            if (siteNodes.stream().noneMatch(coveredNodes::contains)
                    && siteNodes.stream().anyMatch(IndexSites::isUnboundedInput)) {
                sites.add(site);
                coveredNodes.addAll(siteNodes);
            }
        }
        return sites;
    }

    /** Returns whether {@code plan} can run by itself, with the statement's common tables, and does not read the target. */
    boolean isIndependent(Plan plan) {
        List<Plan> parts = listNodes(addCommonTables(plan));
        Set<Integer> definedIds = new HashSet<>();
        parts.stream()
                .filter(Plan.With.class::isInstance)
                .forEach(with -> ((Plan.With) with).tables().forEach(table -> definedIds.add(table.id())));
        return Plans.getFreeSymbols(plan).isEmpty()
                && parts.stream().noneMatch(part -> switch (part) {
                    case Plan.TableScan scan -> scan.table().id() == targetTableId;
                    case Plan.CommonTableScan scan -> !definedIds.contains(scan.id());
                    case Plan.InputRelation input -> input.name().equals(Write.RESTRICTED_KEYS_NAME);
                    default -> false;
                });
    }

    /** Returns {@code plan} with the statement's common tables if it refers to any. */
    Plan addCommonTables(Plan plan) {
        return !commonTables.isEmpty() && listNodes(plan).stream().anyMatch(Plan.CommonTableScan.class::isInstance)
                ? new Plan.With(commonTables, plan)
                : plan;
    }

    /** Follows the key of a MERGE or upsert down its source, to the largest part that does not read the target. */
    private Optional<IndexSite> findSourceSite(Plan plan, List<Expression> keys) {
        if (isIndependent(plan)) {
            return Optional.of(new IndexSite(plan, addCommonTables(plan), keys, null, false));
        }
        List<Plan> inputs = switch (plan) {
            case Plan.Filter _, Plan.Project _ -> Plans.getInputs(plan);
            case Plan.Join join when join.kind() == Plan.JoinKind.INNER -> Plans.getInputs(join);
            case Plan.Join join when join.kind() == Plan.JoinKind.LEFT -> List.of(join.left());
            default -> List.of();
        };
        Map<Symbol, Expression> definitions = new HashMap<>();
        if (plan instanceof Plan.Project project) {
            project.assignments().forEach(assignment -> definitions.put(assignment.symbol(), assignment.expression()));
        }
        List<Expression> inputKeys = keys.stream()
                .map(key -> Expressions.replaceColumns(key, definitions))
                .toList();
        return inputs.stream()
                .filter(input -> inputKeys.stream().allMatch(key -> isKeyOver(key, input.outputs())))
                .findFirst()
                .flatMap(input -> findSourceSite(input, inputKeys));
    }

    /** Matches the other tables of UPDATE FROM and DELETE USING, and the tables of a correlated subquery. */
    private Optional<IndexSite> findJoinSite(Plan.Filter filter) {
        boolean joinsTarget =
                filter.input() instanceof Plan.Join join && join.left().equals(restriction);
        Plan input = joinsTarget ? ((Plan.Join) filter.input()).right() : filter.input();
        List<Expression> keys = new ArrayList<>();
        List<Expression> probes = new ArrayList<>();
        List<Expression> ownConjuncts = new ArrayList<>();
        for (Expression conjunct : Expressions.splitConjuncts(filter.condition())) {
            if (isIndependent(new Plan.Filter(input, conjunct))) {
                ownConjuncts.add(conjunct);
            } else if (conjunct instanceof Expression.Comparison comparison
                    && comparison.operator() == ComparisonOperator.EQUAL) {
                List<Expression> operands = List.of(comparison.left(), comparison.right());
                for (List<Expression> pair : List.of(operands, operands.reversed())) {
                    if (isKeyOver(pair.getFirst(), input.outputs()) && isKeyOver(pair.getLast(), targetSymbols)) {
                        keys.add(pair.getFirst());
                        probes.add(pair.getLast());
                    }
                }
            }
        }
        return isIndependent(input) && (joinsTarget || !keys.isEmpty())
                ? Optional.of(new IndexSite(
                        input,
                        addCommonTables(new Plan.Filter(input, Expressions.combineConjuncts(ownConjuncts))),
                        keys,
                        probes,
                        false))
                : Optional.empty();
    }

    /** Matches {@code IN}, {@code NOT IN} and scalar subqueries that are not correlated. */
    private Optional<IndexSite> findSubquerySite(Expression expression) {
        Plan query = Expressions.getSubquery(expression);
        if (query == null || !isIndependent(query)) {
            return Optional.empty();
        }
        if (expression instanceof Expression.SubqueryComparison comparison
                && comparison.operator() == (comparison.all() ? ComparisonOperator.NOT_EQUAL : ComparisonOperator.EQUAL)
                && comparison.operands().stream().allMatch(operand -> isKeyOver(operand, targetSymbols))
                && (comparison.operands().size() == 1
                        || comparison
                                .operands()
                                .equals(((Expression.SubqueryComparison) restriction.condition()).operands()))) {
            List<Expression> keys = query.outputs().stream()
                    .<Expression>map(Expression.Column::new)
                    .toList();
            return Optional.of(new IndexSite(query, addCommonTables(query), keys, comparison.operands(), true));
        }
        return expression instanceof Expression.ScalarSubquery
                ? Optional.of(new IndexSite(query, addCommonTables(query), List.of(), List.of(), false))
                : Optional.empty();
    }

    /** An index evaluates a key for all rows, also those that a condition would have excluded, and compares boxed values. */
    private static boolean isKeyOver(Expression key, List<Symbol> symbols) {
        Set<Symbol> referenced = Expressions.getReferencedSymbols(key);
        return !referenced.isEmpty()
                && symbols.containsAll(referenced)
                && Expressions.isRepeatable(key)
                && !Expressions.mayRejectInput(key)
                && key.type().kind() != TypeKind.JSONB
                && key.type().kind() != TypeKind.ARRAY;
    }

    private static boolean isUnboundedInput(Plan node) {
        return node instanceof Plan.TableScan
                || node instanceof Plan.TableFunction
                || node instanceof Plan.CommonTableScan
                || (node instanceof Plan.Values values && values.rows().size() > 1);
    }

    private static boolean isRestriction(Plan node) {
        return node instanceof Plan.Filter filter
                && filter.condition() instanceof Expression.SubqueryComparison comparison
                && comparison.query() instanceof Plan.InputRelation input
                && input.name().equals(Write.RESTRICTED_KEYS_NAME);
    }
}
