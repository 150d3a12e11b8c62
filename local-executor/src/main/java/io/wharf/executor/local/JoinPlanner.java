package io.wharf.executor.local;

import static io.wharf.executor.local.JoinConditions.addFilter;
import static io.wharf.executor.local.JoinConditions.findJoinKeys;
import static io.wharf.executor.local.JoinConditions.isConstant;
import static io.wharf.executor.local.JoinConditions.rejectsNulls;
import static io.wharf.executor.local.JoinConditions.takeConditions;

import com.google.common.base.Suppliers;
import io.wharf.data.ColumnDefinition;
import io.wharf.data.TableDefinition;
import io.wharf.executor.local.operator.FullJoinOperator;
import io.wharf.executor.local.operator.JoinStep;
import io.wharf.executor.local.operator.LateralStep;
import io.wharf.executor.local.operator.Pipeline;
import io.wharf.executor.local.runtime.FallbackException;
import io.wharf.executor.local.runtime.Operator;
import io.wharf.executor.local.scan.TableAccess;
import io.wharf.executor.vector.Vectors;
import io.wharf.sql.plan.ComparisonOperator;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Plans;
import io.wharf.sql.plan.Symbol;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;

/** Compiles a tree of joins into a driving input followed by one {@link JoinStep} for each other input. */
final class JoinPlanner {
    private final Planner planner;
    private final JoinLookupPlanner lookups;
    private final List<Plan> inputs = new ArrayList<>();
    private final List<Expression> conditions = new ArrayList<>();

    JoinPlanner(Planner planner) {
        this.planner = planner;
        this.lookups = new JoinLookupPlanner(planner);
    }

    Operator compileJoin(Plan.Join join, List<Expression> outerConditions) {
        if (Planner.isVolatile(join.condition())) {
            throw new FallbackException("a volatile join");
        }
        conditions.addAll(outerConditions);
        if (isCorrelated(join)) {
            return compileLateralJoin(join);
        }
        return switch (simplifyKind(join)) {
            case LEFT -> compileLeftJoin(join.left(), join.right(), join.condition());
            case RIGHT -> compileLeftJoin(join.right(), join.left(), join.condition());
            case INNER -> compileInnerJoins(join);
            case FULL -> planner.appendFilters(compileFullJoin(join), conditions);
        };
    }

    /** An outer join is an inner one if a condition above it rejects the rows that it pads with NULLs. */
    private Plan.JoinKind simplifyKind(Plan.Join join) {
        Predicate<Plan> allowsPadding =
                input -> conditions.stream().noneMatch(condition -> rejectsNulls(condition, input.outputs()));
        boolean isFull = join.kind() == Plan.JoinKind.FULL;
        boolean padsRight = (isFull || join.kind() == Plan.JoinKind.LEFT) && allowsPadding.test(join.right());
        boolean padsLeft = (isFull || join.kind() == Plan.JoinKind.RIGHT) && allowsPadding.test(join.left());
        if (padsLeft) {
            return padsRight ? Plan.JoinKind.FULL : Plan.JoinKind.RIGHT;
        }
        return padsRight ? Plan.JoinKind.LEFT : Plan.JoinKind.INNER;
    }

    private static boolean isCorrelated(Plan.Join join) {
        return join.lateral()
                && (join.right() instanceof Plan.TableFunction
                        || !Collections.disjoint(
                                Plans.getFreeSymbols(join.right()), join.left().outputs()));
    }

    private Operator compileLateralJoin(Plan.Join join) {
        if (Plans.isVolatile(join.right())) {
            throw new FallbackException("a volatile lateral join");
        }
        planner.prepareExpression(join.condition());
        Operator left = planner.compilePlan(
                join.left(), takeConditions(conditions, join.right().outputs()));
        return planner.appendFilters(
                Pipeline.appendStep(
                        left,
                        new LateralStep(
                                join, planner.compileSubquery(join.right()), planner.listLiveOutputs(join.right()))),
                conditions);
    }

    private Operator compileLeftJoin(Plan left, Plan right, Expression condition) {
        Operator leftOperator = planner.compilePlan(left, takeConditions(conditions, right.outputs()));
        List<Expression> joinConditions = new ArrayList<>(Expressions.splitConjuncts(condition));
        Plan filteredRight = addFilter(right, takeConditions(joinConditions, left.outputs()));
        JoinStep step = createJoinStep(
                left.outputs(), filteredRight, planner.compilePlan(filteredRight, List.of()), true, joinConditions);
        return planner.appendFilters(Pipeline.appendStep(leftOperator, step), conditions);
    }

    private Operator compileFullJoin(Plan.Join join) {
        if (!Expressions.isRepeatable(join.condition())) {
            throw new FallbackException("a subquery in the condition of a full join");
        }
        // All right rows are needed, so the step sees them as a list that it cannot search by key.
        return new FullJoinOperator(
                planner.compilePlan(join.left(), List.of()),
                createJoinStep(
                        join.left().outputs(),
                        new Plan.Values(join.right().outputs(), List.of()),
                        FullJoinOperator.numberRows(planner.compilePlan(join.right(), List.of())),
                        true,
                        Expressions.splitConjuncts(join.condition())),
                planner.listLiveOutputs(join));
    }

    private Operator compileInnerJoins(Plan.Join join) {
        // The conditions of ON precede those of WHERE, which they may guard.
        int outerConditionCount = conditions.size();
        collectJoin(join);
        Collections.rotate(conditions, -outerConditionCount);
        List<Plan> inlinedInputs = new SingleRowInliner(planner).inlineRows(inputs, conditions);
        deriveEqualities();
        List<Symbol> unjoinedSymbols = new ArrayList<>(join.outputs());
        inputs.replaceAll(
                input -> addFilter(input, takeConditions(conditions, subtractSymbols(unjoinedSymbols, input))));
        Map<Plan, Operator> operators = new LinkedHashMap<>();
        inputs.forEach(input -> operators.put(input, planner.compilePlan(input, List.of())));
        Plan driver = Collections.max(
                inputs,
                Comparator.comparingInt(input -> inlinedInputs.contains(input)
                        ? -1
                        : scoreDriver(input, Objects.requireNonNull(operators.get(input)))));
        Operator operator = addKeyHints(driver, new LinkedHashMap<>(operators));
        List<Symbol> joinedSymbols = new ArrayList<>(driver.outputs());
        inputs.remove(driver);
        unjoinedSymbols.removeAll(driver.outputs());
        while (!inputs.isEmpty()) {
            Plan next = inputs.stream()
                    .filter(input -> conditions.stream()
                            .anyMatch(condition -> findJoinKeys(condition, joinedSymbols, input.outputs()) != null))
                    .findFirst()
                    .orElse(inputs.getFirst());
            inputs.remove(next);
            unjoinedSymbols.removeAll(next.outputs());
            operator = Pipeline.appendStep(
                    operator,
                    createJoinStep(
                            joinedSymbols,
                            next,
                            Objects.requireNonNull(operators.get(next)),
                            false,
                            takeConditions(conditions, unjoinedSymbols)));
            joinedSymbols.addAll(next.outputs());
        }
        return operator;
    }

    /**
     * Removes {@code input} from {@code operators} and returns its operator. If it scans a table, that is narrowed to the
     * join keys of each neighbor that has an equality condition, directly or through its own neighbors.
     */
    private Operator addKeyHints(Plan input, Map<Plan, Operator> operators) {
        Operator operator = Objects.requireNonNull(operators.remove(input));
        if (!(operator instanceof Pipeline pipeline)) {
            return restrictToNeighborKeys(input, operator, operators);
        }
        TableAccess access = pipeline.access();
        for (Expression condition : conditions) {
            for (Plan neighbor : List.copyOf(operators.keySet())) {
                List<Expression> keys = findJoinKeys(condition, input.outputs(), neighbor.outputs());
                ColumnDefinition column = keys == null ? null : pipeline.findColumn(keys.getFirst());
                if (keys != null
                        && column != null
                        && addKeyHints(neighbor, operators) instanceof Pipeline source
                        && suppliesKeys(source, keys.getLast())) {
                    access = access.addKeyHint(
                            List.of(column), execution -> source.findFewKeys(keys.getLast(), execution));
                }
            }
        }
        return new Pipeline(access, pipeline.steps());
    }

    /** Returns {@code operator}, which computes {@code input}, narrowed to the join keys of the first of {@code neighbors} that has an equality condition. */
    private Operator restrictToNeighborKeys(Plan input, Operator operator, Map<Plan, Operator> neighbors) {
        for (Expression condition : conditions) {
            for (Map.Entry<Plan, Operator> neighbor : neighbors.entrySet()) {
                List<Expression> keys = findJoinKeys(
                        condition, input.outputs(), neighbor.getKey().outputs());
                if (keys != null
                        && neighbor.getValue() instanceof Pipeline source
                        && suppliesKeys(source, keys.getLast())) {
                    return lookups.compileKeyLookup(input, List.of(keys.getFirst()))
                            .map(query -> query.createOperator(
                                    execution -> Optional.ofNullable(source.findFewKeys(keys.getLast(), execution))
                                            .map(values -> Vectors.convertExactly(
                                                    values,
                                                    List.of(keys.getFirst().type())))
                                            .orElse(null),
                                    operator))
                            .orElse(operator);
                }
            }
        }
        return operator;
    }

    private static boolean suppliesKeys(Pipeline source, Expression key) {
        return source.access().hasEqualityCondition() && !source.isVolatile() && source.findColumn(key) != null;
    }

    private void collectJoin(Plan.Join join) {
        collectInputs(join.left());
        collectInputs(join.right());
        conditions.addAll(Expressions.splitConjuncts(join.condition()));
    }

    private void collectInputs(Plan plan) {
        if (plan instanceof Plan.Join join
                && join.kind() == Plan.JoinKind.INNER
                && !isCorrelated(join)
                && !Planner.isVolatile(join.condition())) {
            collectJoin(join);
        } else {
            inputs.add(plan);
        }
    }

    /** From {@code a = b} and {@code a = value}, derives {@code b = value}. */
    private void deriveEqualities() {
        List<List<Expression>> equalities = new ArrayList<>();
        for (Expression condition : conditions) {
            if (condition instanceof Expression.Comparison comparison
                    && comparison.operator() == ComparisonOperator.EQUAL) {
                equalities.add(List.of(comparison.left(), comparison.right()));
                equalities.add(List.of(comparison.right(), comparison.left()));
            }
        }
        for (List<Expression> link : equalities) {
            for (List<Expression> binding : equalities) {
                Expression derived =
                        new Expression.Comparison(ComparisonOperator.EQUAL, link.getLast(), binding.getLast());
                if (link.getFirst().equals(binding.getFirst())
                        && !isConstant(link.getLast())
                        && isConstant(binding.getLast())
                        && !conditions.contains(derived)) {
                    conditions.add(derived);
                }
            }
        }
    }

    /**
     * Prefers rows that are computed anyway, then a table that an index or a range narrows, and a table that the others
     * cannot look up by its primary key, which is usually the fact table.
     */
    private int scoreDriver(Plan input, Operator operator) {
        if (!(operator instanceof Pipeline pipeline)) {
            return 10;
        }
        TableAccess access = pipeline.access();
        List<Symbol> otherSymbols = inputs.stream()
                .filter(other -> !other.equals(input))
                .flatMap(other -> other.outputs().stream())
                .toList();
        Set<ColumnDefinition> joinColumns = new HashSet<>();
        for (Expression condition : conditions) {
            List<Expression> keys = findJoinKeys(condition, otherSymbols, input.outputs());
            ColumnDefinition column = keys == null ? null : pipeline.findColumn(keys.getLast());
            if (column != null) {
                joinColumns.add(column);
            }
        }
        TableDefinition table = access.getScan().table();
        boolean isLookupTarget = !table.primaryKey().isEmpty()
                && table.primaryKey().stream().map(table.columns()::get).allMatch(joinColumns::contains);
        // Stored totals serve only the driver, with or without a range.
        boolean hasTotals =
                !isLookupTarget && !access.getProjections().listScans().isEmpty();
        int filterScore = access.hasEqualityCondition() ? 4 : access.hasRangeCondition() || hasTotals ? 2 : 0;
        return filterScore + (isLookupTarget ? 0 : 3);
    }

    JoinStep createJoinStep(
            List<Symbol> leftSymbols,
            Plan right,
            Operator rightOperator,
            boolean keepsUnmatched,
            List<Expression> joinConditions) {
        if (rightOperator instanceof Pipeline pipeline && pipeline.isVolatile()) {
            throw new FallbackException("a volatile join input");
        }
        List<Expression> leftKeys = new ArrayList<>();
        List<Expression> rightKeys = new ArrayList<>();
        List<Expression> residual = new ArrayList<>();
        for (Expression condition : joinConditions) {
            List<Expression> keys = findJoinKeys(planner.prepareExpression(condition), leftSymbols, right.outputs());
            if (keys == null) {
                residual.add(condition);
            } else {
                leftKeys.add(keys.getFirst());
                rightKeys.add(keys.getLast());
            }
        }
        return new JoinStep(
                rightOperator,
                right,
                keepsUnmatched,
                leftKeys,
                rightKeys,
                Expressions.combineConjuncts(residual),
                Suppliers.memoize(() -> lookups.compileKeyLookup(right, rightKeys)),
                leftKeys.isEmpty()
                                && rightOperator instanceof Pipeline scan
                                && residual.stream()
                                        .anyMatch(condition -> JoinLookupPlanner.boundsColumn(condition, scan, right))
                        ? lookups.compileRangeLookup(leftSymbols, right, keepsUnmatched, residual)
                        : null);
    }

    private static List<Symbol> subtractSymbols(List<Symbol> symbols, Plan plan) {
        List<Symbol> remaining = new ArrayList<>(symbols);
        remaining.removeAll(plan.outputs());
        return remaining;
    }
}
