package io.wharf.optimizer.rewrite;

import com.google.common.base.Suppliers;
import io.wharf.data.SqlType;
import io.wharf.sql.command.Write;
import io.wharf.sql.plan.Determinism;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.KeyPath;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Plans;
import io.wharf.sql.plan.SortKey;
import io.wharf.sql.plan.Symbol;
import io.wharf.sql.plan.SymbolAllocator;
import io.wharf.sql.plan.WindowCall;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Numbers the source rows of an INSERT or MERGE, so that they apply, and its RETURNING rows come, in their order on every executor. */
public final class SourceOrder {
    private final Map<Integer, Plan> commonTables = new HashMap<>();
    private final Supplier<SymbolAllocator> symbols;

    private SourceOrder(Plan plan) {
        symbols = Suppliers.memoize(() -> SymbolAllocator.startAfter(plan));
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
        if (write.kind() == Write.Kind.INSERT && write.repeatPolicy() != Write.RepeatPolicy.FAIL) {
            plan = new SourceOrder(plan).sortSource(write);
        }
        if (!needsNumbers(write)) {
            return plan;
        }
        SourceOrder order = new SourceOrder(plan);
        return order.addNumber(plan, order.createNumber(), List.of());
    }

    /** Returns the changes of the upsert {@code write}, with a sort of its source if a join or a subquery in that may reorder its rows. */
    private Plan sortSource(Write write) {
        if (write.repeatPolicy() == Write.RepeatPolicy.SKIP_REPEATED_KEY
                && !write.arbiterNames().isEmpty()) {
            return restoreOrder(write.changes());
        }
        return Plans.rewrite(
                write.changes(),
                node -> node instanceof Plan.Join join && join.ordered()
                        ? new Plan.Join(
                                join.kind(),
                                restoreOrder(join.left()),
                                join.right(),
                                join.condition(),
                                join.lateral(),
                                true)
                        : node);
    }

    private Plan restoreOrder(Plan source) {
        if (!isOrdered(source) || keepsOrder(source)) {
            return source;
        }
        Symbol rowNumber = createNumber();
        return Plans.selectOutputs(
                new Plan.Sort(addNumber(source, rowNumber, List.of()), List.of(createKey(rowNumber))),
                source.outputs());
    }

    /** Returns whether {@code plan} defines the order of its rows, or at least of those that stem from one row of a table. */
    private boolean isOrdered(Plan plan) {
        return switch (plan) {
            case Plan.Sort _, Plan.TableFunction _, Plan.InputRelation _ -> true;
            case Plan.Values values -> values.rows().size() > 1;
            case Plan.DistinctOn distinct -> !distinct.orderBy().isEmpty();
            case Plan.PassThrough node -> isOrdered(node.input());
            case Plan.Project project -> isOrdered(project.input());
            case Plan.Window window -> isOrdered(window.input());
            case Plan.Join join -> isOrdered(join.left()) || hasOrderedRightInput(join);
            case Plan.SetOperation union ->
                union.operator() == Plan.SetOperator.UNION
                        && union.all()
                        && !Plans.containsNode(union, Plan.TableScan.class::isInstance);
            case Plan.CommonTableScan scan ->
                commonTables.containsKey(scan.id()) && isOrdered(commonTables.get(scan.id()));
            default -> false;
        };
    }

    private boolean hasOrderedRightInput(Plan.Join join) {
        return !Plans.containsNode(join.right(), KeyPath::isTargetScan) && isOrdered(join.right());
    }

    /** Returns whether every executor emits the rows of the ordered {@code plan} in that order. */
    private boolean keepsOrder(Plan plan) {
        return switch (plan) {
            case Plan.Project _, Plan.Filter _, Plan.SecurityBarrier _, Plan.Window _, Plan.With _ ->
                KeyPath.listSubqueries(plan).isEmpty()
                        && keepsOrder(Plans.getInputs(plan).getLast());
            case Plan.Join join ->
                KeyPath.listSubqueries(join).isEmpty()
                        && expandsOuterRows(join)
                        && (!isOrdered(join.left()) || keepsOrder(join.left()));
            default -> true;
        };
    }

    /** Returns whether the order of the right input alone defines that of {@code join}. A single row has no order. */
    private boolean followsRightInput(Plan.Join join) {
        return hasOrderedRightInput(join)
                && !isCorrelated(join)
                && (Plans.hasAtMostOneRow(join.left()) || !isOrdered(join.left()));
    }

    private static boolean isCorrelated(Plan.Join join) {
        return join.lateral()
                && !Collections.disjoint(
                        Plans.getFreeSymbols(join.right()), join.left().outputs());
    }

    /** Returns whether each left row becomes the consecutive rows of a lateral function. */
    private boolean expandsOuterRows(Plan.Join join) {
        Plan right = join.right();
        while (right instanceof Plan.Project project) {
            right = project.input();
        }
        return join.lateral()
                && right instanceof Plan.TableFunction
                && (right.equals(join.right()) || isOrdered(join.left()))
                && (join.condition().equals(Expressions.TRUE)
                        || (join.kind() == Plan.JoinKind.INNER && isCorrelated(join)))
                && !followsRightInput(join);
    }

    /**
     * Numbers the rows below all other joins and subqueries, which may reorder them. The projection at the top adds {@code rowNumber} as its last output.
     *
     * @param conjuncts conditions on {@code plan} that the result applies. No executor moves a condition below the numbering
     */
    private Plan addNumber(Plan plan, Symbol rowNumber, List<Expression> conjuncts) {
        if (plan instanceof Plan.Join join) {
            return numberJoin(join, rowNumber, conjuncts);
        } else if (!conjuncts.isEmpty()) {
            return addNumber(Plans.addFilter(plan, conjuncts), rowNumber, List.of());
        }
        return switch (plan) {
            case Plan.Project project ->
                new Plan.Project(
                        addNumber(project.input(), rowNumber, List.of()),
                        Stream.concat(project.assignments().stream(), Plans.passSymbols(List.of(rowNumber)).stream())
                                .toList());
            case Plan.With with -> new Plan.With(with.tables(), addNumber(with.input(), rowNumber, List.of()));
            case Plan.Filter filter
            when !isOrdered(filter) || (keepsOrder(filter) && expandsTableRows(filter)) ->
                numberRows(filter, rowNumber);
            case Plan.Filter(Plan.Join join, Expression condition)
            when expandsTableRows(join) -> numberJoin(join, rowNumber, Expressions.splitConjuncts(condition));
            case Plan.Filter _, Plan.SecurityBarrier _, Plan.Window _ ->
                Plans.mapInputs(plan, input -> addNumber(input, rowNumber, List.of()));
            case Plan.Values values when !Plans.getFreeSymbols(values).isEmpty() -> numberValues(values, rowNumber);
            case Plan.TableFunction function
            when !Plans.getFreeSymbols(function).isEmpty() -> numberByOrdinality(function, rowNumber);
            default -> numberRows(plan, rowNumber);
        };
    }

    /** Returns whether {@code plan} has a lateral join that orders the rows of each unordered left row. */
    private boolean expandsTableRows(Plan plan) {
        return (plan instanceof Plan.Join join
                        && isCorrelated(join)
                        && hasOrderedRightInput(join)
                        && !isOrdered(join.left()))
                || Plans.getInputs(plan).stream().anyMatch(this::expandsTableRows);
    }

    private Plan numberJoin(Plan.Join join, Symbol rowNumber, List<Expression> conjuncts) {
        if (followsRightInput(join)) {
            return Plans.addFilter(
                    replaceInputs(join, join.left(), addNumber(join.right(), rowNumber, List.of())), conjuncts);
        }
        boolean keepsLeftValues = join.kind() == Plan.JoinKind.INNER || join.kind() == Plan.JoinKind.LEFT;
        List<Expression> leftConjuncts = conjuncts.stream()
                .takeWhile(Determinism::isRepeatable)
                .filter(conjunct -> keepsLeftValues
                        && join.left().outputs().containsAll(Expressions.getReferencedSymbols(conjunct)))
                .toList();
        Plan numbered;
        if (!hasOrderedRightInput(join)) {
            numbered = replaceInputs(join, addNumber(join.left(), rowNumber, leftConjuncts), join.right());
        } else if (expandsOuterRows(join)) {
            Symbol leftNumber = createNumber();
            Plan left = isOrdered(join.left())
                    ? new Plan.Sort(addNumber(join.left(), leftNumber, leftConjuncts), List.of(createKey(leftNumber)))
                    : Plans.addFilter(join.left(), leftConjuncts);
            numbered = numberRows(replaceInputs(join, left, join.right()), rowNumber);
        } else {
            Symbol leftNumber = createNumber();
            Symbol rightNumber = createNumber();
            Plan left = isOrdered(join.left())
                    ? addNumber(join.left(), leftNumber, leftConjuncts)
                    : numberRows(Plans.addFilter(join.left(), leftConjuncts), leftNumber);
            numbered = new Plan.Window(
                    replaceInputs(join, left, addNumber(join.right(), rightNumber, List.of())),
                    List.of(WindowCall.createRowNumber(
                            rowNumber, List.of(createKey(leftNumber), createKey(rightNumber)))));
        }
        return Plans.addFilter(
                numbered,
                conjuncts.stream()
                        .filter(conjunct -> !leftConjuncts.contains(conjunct))
                        .toList());
    }

    /** DuckDB would partition a correlated window by the arguments of {@code function}, and so copy an array for each of its elements. */
    private static Plan numberByOrdinality(Plan.TableFunction function, Symbol rowNumber) {
        return function.withOrdinality()
                ? Plans.appendOutputs(
                        function,
                        List.of(new Plan.Assignment(
                                rowNumber,
                                new Expression.Column(function.outputs().getLast()))))
                : new Plan.TableFunction(
                        function.name(),
                        function.arguments(),
                        true,
                        Stream.concat(function.outputs().stream(), Stream.of(rowNumber))
                                .toList());
    }

    /** DuckDB keeps no order among the rows of a correlated list. */
    private static Plan numberValues(Plan.Values values, Symbol rowNumber) {
        return new Plan.Values(
                Stream.concat(values.outputs().stream(), Stream.of(rowNumber)).toList(),
                IntStream.range(0, values.rows().size())
                        .mapToObj(index -> Stream.concat(
                                        values.rows().get(index).stream(),
                                        Stream.of(new Expression.Constant(SqlType.BIGINT, (long) index)))
                                .toList())
                        .toList());
    }

    private static Plan numberRows(Plan plan, Symbol rowNumber) {
        return new Plan.Window(plan, List.of(WindowCall.createRowNumber(rowNumber, List.of())));
    }

    private static Plan replaceInputs(Plan.Join join, Plan left, Plan right) {
        return new Plan.Join(join.kind(), left, right, join.condition(), join.lateral(), join.ordered());
    }

    private static SortKey createKey(Symbol number) {
        return new SortKey(number, false, false);
    }

    private Symbol createNumber() {
        return symbols.get().createSymbol(SqlType.BIGINT);
    }
}
