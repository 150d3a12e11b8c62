package io.wharf.optimizer.placement;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import com.google.common.collect.Streams;
import io.wharf.data.SqlType;
import io.wharf.sql.plan.ComparisonOperator;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.LosslessCasts;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Plans;
import io.wharf.sql.plan.Symbol;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Defers the computed columns of a tree of UNION ALL. The branches pass the operands of one output in shared columns, and those
 * with the same expression share one branch of its definition, so the plan grows linearly.
 */
final class UnionDeferral {
    /** The column for the operand of the output at {@code outputIndex} that follows {@code occurrenceIndex} others of its type. */
    private record Slot(int outputIndex, SqlType type, int occurrenceIndex) {}

    /** {@code outputs} are the original outputs of the branch, and {@code values} those of the new union that it supplies. */
    private record Branch(List<Symbol> outputs, DeferredRows input, Map<Symbol, Expression> values) {
        Expression getValue(int outputIndex) {
            return input.inlineColumn(new Expression.Column(outputs.get(outputIndex)));
        }
    }

    private final Plan.SetOperation union;
    private final SymbolUsage usage;

    /** Whether a subquery that its branch defers also leaves the union. */
    private final boolean defersSubqueries;

    private final List<Branch> branches = new ArrayList<>();
    private final Map<Slot, Symbol> slotSymbols = new HashMap<>();
    private final Set<Symbol> newOutputs = new LinkedHashSet<>();

    UnionDeferral(Plan.SetOperation union, SymbolUsage usage, boolean defersSubqueries) {
        this.defersSubqueries = defersSubqueries;
        this.union = union;
        this.usage = usage;
    }

    static boolean isUnionAll(Plan plan) {
        return plan instanceof Plan.SetOperation set && set.operator() == Plan.SetOperator.UNION && set.all();
    }

    /** {@code rewriteBranch} rewrites a branch so that it does not defer the given outputs. */
    DeferredRows deferColumns(Set<Symbol> required, BiFunction<Plan, Set<Symbol>, DeferredRows> rewriteBranch) {
        collectBranches(union, required, rewriteBranch);
        List<Integer> computedIndexes =
                listOutputIndexes().filter(this::staysInBranches).toList();
        branches.replaceAll(branch -> new Branch(
                branch.outputs,
                branch.input.computeColumns(Lists.transform(computedIndexes, branch.outputs::get), usage),
                branch.values));
        Map<Symbol, Expression> definitions = new HashMap<>();
        listOutputIndexes().forEach(index -> {
            Symbol output = union.outputs().get(index);
            if (branches.stream().noneMatch(branch -> branch.input.isDeferred(branch.outputs.get(index)))) {
                branches.forEach(branch -> addValue(branch, output, branch.getValue(index)));
            } else if (usage.isLive(output)) {
                definitions.put(output, createDefinition(index));
            }
        });
        return new DeferredRows(replaceBranches(union, branches.iterator(), List.copyOf(newOutputs)), definitions);
    }

    private Stream<Integer> listOutputIndexes() {
        return IntStream.range(0, union.outputs().size()).boxed();
    }

    private void collectBranches(
            Plan plan, Set<Symbol> required, BiFunction<Plan, Set<Symbol>, DeferredRows> rewriteBranch) {
        if (isUnionAll(plan)) {
            Plans.getInputs(plan).forEach(input -> collectBranches(input, required, rewriteBranch));
            return;
        }
        List<Symbol> outputs = plan.outputs();
        Set<Symbol> requiredOutputs = listOutputIndexes()
                .filter(index -> required.contains(union.outputs().get(index)))
                .map(outputs::get)
                .collect(Collectors.toSet());
        branches.add(new Branch(outputs, rewriteBranch.apply(plan, requiredOutputs), new HashMap<>()));
    }

    /** A condition on a CASE over the branches would reach no index, and prune no file, of a branch that stores the column. */
    private boolean staysInBranches(int outputIndex) {
        Symbol output = union.outputs().get(outputIndex);
        if (!branches.stream().allMatch(branch -> Expressions.isRepeatable(branch.getValue(outputIndex)))) {
            return !defersSubqueries && usage.isLive(output);
        }
        return branches.stream().anyMatch(branch -> isStoredColumn(branch.getValue(outputIndex), branch.input.rows()))
                && usage.isReadByCondition(output);
    }

    /** Returns whether {@code value} may be a column of a table that {@code rows} passes on. */
    private static boolean isStoredColumn(Expression value, Plan rows) {
        if (!(LosslessCasts.stripCasts(value) instanceof Expression.Column(Symbol symbol))) {
            return false;
        }
        return switch (rows) {
            case Plan.TableScan _, Plan.CommonTableScan _, Plan.SetOperation _ -> true;
            case Plan.Project project ->
                project.assignments().stream()
                        .anyMatch(assignment -> assignment.symbol().equals(symbol)
                                && isStoredColumn(assignment.expression(), project.input()));
            default ->
                Plans.getInputs(rows).stream()
                        .anyMatch(input -> input.outputs().contains(symbol) && isStoredColumn(value, input));
        };
    }

    private Expression createDefinition(int outputIndex) {
        List<Expression> values = branches.stream()
                .map(branch -> passOperands(branch, outputIndex))
                .toList();
        List<Expression> distinctValues = values.stream().distinct().toList();
        if (distinctValues.size() == 1) {
            return values.getFirst();
        }
        Symbol selector = usage.createSymbol(SqlType.INTEGER);
        Function<Expression, Expression> getIndex =
                value -> new Expression.Constant(SqlType.INTEGER, (long) distinctValues.indexOf(value));
        Streams.forEachPair(
                branches.stream(),
                values.stream(),
                (branch, value) -> addValue(branch, selector, getIndex.apply(value)));
        return new Expression.Case(
                union.outputs().get(outputIndex).type(),
                distinctValues.stream()
                        .limit(distinctValues.size() - 1L)
                        .map(value -> new Expression.When(
                                new Expression.Comparison(
                                        ComparisonOperator.EQUAL,
                                        new Expression.Column(selector),
                                        getIndex.apply(value)),
                                value))
                        .toList(),
                distinctValues.getLast());
    }

    /** Returns the value that {@code branch} has for the output at {@code outputIndex}, over the outputs of the new union. */
    private Expression passOperands(Branch branch, int outputIndex) {
        Expression value = branch.getValue(outputIndex);
        Multiset<SqlType> types = HashMultiset.create();
        Map<Symbol, Expression> replacements = new HashMap<>();
        for (Symbol operand : Expressions.getReferencedSymbols(value)) {
            Symbol symbol = slotSymbols.computeIfAbsent(
                    new Slot(outputIndex, operand.type(), types.add(operand.type(), 1)),
                    slot -> usage.createSymbol(slot.type));
            addValue(branch, symbol, new Expression.Column(operand));
            replacements.put(operand, new Expression.Column(symbol));
        }
        return Expressions.replaceColumns(value, replacements);
    }

    private void addValue(Branch branch, Symbol output, Expression value) {
        newOutputs.add(output);
        branch.values.put(output, value);
    }

    /** Returns a union with the shape of {@code original}, and with {@code outputs}. */
    private Plan replaceBranches(Plan.SetOperation original, Iterator<Branch> remainingBranches, List<Symbol> outputs) {
        List<Plan> inputs = new ArrayList<>();
        for (Plan input : Plans.getInputs(original)) {
            inputs.add(
                    isUnionAll(input)
                            ? replaceBranches(
                                    (Plan.SetOperation) input,
                                    remainingBranches,
                                    outputs.stream()
                                            .map(output -> usage.createSymbol(output.type()))
                                            .toList())
                            : projectBranch(remainingBranches.next()));
        }
        return new Plan.SetOperation(Plan.SetOperator.UNION, true, inputs.getFirst(), inputs.getLast(), outputs);
    }

    private Plan projectBranch(Branch branch) {
        Plan rows = branch.input.rows();
        List<Expression> values = newOutputs.stream()
                .map(output -> branch.values.getOrDefault(output, new Expression.Constant(output.type(), null)))
                .toList();
        return values.equals(Lists.transform(rows.outputs(), symbol -> (Expression) new Expression.Column(symbol)))
                ? rows
                : new Plan.Project(
                        rows,
                        values.stream()
                                .map(value -> new Plan.Assignment(usage.createSymbol(value.type()), value))
                                .toList());
    }
}
