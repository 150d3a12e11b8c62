package io.wharf.optimizer.rewrite;

import io.wharf.data.SqlType;
import io.wharf.sql.command.Write;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Plans;
import io.wharf.sql.plan.SortKey;
import io.wharf.sql.plan.Symbol;
import io.wharf.sql.plan.SymbolAllocator;
import io.wharf.sql.plan.WindowCall;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Numbers the source rows of an INSERT or MERGE, so that its RETURNING rows can have their order on every executor. */
public final class SourceOrder {
    private final Map<Integer, Plan> commonTables = new HashMap<>();

    private SourceOrder(Plan plan) {
        Plans.forEachNode(plan, node -> {
            if (node instanceof Plan.With with) {
                with.tables().stream()
                        .filter(table -> !table.recursive())
                        .forEach(table -> commonTables.put(table.id(), table.query()));
            }
        });
    }

    /** Returns whether {@code write} returns rows, and a list, a function or an ORDER BY defines the order of its source. */
    public static boolean needsNumbers(Write write) {
        return !write.returning().isEmpty()
                && (write.kind() == Write.Kind.INSERT || write.kind() == Write.Kind.MERGE)
                && new SourceOrder(write.changes()).isOrdered(write.changes());
    }

    /** Returns {@link Write#changes}. If {@link #needsNumbers}, an added last column has the source row's number, or NULL without one. */
    public static Plan numberChanges(Write write) {
        Plan plan = write.changes();
        if (!needsNumbers(write)) {
            return plan;
        }
        SymbolAllocator symbols = SymbolAllocator.startAfter(plan);
        return addNumber(plan, symbols.createSymbol(SqlType.BIGINT), symbols);
    }

    private boolean isOrdered(Plan plan) {
        return switch (plan) {
            case Plan.Sort _, Plan.TableFunction _, Plan.InputRelation _ -> true;
            case Plan.Values values -> values.rows().size() > 1;
            case Plan.DistinctOn distinct -> !distinct.orderBy().isEmpty();
            case Plan.PassThrough node -> isOrdered(node.input());
            case Plan.Project project -> isOrdered(project.input());
            case Plan.Window window -> isOrdered(window.input());
            case Plan.Join join -> isOrdered(getOuterInput(join));
            case Plan.SetOperation union ->
                union.operator() == Plan.SetOperator.UNION
                        && union.all()
                        && !Plans.containsNode(union, Plan.TableScan.class::isInstance);
            case Plan.CommonTableScan scan ->
                commonTables.containsKey(scan.id()) && isOrdered(commonTables.get(scan.id()));
            default -> false;
        };
    }

    /** Returns the input whose order a nested loop keeps. A single row has none. */
    private static Plan getOuterInput(Plan.Join join) {
        boolean readsTarget = Plans.containsNode(
                join.right(), node -> node instanceof Plan.TableScan scan && scan.rowAddress() != null);
        return !readsTarget && Plans.hasAtMostOneRow(join.left()) ? join.right() : join.left();
    }

    /** Returns whether each outer row becomes the rows of a lateral function, whose order a number of the outer row would not tell. */
    private static boolean expandsOuterRows(Plan.Join join) {
        Plan right = join.right();
        while (right instanceof Plan.Project project) {
            right = project.input();
        }
        return join.lateral()
                && right instanceof Plan.TableFunction
                && getOuterInput(join).equals(join.left());
    }

    /** Numbers the rows below all other joins and subqueries, which may reorder them. The projection at the top adds {@code rowNumber} as its last output. */
    private static Plan addNumber(Plan plan, Symbol rowNumber, SymbolAllocator symbols) {
        return switch (plan) {
            case Plan.Project project ->
                new Plan.Project(
                        addNumber(project.input(), rowNumber, symbols),
                        Stream.concat(project.assignments().stream(), Plans.passSymbols(List.of(rowNumber)).stream())
                                .toList());
            case Plan.With with -> new Plan.With(with.tables(), addNumber(with.input(), rowNumber, symbols));
            case Plan.Filter _, Plan.SecurityBarrier _, Plan.Window _ ->
                Plans.mapInputs(plan, input -> addNumber(input, rowNumber, symbols));
            case Plan.Join join
            when expandsOuterRows(join) -> {
                Symbol outerNumber = symbols.createSymbol(SqlType.BIGINT);
                Plan outerRows = new Plan.Sort(
                        addNumber(join.left(), outerNumber, symbols), List.of(new SortKey(outerNumber, false, false)));
                yield new Plan.Window(
                        new Plan.Join(join.kind(), outerRows, join.right(), join.condition(), true),
                        List.of(WindowCall.createRowNumber(rowNumber, List.of())));
            }
            case Plan.Join join ->
                Plans.mapInputs(
                        join,
                        input -> input.equals(getOuterInput(join)) ? addNumber(input, rowNumber, symbols) : input);
            default -> new Plan.Window(plan, List.of(WindowCall.createRowNumber(rowNumber, List.of())));
        };
    }
}
