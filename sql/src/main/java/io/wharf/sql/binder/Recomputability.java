package io.wharf.sql.binder;

import io.wharf.data.TableDefinition;
import io.wharf.sql.function.Volatility;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Plans;
import io.wharf.sql.plan.Symbol;
import io.wharf.sql.plan.WindowCall;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Decides whether the changes for some keys may come from a second run of a write's query, and those for the other keys
 * from the first. That holds unless one arbitrary choice of a run affects the changes of several keys.
 */
final class Recomputability {
    /** The window functions whose result does not depend on the order of peer rows. */
    private static final Set<String> PEER_INSENSITIVE_FUNCTIONS =
            Set.of("rank", "dense_rank", "percent_rank", "cume_dist", "count", "sum", "avg", "min", "max");

    private final List<Expression> keys;
    private final Map<Symbol, Expression> definitions = new HashMap<>();

    private Recomputability(List<Expression> keys) {
        this.keys = keys;
    }

    /** {@code statement} is {@code changes} with its common tables; {@code keys} is the target key of a source row. */
    static boolean isRecomputable(TableDefinition table, Plan statement, Plan changes, List<Expression> keys) {
        List<Plan> nodes = new ArrayList<>();
        Plans.forEachNode(statement, nodes::add);
        Recomputability analysis = new Recomputability(keys);
        for (Plan node : nodes) {
            if (node instanceof Plan.Project project) {
                project.assignments().stream()
                        .filter(assignment ->
                                !assignment.expression().equals(new Expression.Column(assignment.symbol())))
                        .forEach(assignment -> analysis.definitions.put(assignment.symbol(), assignment.expression()));
            }
        }
        List<Plan.TableScan> otherTargetScans = nodes.stream()
                .filter(Plan.TableScan.class::isInstance)
                .map(Plan.TableScan.class::cast)
                .filter(scan -> scan.table().id() == table.id() && scan.rowAddress() == null)
                .toList();
        if (!otherTargetScans.isEmpty() && !analysis.readsOnlyOwnKey(nodes, otherTargetScans)) {
            return false;
        }
        // The final projection computes each new row by itself, so a volatile call there affects one key.
        return nodes.stream()
                .allMatch(
                        node -> (node instanceof Plan.Project && node.equals(changes)) || analysis.isRepeatable(node));
    }

    /** A window over several keys would carry what one of them read of the target to the others. */
    private boolean readsOnlyOwnKey(List<Plan> nodes, List<Plan.TableScan> targetScans) {
        return targetScans.stream().allMatch(new KeyLocality(nodes, keys, this::findOrigin)::isKeyLocal)
                && nodes.stream()
                        .allMatch(node -> !(node instanceof Plan.Window window)
                                || window.calls().stream().allMatch(call -> determinesKey(call.partitionBy())));
    }

    private boolean isRepeatable(Plan node) {
        return switch (node) {
            case Plan.Limit _ -> false;
            case Plan.DistinctOn distinct -> determinesKey(distinct.keys());
            case Plan.Window window ->
                window.calls().stream()
                        .allMatch(call -> !dependsOnPeerOrder(call) || determinesKey(call.partitionBy()));
            default ->
                Plans.getExpressions(node).stream()
                        .noneMatch(expression -> Expressions.getVolatility(expression) == Volatility.VOLATILE);
        };
    }

    private static boolean dependsOnPeerOrder(WindowCall call) {
        return call.frame().unit() == WindowCall.FrameUnit.ROWS
                || !PEER_INSENSITIVE_FUNCTIONS.contains(call.function().name());
    }

    /** Returns whether rows that agree on {@code columns} have one target key. */
    private boolean determinesKey(List<Symbol> columns) {
        Set<Symbol> origins = columns.stream().map(this::findOrigin).collect(Collectors.toSet());
        return keys.stream().allMatch(key -> isFunctionOf(key, origins));
    }

    private Symbol findOrigin(Symbol symbol) {
        return definitions.get(symbol) instanceof Expression.Column(Symbol source) ? findOrigin(source) : symbol;
    }

    private boolean isFunctionOf(Expression expression, Set<Symbol> origins) {
        return Expressions.getReferencedSymbols(expression).stream()
                .map(this::findOrigin)
                .allMatch(symbol -> {
                    Expression definition = definitions.get(symbol);
                    return origins.contains(symbol) || (definition != null && isFunctionOf(definition, origins));
                });
    }
}
