package io.wharf.executor.fragment;

import com.google.common.collect.Lists;
import io.wharf.executor.vector.Vectors;
import io.wharf.sql.plan.Determinism;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Plans;
import io.wharf.sql.plan.Symbol;
import io.wharf.sql.plan.SymbolAllocator;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Brings the rows of fragments to the tasks that need them. In each method, {@code required} contains the outputs that later nodes
 * read, and the result may lack the others.
 */
final class ExchangePlanner {
    /** Unflushed rows are sent with all their columns, in every request, so more of them go through an exchange. */
    private static final long MAX_REPLICATED_MEMORY_BYTES = 1 << 20;

    /** Sending a row through an exchange costs about as much as adding this many to a hash table. */
    private static final int EXCHANGE_ROW_COST = 3;

    private static final long MAX_STREAMED_ROW_COUNT = 500_000;

    /** Two inputs whose matching rows are in the same task. */
    record AlignedInputs(Fragment probe, Fragment build) {}

    private final QueryLeaves leaves;
    private final SymbolAllocator symbols;
    private final FragmentSizes sizes;
    private final ToLongFunction<Exchange> rowCounter;
    private int exchangeCount;

    ExchangePlanner(
            QueryLeaves leaves, SymbolAllocator symbols, FragmentSizes sizes, ToLongFunction<Exchange> rowCounter) {
        this.leaves = leaves;
        this.symbols = symbols;
        this.sizes = sizes;
        this.rowCounter = rowCounter;
    }

    Fragment measurePlan(Plan plan) {
        return Fragment.createUndivided(plan, leaves.countLargestLeafRows(plan));
    }

    boolean isSmall(Fragment fragment) {
        return !fragment.isDivided() && fragment.rowCount() < sizes.getMinDividedRowCount();
    }

    /** Returns whether every task can compute {@code plan} itself, cheaply and with the same result. */
    boolean isReplicable(Plan plan) {
        return leaves.countLargestLeafRows(plan) < sizes.getMinDividedRowCount() && isEqualOnAllNodes(plan);
    }

    /** Ends the stage of {@code input}, and returns a read of all its outputs. */
    Plan.InputRelation storeRows(Fragment input, List<Symbol> keys) {
        List<Symbol> outputs = input.plan().outputs();
        Exchange exchange = new Exchange(
                ++exchangeCount,
                leaves.createStage(input),
                keys.stream().map(outputs::indexOf).toList());
        return leaves.createRead(exchange, rowCounter.applyAsLong(exchange), outputs);
    }

    /** Returns the rows of {@code input} in a new stage, divided by the hash of {@code keys}, or arbitrarily if there is none. */
    Fragment addExchange(Fragment input, List<? extends Expression> keys, Set<Symbol> required) {
        List<Plan.Assignment> computedKeys = new ArrayList<>();
        List<Symbol> keySymbols = new ArrayList<>();
        for (Expression key : keys) {
            if (key instanceof Expression.Column column) {
                keySymbols.add(column.symbol());
            } else {
                keySymbols.add(symbols.createSymbol(key.type()));
                computedKeys.add(new Plan.Assignment(keySymbols.getLast(), key));
            }
        }
        // Some arguments, such as the separator of string_agg, must stay constants.
        List<Plan.Assignment> constants = new ArrayList<>();
        List<Plan.Assignment> columns = new ArrayList<>(computedKeys);
        for (Symbol output : new LinkedHashSet<>(input.plan().outputs())) {
            Expression constant = findConstant(input.plan(), output);
            if (keySymbols.contains(output) || (required.contains(output) && constant == null)) {
                columns.add(new Plan.Assignment(output, new Expression.Column(output)));
            } else if (required.contains(output) && constant != null) {
                constants.add(new Plan.Assignment(output, constant));
            }
        }
        Plan read = storeRows(input.withPlan(new Plan.Project(input.plan(), columns)), keySymbols);
        return new Fragment(
                Plans.appendOutputs(read, constants),
                Set.of(read),
                keySymbols.stream().map(Set::of).toList(),
                leaves.countLargestLeafRows(read));
    }

    /** Returns all rows of {@code input} in one task. */
    Fragment gatherRows(Fragment input, Set<Symbol> required) {
        return gatherRows(input, required, !Plans.containsNode(input.plan(), Plan.Join.class::isInstance));
    }

    /** With {@code prefersStreaming}, the task scans the tables of {@code input} itself if that yields many rows, so that they are not stored. */
    Fragment gatherRows(Fragment input, Set<Symbol> required, boolean prefersStreaming) {
        if (!input.isDivided() || keepsAllRows(input.plan())) {
            return input.withoutDivision();
        }
        if (!prefersStreaming
                || PlanFragmenter.readsAllRows(input.plan())
                || !input.dividedLeaves().stream().allMatch(Plan.TableScan.class::isInstance)) {
            return addExchange(input, List.of(), required).withoutDivision();
        }
        Fragment rows = addExchange(
                input.withPlan(PlanFragmenter.limitRows(input.plan(), MAX_STREAMED_ROW_COUNT)), List.of(), required);
        return (rows.rowCount() < MAX_STREAMED_ROW_COUNT ? rows : input).withoutDivision();
    }

    /** Returns a fragment that yields the same rows of {@code input} in every task. */
    Fragment broadcastRows(Fragment input, Set<Symbol> required) {
        boolean isRecomputed = (isSmall(input) || keepsAllRows(input.plan())) && isEqualOnAllNodes(input.plan());
        return (isRecomputed ? input : addExchange(input, List.of(), required)).withoutDivision();
    }

    /** Returns a fragment in which the rows of {@code input} that agree on {@code keys} are in the same task. */
    Fragment colocateGroups(Fragment input, List<Symbol> keys, Set<Symbol> required) {
        if (input.colocatesGroups(keys)) {
            return input;
        }
        List<Expression.Column> hashKeys = listHashKeys(keys);
        if (hashKeys.isEmpty()) {
            return gatherRows(input, required);
        }
        Fragment rows = addExchange(input, hashKeys, required);
        return rows.rowCount() < sizes.getMinTaskRowCount() ? rows.withoutDivision() : rows;
    }

    static List<Expression.Column> listHashKeys(List<Symbol> keys) {
        return keys.stream()
                .filter(key -> Vectors.isComparable(key.type()))
                .map(Expression.Column::new)
                .toList();
    }

    /**
     * Aligns the divided {@code probe} with {@code build}. It computes {@code build} first, whose real size decides whether {@code probe} moves.
     *
     * @param mayBroadcast whether a row of {@code build} may be in several tasks
     */
    AlignedInputs alignInputs(
            Fragment probe, Fragment build, List<JoinKey> keys, boolean mayBroadcast, Set<Symbol> required) {
        List<JoinKey> matchedKeys = JoinKey.matchPartitionKeys(keys, probe);
        if (JoinKey.partitionsBuild(matchedKeys, build)) {
            return new AlignedInputs(probe, build);
        } else if (mayBroadcast
                && (keys.isEmpty()
                        || isSmall(build)
                        || (keepsAllRows(build.plan()) && prefersBroadcast(probe, build)))) {
            return new AlignedInputs(probe, broadcastRows(build, required));
        } else if (keys.isEmpty()) {
            return new AlignedInputs(gatherRows(probe, required), gatherRows(build, required));
        } else if (!matchedKeys.isEmpty()) {
            return new AlignedInputs(probe, addExchange(build, Lists.transform(matchedKeys, JoinKey::build), required));
        }
        Fragment hashed = addExchange(build, Lists.transform(keys, JoinKey::build), required);
        return mayBroadcast && prefersBroadcast(probe, hashed)
                ? new AlignedInputs(probe, hashed.withoutDivision())
                : new AlignedInputs(addExchange(probe, Lists.transform(keys, JoinKey::probe), required), hashed);
    }

    private boolean prefersBroadcast(Fragment probe, Fragment build) {
        return build.rowCount() <= sizes.getMaxBroadcastRowCount()
                && build.rowCount() * (sizes.nodeCount() - 1) <= EXCHANGE_ROW_COST * probe.rowCount();
    }

    private boolean isEqualOnAllNodes(Plan plan) {
        Stage stage = leaves.createStage(Fragment.createUndivided(plan, 0));
        return Determinism.isRepeatable(plan)
                && !stage.readsSessionInput()
                && stage.tables().stream()
                                .mapToLong(Stage.TableInput::countMemoryBytes)
                                .sum()
                        <= MAX_REPLICATED_MEMORY_BYTES;
    }

    /** Returns whether {@code plan} yields each row of its leaves, which are cheaper to read directly than through an exchange. */
    private static boolean keepsAllRows(Plan plan) {
        return !Plans.containsNode(
                plan,
                node -> !(node instanceof Plan.Project
                        || node instanceof Plan.SecurityBarrier
                        || PlanFragmenter.isUnionAll(node)
                        || Plans.getInputs(node).isEmpty()));
    }

    private static @Nullable Expression findConstant(Plan plan, Symbol symbol) {
        return switch (plan) {
            case Plan.Project project ->
                switch (project.indexDefinitions().get(symbol)) {
                    case Expression.Constant constant -> constant;
                    case Expression.Column column -> findConstant(project.input(), column.symbol());
                    case null, default -> null;
                };
            case Plan.PassThrough node -> findConstant(node.input(), symbol);
            case Plan.Window window -> findConstant(window.input(), symbol);
            default -> null;
        };
    }
}
