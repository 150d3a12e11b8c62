package io.wharf.executor.merge;

import io.wharf.common.memory.MemoryPool;
import io.wharf.data.vector.RowBatch;
import io.wharf.executor.ExecutionContext;
import io.wharf.executor.PreparedQuery;
import io.wharf.executor.QueryExecutor;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Plans;
import io.wharf.sql.plan.Symbol;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * Filters and projections that run on one batch at a time.
 *
 * @param inputs the columns that the batch needs, in order
 */
public record RowProgram(Plan plan, List<Symbol> inputs) {
    /** The most bytes that the expressions of a write may yield for one batch of rows. */
    public static final long MAX_OUTPUT_BYTES = MemoryPool.HEAP.getHeapBytes() / 16;

    private static final String INPUT_NAME = "program_input";

    /** Returns the input below the filters and projections at the top of {@code plan}. */
    public static Plan findInput(Plan plan) {
        return switch (plan) {
            case Plan.Filter filter -> findInput(filter.input());
            case Plan.Project project -> findInput(project.input());
            default -> plan;
        };
    }

    /** Returns {@code plan} with {@code input} instead of its {@link #findInput}. */
    public static Plan replaceInput(Plan plan, Plan input) {
        return plan instanceof Plan.Filter || plan instanceof Plan.Project
                ? Plans.mapInputs(plan, node -> replaceInput(node, input))
                : input;
    }

    /** Returns the filters and projections at the top of {@code plan}, without the columns that no output needs. */
    public static RowProgram extractProgram(Plan plan) {
        Plan pruned = pruneColumns(plan, new HashSet<>(plan.outputs()));
        return new RowProgram(pruned, findInput(pruned).outputs());
    }

    /** Returns the outputs of {@code plan} to which a projection at its top assigns the constant NULL. */
    static Set<Symbol> findNullOutputs(Plan plan) {
        if (!(plan instanceof Plan.Project project)) {
            return plan instanceof Plan.Filter filter ? findNullOutputs(filter.input()) : Set.of();
        }
        Set<Symbol> nullInputs = findNullOutputs(project.input());
        return project.assignments().stream()
                .filter(assignment -> switch (assignment.expression()) {
                    case Expression.Constant constant -> constant.value() == null;
                    case Expression.Column column -> nullInputs.contains(column.symbol());
                    default -> false;
                })
                .map(Plan.Assignment::symbol)
                .collect(Collectors.toSet());
    }

    /** Returns whether a filter or projection at the top of {@code plan} has a subquery, which each batch would repeat. */
    public static boolean hasSubquery(Plan plan) {
        return (plan instanceof Plan.Filter || plan instanceof Plan.Project)
                && (Plans.getExpressions(plan).stream()
                                .anyMatch(expression ->
                                        Expressions.anyMatch(expression, node -> Expressions.getSubquery(node) != null))
                        || hasSubquery(Plans.getInputs(plan).getFirst()));
    }

    /** Returns the thread-safe function from a batch of {@link #inputs} to the outputs. */
    public Function<RowBatch, List<RowBatch>> prepareProgram(QueryExecutor executor, ExecutionContext context) {
        PreparedQuery query = executor.prepareQuery(plan);
        return batch -> query.execute(context.withInput(batch)).readAllBatches(MAX_OUTPUT_BYTES);
    }

    private static Plan pruneColumns(Plan plan, Set<Symbol> needed) {
        Set<Symbol> inputSymbols = new HashSet<>();
        return switch (plan) {
            case Plan.Filter filter -> {
                inputSymbols.addAll(needed);
                inputSymbols.addAll(Expressions.getReferencedSymbols(filter.condition()));
                Plan input = pruneColumns(filter.input(), inputSymbols);
                yield filter.condition().equals(Expressions.TRUE) ? input : new Plan.Filter(input, filter.condition());
            }
            case Plan.Project project -> {
                List<Plan.Assignment> kept = project.assignments().stream()
                        .filter(assignment -> needed.contains(assignment.symbol()))
                        .toList();
                kept.forEach(
                        assignment -> inputSymbols.addAll(Expressions.getReferencedSymbols(assignment.expression())));
                yield new Plan.Project(pruneColumns(project.input(), inputSymbols), kept);
            }
            default ->
                new Plan.InputRelation(
                        INPUT_NAME,
                        plan.outputs().stream().filter(needed::contains).toList());
        };
    }
}
