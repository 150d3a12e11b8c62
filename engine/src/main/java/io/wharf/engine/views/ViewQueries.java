package io.wharf.engine.views;

import com.google.common.annotations.VisibleForTesting;
import io.wharf.data.SqlType;
import io.wharf.data.TypeKind;
import io.wharf.sql.function.ScalarFunction;
import io.wharf.sql.function.Volatility;
import io.wharf.sql.plan.Determinism;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Plans;
import io.wharf.sql.plan.Symbol;
import io.wharf.sql.plan.SymbolAllocator;
import io.wharf.sql.plan.SymbolMapper;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Brings the query of a view into the form that {@link PlanDeltas} expects. */
final class ViewQueries {
    private static final Set<String> USER_FUNCTION_NAMES = Set.of("current_user", "current_role", "user");

    /** With one argument, these read the clock. */
    private static final Set<String> CLOCK_FUNCTION_NAMES = Set.of("age", "current_time", "current_timestamp");

    private ViewQueries() {}

    /** Returns why the result of {@code query} can change while its tables, the time zone and the user do not. */
    static Optional<String> findUntracedInput(Plan query) {
        List<String> reasons = new ArrayList<>();
        Plans.forEachNode(query, node -> {
            if (node instanceof Plan.InputRelation) {
                reasons.add("the query reads a system table");
            }
            Plans.getExpressions(node)
                    .forEach(expression -> Expressions.forEachNode(expression, part -> {
                        if (part instanceof Expression.Call call && !isRepeatable(call.function())) {
                            reasons.add("the query calls %s, which is volatile or depends on the time or the session"
                                    .formatted(call.function().name()));
                        }
                    }));
        });
        return reasons.stream().findFirst();
    }

    /** A stable function qualifies if it is so only for converting its arguments from or to the session's time zone. */
    @VisibleForTesting
    static boolean isRepeatable(ScalarFunction function) {
        if (function.volatility() != Volatility.STABLE) {
            return function.volatility() == Volatility.IMMUTABLE;
        }
        return USER_FUNCTION_NAMES.contains(function.name())
                || (!function.argumentTypes().isEmpty()
                        && !(CLOCK_FUNCTION_NAMES.contains(function.name())
                                && function.argumentTypes().size() == 1)
                        && Stream.concat(function.argumentTypes().stream(), Stream.of(function.resultType()))
                                .anyMatch(type -> getScalarKind(type).hasTimeZone()));
    }

    /** Returns whether a call or a cast of {@code query} may depend on the session's time zone. */
    static boolean usesTimeZone(Plan query) {
        Predicate<Expression> hasZone = value -> getScalarKind(value.type()).hasTimeZone();
        Predicate<Expression> usesZone = part -> part instanceof Expression.Call call
                ? call.function().volatility() == Volatility.STABLE
                : part instanceof Expression.Cast cast && (hasZone.test(cast) || hasZone.test(cast.operand()));
        return Plans.containsNode(
                query,
                node -> (!(node instanceof Plan.Project || node instanceof Plan.Filter)
                                && readsZonedArgument(node, hasZone))
                        || Plans.getExpressions(node).stream()
                                .anyMatch(value -> Expressions.anyMatch(value, usesZone)));
    }

    /** As in {@code json_agg} and {@code generate_series}. */
    private static boolean readsZonedArgument(Plan node, Predicate<Expression> hasZone) {
        return Plans.getExpressions(node).stream().anyMatch(hasZone)
                || Calls.readSymbols(List.copyOf(Plans.getReferencedSymbols(node))).stream()
                        .anyMatch(hasZone);
    }

    private static TypeKind getScalarKind(SqlType type) {
        return Objects.requireNonNullElse(type.elementType(), type).kind();
    }

    /** Returns {@code query} without common tables and unread columns. Throws if it has an operator without an incremental form. */
    static Plan normalizeQuery(Plan query, SymbolAllocator symbols) {
        Plan inlined =
                Plans.rewrite(query, node -> node instanceof Plan.With with ? inlineTables(with, symbols) : node);
        Plan pruned = pruneColumns(Plans.rewrite(inlined, ViewQueries::normalizeNode), query.outputs());
        checkOperators(pruned);
        return pruned;
    }

    private static Plan inlineTables(Plan.With with, SymbolAllocator symbols) {
        Plan body = with.input();
        for (Plan.CommonTable table : with.tables().reversed()) {
            if (table.recursive()) {
                throw new FullRefreshException("the query is recursive");
            } else if (!Determinism.isRepeatable(table.query())) {
                throw new FullRefreshException("the query reads a WITH query twice whose rows depend on their order");
            }
            body = Plans.rewrite(
                    body,
                    node -> node instanceof Plan.CommonTableScan scan && scan.id() == table.id()
                            ? Plans.renameOutputs(SymbolMapper.copyPlan(table.query(), symbols), scan.outputs())
                            : node);
        }
        return body;
    }

    /** Makes UNION an aggregation, and moves the subqueries of filters and inner joins above their other conditions. */
    private static Plan normalizeNode(Plan node) {
        return switch (node) {
            case Plan.SetOperation set
            when set.operator() == Plan.SetOperator.UNION && !set.all() ->
                Calls.groupRows(
                        new Plan.SetOperation(set.operator(), true, set.left(), set.right(), set.outputs()),
                        set.outputs(),
                        List.of());
            case Plan.Join join
            when join.kind() == Plan.JoinKind.INNER && hasSubquery(join.condition()) ->
                normalizeNode(new Plan.Filter(
                        new Plan.Join(join.kind(), join.left(), join.right(), Expressions.TRUE, join.lateral()),
                        join.condition()));
            case Plan.Filter filter
            when hasSubquery(filter.condition()) -> {
                Map<Boolean, List<Expression>> conjuncts = Expressions.splitConjuncts(filter.condition()).stream()
                        .collect(Collectors.partitioningBy(ViewQueries::hasSubquery));
                yield new Plan.Filter(
                        Plans.addFilter(filter.input(), Objects.requireNonNull(conjuncts.get(false))),
                        Expressions.combineConjuncts(Objects.requireNonNull(conjuncts.get(true))));
            }
            default -> node;
        };
    }

    static boolean hasSubquery(Expression expression) {
        return Expressions.anyMatch(expression, part -> Expressions.getSubquery(part) != null);
    }

    /** Returns {@code plan} with a projection to the read columns above each scan, and without unread assignments. */
    private static Plan pruneColumns(Plan plan, Collection<Symbol> needed) {
        if (plan instanceof Plan.TableScan scan) {
            return new Plan.Project(
                    scan,
                    Plans.passSymbols(
                            scan.columns().stream().filter(needed::contains).toList()));
        }
        Plan node = Plans.mapExpressions(
                plan instanceof Plan.Project project
                        ? new Plan.Project(
                                project.input(),
                                project.assignments().stream()
                                        .filter(item -> needed.contains(item.symbol()))
                                        .toList())
                        : plan,
                ViewQueries::pruneSubqueries);
        Set<Symbol> inputSymbols = new HashSet<>(Plans.getReferencedSymbols(node));
        inputSymbols.addAll(needed);
        if (node instanceof Plan.Join join && join.lateral()) {
            inputSymbols.addAll(Plans.getFreeSymbols(join.right()));
        }
        return Plans.mapInputs(node, input -> pruneColumns(input, inputSymbols));
    }

    private static Expression pruneSubqueries(Expression expression) {
        return Expressions.mapSubquery(
                Expressions.mapOperands(expression, ViewQueries::pruneSubqueries),
                query -> pruneColumns(query, expression instanceof Expression.Exists ? List.of() : query.outputs()));
    }

    /** A correlated subquery is evaluated whole for each affected row, so it may have any operator. */
    private static void checkOperators(Plan query) {
        Plans.forEachNode(query, node -> {
            if ((node instanceof Plan.Window || node instanceof Plan.Limit)
                    && Plans.getFreeSymbols(node).isEmpty()) {
                throw new FullRefreshException(
                        node instanceof Plan.Window
                                ? "the query has a window function"
                                : "the query has LIMIT or OFFSET");
            }
        });
    }
}
