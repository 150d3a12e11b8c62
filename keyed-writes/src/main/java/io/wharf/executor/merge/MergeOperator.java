package io.wharf.executor.merge;

import com.google.common.base.Suppliers;
import io.wharf.data.VectorKind;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.NullVectors;
import io.wharf.data.vector.RowBatch;
import io.wharf.executor.ExecutionContext;
import io.wharf.executor.PreparedQuery;
import io.wharf.executor.QueryExecutor;
import io.wharf.executor.vector.Vectors;
import io.wharf.sql.plan.ComparisonOperator;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Plans;
import io.wharf.sql.plan.Symbol;
import io.wharf.sql.plan.SymbolAllocator;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Computes the changes of a {@link KeyedWrite} for source rows whose target rows the caller has looked up. Its programs are
 * specialized for matched and for unmatched rows, which removes a CASE from every column. Thread-safe.
 */
public final class MergeOperator {
    /** For each input, {@code sourceIndexes} has the result of {@link #findSourceIndex}. {@code query} omits the {@code outputs} that are in {@code nullIndexes}. */
    private record Branch(
            List<Symbol> inputs,
            List<Integer> sourceIndexes,
            Supplier<PreparedQuery> query,
            List<Symbol> outputs,
            BitSet nullIndexes) {
        RowBatch addNullOutputs(RowBatch computed) {
            if (nullIndexes.isEmpty()) {
                return computed;
            }
            Iterator<ColumnVector> vectors = computed.columns().iterator();
            List<ColumnVector> columns = new ArrayList<>(outputs.size());
            for (Symbol output : outputs) {
                columns.add(
                        nullIndexes.get(columns.size())
                                ? NullVectors.createVector(output.type(), computed.rowCount())
                                : vectors.next());
            }
            return new RowBatch(columns, computed.rowCount());
        }
    }

    private final Plan.TableScan target;
    private final Plan source;

    /** The index of the source's output that has the values of each symbol in matched rows. */
    private final Map<Symbol, Integer> sourceIndexes = new HashMap<>();

    private final List<Branch> matchedBranches;
    private final List<Branch> unmatchedBranches;
    private final List<Symbol> targetColumns;

    /** {@code executor} runs the expressions. */
    public MergeOperator(KeyedWrite write, QueryExecutor executor) {
        KeyedWrite.Lookup lookup = write.lookup();
        target = lookup.target();
        Symbol address = Objects.requireNonNull(target.rowAddress());
        // The specialization rewrites its whole input, which must therefore not be a long VALUES list.
        List<Symbol> sourceSymbols = write.source().outputs();
        Plan pairs = KeyLists.createCrossJoin(new Plan.InputRelation("source", sourceSymbols), target);
        Plan matched = BranchSimplifier.simplifyPlan(
                RowProgram.replaceInput(write.rowPlan(), new Plan.Filter(pairs, lookup.residual())), address, true);
        List<RowProgram> matchedPrograms = new ArrayList<>(List.of(RowProgram.extractProgram(matched)));
        List<RowProgram> unmatchedPrograms = new ArrayList<>();
        if (!lookup.inner()) {
            Plan unmatched = BranchSimplifier.simplifyPlan(write.rowPlan(), address, false);
            unmatchedPrograms.add(createUnmatchedProgram(unmatched, pairs, sourceSymbols));
            if (!lookup.residual().equals(Expressions.TRUE)) {
                Expression fails =
                        new Expression.Comparison(ComparisonOperator.DISTINCT, lookup.residual(), Expressions.TRUE);
                matchedPrograms.add(createUnmatchedProgram(unmatched, new Plan.Filter(pairs, fails), sourceSymbols));
            }
        }
        Set<Symbol> readSymbols = Stream.concat(matchedPrograms.stream(), unmatchedPrograms.stream())
                .flatMap(program -> program.inputs().stream())
                .collect(Collectors.toSet());
        List<Plan.Assignment> assignments = new ArrayList<>();
        SymbolAllocator allocator = SymbolAllocator.startAfter(
                KeyLists.createCrossJoin(write.source(), RowProgram.replaceInput(write.rowPlan(), target)));
        lookup.keys().forEach(key -> assignments.add(new Plan.Assignment(allocator.createSymbol(key.type()), key)));
        assignments.addAll(Plans.passSymbols(
                sourceSymbols.stream().filter(readSymbols::contains).toList()));
        source = new Plan.Project(write.source(), assignments);
        indexSourceSymbols();
        matchedBranches = prepareBranches(matchedPrograms, executor);
        unmatchedBranches = prepareBranches(unmatchedPrograms, executor);
        targetColumns = target.columns().stream()
                .filter(symbol -> readSymbols.contains(symbol) && findSourceIndex(symbol) < 0)
                .toList();
    }

    public Plan.TableScan getTarget() {
        return target;
    }

    /** Returns the source rows: the key, in the order of the target's key columns, and then the columns that the changes need. */
    public Plan getSource() {
        return source;
    }

    /** Returns the columns of the target that {@link #computeMatchedChanges} needs, besides the address. */
    public List<Symbol> getTargetColumns() {
        return targetColumns;
    }

    /**
     * Returns the changes of {@code rowCount} source rows whose keys the target has.
     *
     * @param sourceVectors returns their values for the index of an output of {@link #getSource}
     * @param targetVectors returns the addresses of their target rows, or one of {@link #getTargetColumns}
     */
    public List<RowBatch> computeMatchedChanges(
            int rowCount,
            IntFunction<ColumnVector> sourceVectors,
            Function<Symbol, ColumnVector> targetVectors,
            ExecutionContext context) {
        return runBranches(matchedBranches, rowCount, sourceVectors, targetVectors, context);
    }

    /** Like {@link #computeMatchedChanges}, for source rows whose keys the target lacks. */
    public List<RowBatch> computeUnmatchedChanges(
            int rowCount, IntFunction<ColumnVector> sourceVectors, ExecutionContext context) {
        return runBranches(unmatchedBranches, rowCount, sourceVectors, null, context);
    }

    private static List<RowBatch> runBranches(
            List<Branch> branches,
            int rowCount,
            IntFunction<ColumnVector> sourceVectors,
            @Nullable Function<Symbol, ColumnVector> targetVectors,
            ExecutionContext context) {
        if (rowCount == 0) {
            return List.of();
        }
        List<RowBatch> changes = new ArrayList<>();
        for (Branch branch : branches) {
            List<ColumnVector> columns = new ArrayList<>(branch.inputs.size());
            for (int sourceIndex : branch.sourceIndexes) {
                Symbol input = branch.inputs.get(columns.size());
                // A source key may stand for a key column of another type.
                columns.add(
                        sourceIndex >= 0
                                ? Vectors.convertExactly(sourceVectors.apply(sourceIndex), input.type())
                                : Objects.requireNonNull(targetVectors).apply(input));
            }
            branch.query
                    .get()
                    .execute(context.withInput(new RowBatch(columns, rowCount)))
                    .readAllBatches(RowProgram.MAX_OUTPUT_BYTES)
                    .forEach(batch -> changes.add(branch.addNullOutputs(batch)));
        }
        return changes;
    }

    private List<Branch> prepareBranches(List<RowProgram> programs, QueryExecutor executor) {
        return programs.stream()
                .map(program -> prepareBranch(program, executor))
                .toList();
    }

    /** In a wide table, most outputs are NULL: the inherited columns of a matched row, and the omitted ones of a new row. */
    private Branch prepareBranch(RowProgram program, QueryExecutor executor) {
        List<Symbol> outputs = program.plan().outputs();
        Set<Symbol> nullSymbols = RowProgram.findNullOutputs(program.plan());
        BitSet nullIndexes = new BitSet();
        IntStream.range(0, outputs.size())
                .filter(index -> nullSymbols.contains(outputs.get(index)))
                .forEach(nullIndexes::set);
        RowProgram computed = nullIndexes.isEmpty()
                ? program
                : RowProgram.extractProgram(Plans.selectOutputs(
                        program.plan(),
                        outputs.stream()
                                .filter(output -> !nullSymbols.contains(output))
                                .toList()));
        return new Branch(
                computed.inputs(),
                computed.inputs().stream().map(this::findSourceIndex).toList(),
                Suppliers.memoize(() -> executor.prepareQuery(computed.plan())),
                outputs,
                nullIndexes);
    }

    private void indexSourceSymbols() {
        List<Symbol> outputs = source.outputs();
        for (int index = 0; index < outputs.size(); index++) {
            sourceIndexes.putIfAbsent(outputs.get(index), index);
        }
        List<Symbol> keySymbols = KeyedWrite.listKeySymbols(target);
        for (int index = 0; index < keySymbols.size(); index++) {
            VectorKind kind = keySymbols.get(index).type().getVectorKind();
            // Equal floats may differ in the sign of zero, and equal numerics in their scale.
            if (kind != VectorKind.DOUBLE && kind != VectorKind.OBJECT) {
                sourceIndexes.put(keySymbols.get(index), index);
            }
        }
    }

    /** Returns -1 if the source does not have the values of {@code symbol}. */
    private int findSourceIndex(Symbol symbol) {
        return sourceIndexes.getOrDefault(symbol, -1);
    }

    /** Returns {@code rowPlan} on the {@code sourceSymbols} of {@code rows}, with NULL for the target's columns. */
    private RowProgram createUnmatchedProgram(Plan rowPlan, Plan rows, List<Symbol> sourceSymbols) {
        Map<Symbol, Expression> nulls = new HashMap<>();
        target.outputs().forEach(symbol -> nulls.put(symbol, new Expression.Constant(symbol.type(), null)));
        return RowProgram.extractProgram(
                replaceTarget(rowPlan, new Plan.Project(rows, Plans.passSymbols(sourceSymbols)), nulls));
    }

    private static Plan replaceTarget(Plan plan, Plan input, Map<Symbol, Expression> nulls) {
        return switch (plan) {
            case Plan.Filter filter ->
                new Plan.Filter(
                        replaceTarget(filter.input(), input, nulls),
                        Expressions.replaceColumns(filter.condition(), nulls));
            case Plan.Project project ->
                new Plan.Project(
                        replaceTarget(project.input(), input, nulls),
                        project.assignments().stream()
                                .map(assignment -> new Plan.Assignment(
                                        assignment.symbol(),
                                        Expressions.replaceColumns(assignment.expression(), nulls)))
                                .toList());
            default -> input;
        };
    }
}
