package io.wharf.sql.binder;

import io.wharf.sql.plan.ComparisonOperator;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Plans;
import io.wharf.sql.plan.Symbol;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a write that scans its target again, as in {@code WHERE NOT EXISTS (SELECT FROM target t WHERE t.id = s.id)},
 * still reads for the changes of each key only the target row with that key.
 */
final class KeyLocality {
    private final List<Plan> nodes;
    private final UnaryOperator<Symbol> originFinder;

    /** The symbols that define the key of a change; null for a computed column. */
    private final List<@Nullable Symbol> keyOrigins = new ArrayList<>();

    /** {@code nodes} are all nodes of the statement, and {@code originFinder} follows a symbol through renaming projections. */
    KeyLocality(List<Plan> nodes, List<Expression> keys, UnaryOperator<Symbol> originFinder) {
        this.nodes = nodes;
        this.originFinder = originFinder;
        keys.forEach(key -> keyOrigins.add(findOrigin(key)));
    }

    /** Returns whether {@code scan} of the target contributes to a change only the row with the change's key. */
    boolean isKeyLocal(Plan.TableScan scan) {
        List<Symbol> scanKey =
                scan.table().primaryKey().stream().map(scan.columns()::get).toList();
        return !keyOrigins.contains(null)
                && nodes.stream().noneMatch(this::mayNullifyKey)
                && (keyOrigins.equals(scanKey)
                        || nodes.stream()
                                .anyMatch(node ->
                                        equatesKeys(node, scan, scanKey) || testsMembership(node, scan, scanKey)));
    }

    /** A row whose key became NULL may stem from the target rows of any keys. */
    private boolean mayNullifyKey(Plan node) {
        return switch (node) {
            case Plan.Join join ->
                switch (join.kind()) {
                    case INNER -> false;
                    case LEFT -> hasKeyColumn(join.right());
                    case RIGHT -> hasKeyColumn(join.left());
                    case FULL -> hasKeyColumn(join);
                };
            case Plan.Aggregate aggregate -> aggregate.groupingSets().size() > 1;
            default -> false;
        };
    }

    private boolean hasKeyColumn(Plan plan) {
        return plan.outputs().stream().map(originFinder).anyMatch(keyOrigins::contains);
    }

    private boolean equatesKeys(Plan node, Plan.TableScan scan, List<Symbol> scanKey) {
        Expression condition = switch (node) {
            case Plan.Filter filter when passesRows(filter.input(), scan) -> filter.condition();
            case Plan.Join join
            when passesRows(join, scan) || (join.kind() == Plan.JoinKind.LEFT && passesRows(join.right(), scan)) ->
                join.condition();
            default -> Expressions.TRUE;
        };
        List<List<@Nullable Symbol>> equalities = new ArrayList<>();
        for (Expression conjunct : Expressions.splitConjuncts(condition)) {
            if (conjunct instanceof Expression.Comparison comparison
                    && comparison.operator() == ComparisonOperator.EQUAL) {
                equalities.add(Arrays.asList(findOrigin(comparison.left()), findOrigin(comparison.right())));
                equalities.add(equalities.getLast().reversed());
            }
        }
        return IntStream.range(0, scanKey.size())
                .allMatch(index -> equalities.contains(Arrays.asList(scanKey.get(index), keyOrigins.get(index))));
    }

    private boolean testsMembership(Plan node, Plan.TableScan scan, List<Symbol> scanKey) {
        return Plans.getExpressions(node).stream()
                .anyMatch(expression -> Expressions.anyMatch(
                        expression,
                        part -> part instanceof Expression.SubqueryComparison comparison
                                && comparison.operator()
                                        == (comparison.all() ? ComparisonOperator.NOT_EQUAL : ComparisonOperator.EQUAL)
                                && comparison.operands().stream()
                                        .map(this::findOrigin)
                                        .toList()
                                        .equals(keyOrigins)
                                && comparison.query().outputs().stream()
                                        .map(originFinder)
                                        .toList()
                                        .equals(scanKey)
                                && passesRows(comparison.query(), scan)));
    }

    /** Returns whether each row of {@code plan} stems from exactly one row of {@code scan}. */
    private static boolean passesRows(Plan plan, Plan.TableScan scan) {
        boolean worksRowByRow = plan instanceof Plan.Filter
                || plan instanceof Plan.Project
                || (plan instanceof Plan.Join join && join.kind() == Plan.JoinKind.INNER);
        return plan.equals(scan)
                || (worksRowByRow && Plans.getInputs(plan).stream().anyMatch(input -> passesRows(input, scan)));
    }

    private @Nullable Symbol findOrigin(Expression expression) {
        return expression instanceof Expression.Column(Symbol symbol) ? originFinder.apply(symbol) : null;
    }
}
