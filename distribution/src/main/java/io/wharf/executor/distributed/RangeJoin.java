package io.wharf.executor.distributed;

import io.wharf.data.TypeKind;
import io.wharf.sql.function.NumericTypes;
import io.wharf.sql.plan.ComparisonOperator;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.Fallibility;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Plans;
import io.wharf.sql.plan.Symbol;
import io.wharf.sql.plan.SymbolAllocator;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Divides the topmost join of a write into ranges of one equated key. Rows with equal keys meet in one part, whatever
 * the kind of join. A large input whose files are not clustered by the key is first sorted into temporary files.
 */
final class RangeJoin {
    /** An input with at most this fraction of the other's rows is read by every part instead of being sorted. */
    private static final int SMALL_INPUT_DIVISOR = 8;

    /** It also has at most this multiple of the rows of the smallest distributed write, since each part would be as large as it. */
    private static final int MAX_SMALL_INPUT_FACTOR = 4;

    private static final Set<TypeKind> KEY_KINDS = Set.of(
            TypeKind.SMALLINT,
            TypeKind.INTEGER,
            TypeKind.BIGINT,
            TypeKind.NUMERIC,
            TypeKind.TEXT,
            TypeKind.VARCHAR,
            TypeKind.DATE,
            TypeKind.TIMESTAMP,
            TypeKind.TIMESTAMPTZ,
            TypeKind.UUID);

    /** Stores intermediate results. */
    interface Sorter {
        /**
         * Runs {@code parts}, which have the same outputs, and returns a scan of their rows. Each part's rows are sorted by
         * {@code key}, and cut into files for about {@code rangeCount} ranges.
         */
        Plan storeSortedRows(List<Part> parts, Symbol key, int rangeCount);

        /** Returns a planner whose snapshot has the rows that were stored so far. */
        PartPlanner getPlanner();
    }

    private enum Access {
        /** Each part reads the files of its range. */
        CLUSTERED,
        /** Each part reads all files. */
        REPEATED,
        /** Each part looks up its keys in the files that overlap its range, which may be all. */
        SEARCHED,
        SORTED
    }

    private record Side(JoinInput input, long rowCount, Access access, boolean preserved) {}

    private final Plan plan;
    private final Plan.Join join;

    /** Whether the parts divide the source, and look up its keys in the target. */
    private final boolean searchesTarget;

    private final int rangeCount;
    private final Side left;
    private final Side right;

    private RangeJoin(
            Plan plan,
            Plan.Join join,
            JoinInput leftInput,
            JoinInput rightInput,
            PartPlanner planner,
            @Nullable KeyedTarget target) {
        this.plan = plan;
        this.join = join;
        long leftRowCount = planner.countRows(leftInput.plan());
        long rightRowCount = planner.countRows(rightInput.plan());
        boolean targetIsLeft = target != null && join.left().equals(target.getScan());
        int searchPartCount = target != null && (targetIsLeft || join.right().equals(target.getScan()))
                ? target.countParts(
                        targetIsLeft ? leftInput : rightInput, targetIsLeft ? rightRowCount : leftRowCount, planner)
                : 0;
        this.searchesTarget = searchPartCount > 0;
        this.rangeCount = searchesTarget ? searchPartCount : planner.countParts(leftRowCount + rightRowCount, 0);
        this.left = new Side(
                leftInput,
                leftRowCount,
                searchesTarget && targetIsLeft
                        ? Access.SEARCHED
                        : chooseAccess(leftInput, leftRowCount, rightRowCount, planner),
                join.kind() == Plan.JoinKind.LEFT || join.kind() == Plan.JoinKind.FULL);
        this.right = new Side(
                rightInput,
                rightRowCount,
                searchesTarget && !targetIsLeft
                        ? Access.SEARCHED
                        : chooseAccess(rightInput, rightRowCount, leftRowCount, planner),
                join.kind() == Plan.JoinKind.RIGHT || join.kind() == Plan.JoinKind.FULL);
    }

    /** Returns the division of {@code plan} that sorts the fewest rows, or empty if it has no join that can be divided. {@code target} is present for a key join. */
    static Optional<RangeJoin> findRangeJoin(Plan plan, PartPlanner planner, @Nullable KeyedTarget target) {
        List<Plan> path = PlanFragments.listRowwiseNodes(plan);
        Plan below = path.isEmpty() ? plan : Plans.getInputs(path.getLast()).getFirst();
        if (!(below instanceof Plan.Join join) || join.lateral() || !hasSmallSubqueries(plan, join, planner)) {
            return Optional.empty();
        }
        List<Expression> conjuncts = new ArrayList<>(Expressions.splitConjuncts(join.condition()));
        boolean isInner = join.kind() == Plan.JoinKind.INNER;
        if (isInner && !path.isEmpty() && path.getLast() instanceof Plan.Filter filter) {
            conjuncts.addAll(Expressions.splitConjuncts(filter.condition()));
        }
        Plan leftPlan = isInner ? pushConjuncts(join.left(), conjuncts) : join.left();
        Plan rightPlan = isInner ? pushConjuncts(join.right(), conjuncts) : join.right();
        List<RangeJoin> candidates = new ArrayList<>();
        for (Expression conjunct : conjuncts) {
            if (conjunct instanceof Expression.Comparison(var operator, var first, var second)
                    && operator == ComparisonOperator.EQUAL) {
                for (List<Expression> keys : List.of(List.of(first, second), List.of(second, first))) {
                    if (isKeyOf(keys.getFirst(), leftPlan) && isKeyOf(keys.getLast(), rightPlan)) {
                        candidates.add(new RangeJoin(
                                plan,
                                join,
                                new JoinInput(leftPlan, keys.getFirst()),
                                new JoinInput(rightPlan, keys.getLast()),
                                planner,
                                target));
                    }
                }
            }
        }
        return candidates.stream()
                .filter(candidate -> candidate.isFeasible(candidate.left) && candidate.isFeasible(candidate.right))
                .min(Comparator.comparingLong(RangeJoin::countSortedRows));
    }

    boolean searchesTarget() {
        return searchesTarget;
    }

    String getDescription() {
        long sortedCount = Stream.of(left, right)
                .filter(side -> side.access == Access.SORTED)
                .count();
        return "by key range"
                + (searchesTarget ? " of the source" : "")
                + (sortedCount == 0 ? "" : sortedCount == 1 ? ", after sorting 1 input" : ", after sorting 2 inputs");
    }

    /** Sorts the inputs that need it, and returns the parts of the write. */
    List<Part> createParts(Sorter sorter) {
        // The smaller input comes first, since the larger may be reduced to its keys.
        boolean leftIsSmaller = left.rowCount <= right.rowCount;
        Side smaller = sortIfNeeded(leftIsSmaller ? left : right, null, sorter);
        Side larger = sortIfNeeded(leftIsSmaller ? right : left, smaller, sorter);
        PartPlanner planner = sorter.getPlanner();
        List<JoinInput> divided = new ArrayList<>();
        long dividedRowCount = 0;
        long repeatedRowCount = 0;
        for (Side side : List.of(smaller, larger)) {
            if (side.access == Access.REPEATED) {
                repeatedRowCount += side.rowCount;
            } else if (side.access != Access.SEARCHED) {
                divided.add(side.input);
                dividedRowCount += side.rowCount;
            }
        }
        List<Expression.Constant> boundaries = JoinInput.chooseBoundaries(
                divided, searchesTarget ? rangeCount : planner.countParts(dividedRowCount, repeatedRowCount), planner);
        JoinInput leftInput = (leftIsSmaller ? smaller : larger).input;
        JoinInput rightInput = (leftIsSmaller ? larger : smaller).input;
        List<Part> parts = new ArrayList<>();
        for (int index = 0; index <= boundaries.size(); index++) {
            Plan leftRange = leftInput.selectRange(boundaries, index);
            Plan rightRange = rightInput.selectRange(boundaries, index);
            parts.add(planner.createPart(replaceInputs(leftRange, rightRange))
                    .withPlan(replaceInputs(
                            needsFilter(left, join.left()) ? leftRange : join.left(),
                            needsFilter(right, join.right()) ? rightRange : join.right())));
        }
        return parts;
    }

    /** A target whose other rows match nothing needs its range only for pruning. A filter would hide its key index. */
    private static boolean needsFilter(Side side, Plan input) {
        return side.preserved
                || side.access == Access.SORTED
                || !(input instanceof Plan.TableScan scan && scan.rowAddress() != null);
    }

    private Plan replaceInputs(Plan newLeft, Plan newRight) {
        return PlanFragments.replaceNode(
                plan, join, new Plan.Join(join.kind(), newLeft, newRight, join.condition(), false));
    }

    /** An input whose rows could differ between two runs is stored, so that all parts see the same rows. */
    private Access chooseAccess(JoinInput input, long rowCount, long otherRowCount, PartPlanner planner) {
        if (!PlanFragments.isRepeatableTree(input.plan())) {
            return Access.SORTED;
        }
        // If the target is searched, the source alone supplies the boundaries, which are the starts of its files.
        if (input.isClustered(rangeCount, searchesTarget ? 0 : otherRowCount, planner)
                && (!searchesTarget || input.countFiles(planner) >= rangeCount)) {
            return Access.CLUSTERED;
        }
        return isSmall(rowCount, otherRowCount, planner) && !searchesTarget ? Access.REPEATED : Access.SORTED;
    }

    /** Returns whether each task may read all {@code rowCount} rows of an input. */
    private static boolean isSmall(long rowCount, long otherRowCount, PartPlanner planner) {
        return rowCount <= otherRowCount / SMALL_INPUT_DIVISOR
                && rowCount / MAX_SMALL_INPUT_FACTOR <= planner.minRowCount();
    }

    /** The conditions of a cross join may be above the input, so storing it could store the whole product. */
    private boolean isFeasible(Side side) {
        return side.access != Access.SORTED
                || (!PlanFragments.returnsComputedNumeric(selectStoredRows(side, side.input.plan()))
                        && PlanFragments.listNodes(side.input.plan()).stream()
                                .noneMatch(node -> node instanceof Plan.Join inner
                                        && inner.condition().equals(Expressions.TRUE)));
    }

    private long countSortedRows() {
        return Stream.of(left, right)
                .filter(side -> side.access == Access.SORTED)
                .mapToLong(Side::rowCount)
                .sum();
    }

    private Side sortIfNeeded(Side side, @Nullable Side smaller, Sorter sorter) {
        if (side.access != Access.SORTED) {
            return side;
        }
        Plan rows = side.input.plan();
        if (smaller != null && !side.preserved && isSmall(smaller.rowCount, side.rowCount, sorter.getPlanner())) {
            Plan keys = new Plan.Project(smaller.input.plan(), List.of(createKeyAssignment(smaller)));
            rows = new Plan.Filter(
                    rows,
                    new Expression.SubqueryComparison(
                            ComparisonOperator.EQUAL, false, List.of(side.input.key()), keys));
        }
        Plan stored = selectStoredRows(side, rows);
        PartPlanner planner = sorter.getPlanner();
        List<Part> parts = planner.divideLeaf(stored, 2, _ -> PlanFragments.isRepeatableTree(stored))
                .orElseGet(() -> List.of(planner.createPart(stored)));
        Symbol key = stored.outputs().getLast();
        Plan scan = sorter.storeSortedRows(parts, key, rangeCount);
        return new Side(
                new JoinInput(scan, new Expression.Column(key)),
                sorter.getPlanner().countRows(scan),
                Access.CLUSTERED,
                side.preserved);
    }

    /** Returns the columns of {@code rows} that the write uses, with the key last. */
    private Plan selectStoredRows(Side side, Plan rows) {
        Plan.Assignment key = createKeyAssignment(side);
        Stream<Plan.Assignment> used =
                PlanFragments.projectUsedOutputs(plan, isLeft(side) ? join.left() : join.right())
                        .assignments()
                        .stream();
        return new Plan.Project(
                rows,
                Stream.concat(used.filter(assignment -> !assignment.equals(key)), Stream.of(key))
                        .toList());
    }

    private Plan.Assignment createKeyAssignment(Side side) {
        Expression key = side.input.key();
        if (key instanceof Expression.Column(Symbol symbol)) {
            return new Plan.Assignment(symbol, key);
        }
        SymbolAllocator symbols = SymbolAllocator.startAfter(plan);
        Symbol leftSymbol = symbols.createSymbol(key.type());
        return new Plan.Assignment(isLeft(side) ? leftSymbol : symbols.createSymbol(key.type()), key);
    }

    private boolean isLeft(Side side) {
        return side.input.equals(left.input);
    }

    /** Every part runs the subqueries in and above the join. */
    private static boolean hasSmallSubqueries(Plan plan, Plan.Join join, PartPlanner planner) {
        Plan outside = PlanFragments.replaceNode(
                plan,
                join,
                new Plan.Join(
                        join.kind(),
                        new Plan.Values(join.left().outputs(), List.of()),
                        new Plan.Values(join.right().outputs(), List.of()),
                        join.condition(),
                        false));
        return PlanFragments.isRepeatableTree(outside)
                && planner.countRows(outside) <= planner.minRowCount() / SMALL_INPUT_DIVISOR;
    }

    private static boolean isKeyOf(Expression expression, Plan input) {
        return KEY_KINDS.contains(expression.type().kind())
                && !NumericTypes.isUnconstrained(expression.type())
                && readsOnly(expression, input);
    }

    private static boolean readsOnly(Expression expression, Plan input) {
        Set<Symbol> symbols = Expressions.getReferencedSymbols(expression);
        return !symbols.isEmpty()
                && input.outputs().containsAll(symbols)
                && !Expressions.anyMatch(expression, node -> Expressions.getSubquery(node) != null);
    }

    /** Copies the conditions that cannot fail to {@code input}, so that they prune its files and reduce what is sorted. */
    private static Plan pushConjuncts(Plan input, List<Expression> conjuncts) {
        List<Expression> own = conjuncts.stream()
                .filter(conjunct -> readsOnly(conjunct, input) && !Fallibility.mayRejectInput(conjunct))
                .toList();
        return own.isEmpty() ? input : new Plan.Filter(input, Expressions.combineConjuncts(own));
    }
}
