package io.wharf.optimizer.pruning;

import io.wharf.data.TypeKind;
import io.wharf.data.Values;
import io.wharf.executor.ExecutionContext;
import io.wharf.sql.command.Write;
import io.wharf.sql.plan.ComparisonOperator;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.Plan;
import io.wharf.table.ColumnRange;
import io.wharf.table.ColumnStatistics;
import io.wharf.table.DataFile;
import io.wharf.table.Segment;
import io.wharf.table.write.RangeDeletes;
import io.wharf.table.write.Workspace;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Finds the files whose column statistics prove that a DELETE takes every row. It understands only conditions that cannot fail: comparisons
 * of integer, date and time columns with constants, equality of strings, IN lists, AND and OR.
 */
public final class FileCoverage {
    static final Set<TypeKind> ORDERED_KINDS = Set.of(
            TypeKind.SMALLINT,
            TypeKind.INTEGER,
            TypeKind.BIGINT,
            TypeKind.DATE,
            TypeKind.TIMESTAMP,
            TypeKind.TIMESTAMPTZ);
    private static final Set<TypeKind> EQUATED_KINDS = Set.of(TypeKind.TEXT, TypeKind.VARCHAR, TypeKind.BOOLEAN);

    private final Plan.TableScan scan;
    private final Expression condition;
    private final ExecutionContext context;
    private final ZoneId timeZone;

    private FileCoverage(Plan.TableScan scan, Expression condition, ExecutionContext context) {
        this.scan = scan;
        this.condition = condition;
        this.context = context;
        timeZone = context.session().getTimeZone();
    }

    /** Returns null unless {@code write} does nothing but delete the rows of the snapshot of {@code context} that satisfy a condition. */
    public static @Nullable FileCoverage analyzeDelete(Write write, ExecutionContext context) {
        if (write.kind() != Write.Kind.DELETE
                || !write.returning().isEmpty()
                || !(write.changes() instanceof Plan.Project project)) {
            return null;
        }
        Plan input = project.input();
        while (input instanceof Plan.Filter filter) {
            input = filter.input();
        }
        if (!(input instanceof Plan.TableScan scan)
                || !onlyDeletesRow(project, scan)
                || !scan.table()
                        .equals(context.snapshot().getTable(scan.table().id()).getDefinition())) {
            return null;
        }
        List<Expression> conditions = new ArrayList<>();
        for (Plan node = new ConstantFolder(context).foldPlan(project.input());
                node instanceof Plan.Filter filter;
                node = filter.input()) {
            conditions.add(filter.condition());
        }
        return new FileCoverage(scan, new Expression.And(conditions), context);
    }

    /** Returns the way to delete all the rows from {@code workspace} without a query, or null if there is none, or if it is slower. */
    public @Nullable RangeDeletes findRangeDeletes(Workspace workspace) {
        ColumnRange range = new ConditionRanges(scan, context).findRange(condition);
        RangeDeletes deletes =
                range == null ? null : new RangeDeletes(workspace, scan.table().id(), range);
        return deletes != null && deletes.isFasterThanQuery() ? deletes : null;
    }

    /** Returns, in order, files all of whose live rows are deleted. */
    public List<Segment> findDeletedFiles() {
        Predicate<DataFile> isCovered = tryCreateTest(condition);
        return isCovered == null
                ? List.of()
                : FilePruner.selectSegments(
                                scan,
                                condition,
                                timeZone,
                                context.snapshot().getTable(scan.table().id()))
                        .stream()
                        .filter(segment -> segment.data() instanceof DataFile file && isCovered.test(file))
                        .toList();
    }

    private static boolean onlyDeletesRow(Plan.Project project, Plan.TableScan scan) {
        List<Expression> outputs =
                project.assignments().stream().map(Plan.Assignment::expression).toList();
        return outputs.get(Write.DELETED_ADDRESS_INDEX) instanceof Expression.Column address
                && address.symbol().equals(scan.rowAddress())
                && outputs.get(Write.INSERTS_ROW_INDEX).equals(Expressions.FALSE)
                && outputs.stream()
                        .allMatch(
                                output -> output instanceof Expression.Constant || output instanceof Expression.Column);
    }

    /** Returns null if any part of {@code condition} is not understood. */
    private @Nullable Predicate<DataFile> tryCreateTest(Expression condition) {
        return switch (condition) {
            case Expression.Constant constant -> _ -> Objects.equals(constant.value(), true);
            case Expression.And and -> combineTests(and.operands(), true);
            case Expression.Or or -> combineTests(or.operands(), false);
            case Expression.InList in ->
                combineTests(
                        in.items().stream()
                                .<Expression>map(
                                        item -> new Expression.Comparison(ComparisonOperator.EQUAL, in.operand(), item))
                                .toList(),
                        false);
            case Expression.Not(Expression.IsNull test) -> {
                BoundedColumn column = BoundedColumn.findColumn(scan, test.operand());
                yield column == null || !column.casts().isEmpty()
                        ? null
                        : file -> findStatisticsWithoutNulls(file, column) != null;
            }
            default -> tryCreateRangeTest(ColumnComparison.findComparison(scan, condition));
        };
    }

    private @Nullable Predicate<DataFile> combineTests(List<Expression> operands, boolean needsAll) {
        List<Predicate<DataFile>> tests = new ArrayList<>();
        for (Expression operand : operands) {
            Predicate<DataFile> test = tryCreateTest(operand);
            if (test == null) {
                return null;
            }
            tests.add(test);
        }
        return file -> needsAll
                ? tests.stream().allMatch(test -> test.test(file))
                : tests.stream().anyMatch(test -> test.test(file));
    }

    /** The matching values are one interval, so all values match if both bounds do. */
    private @Nullable Predicate<DataFile> tryCreateRangeTest(@Nullable ColumnComparison comparison) {
        if (comparison == null
                || !comparison.selectsRange()
                || !(comparison.value() instanceof Expression.Constant constant)) {
            return null;
        }
        BoundedColumn column = BoundedColumn.findColumn(scan, comparison.operand());
        TypeKind kind = comparison.operand().type().kind();
        if (column == null
                || !(ORDERED_KINDS.contains(kind)
                        || (EQUATED_KINDS.contains(kind) && comparison.operator() == ComparisonOperator.EQUAL))
                || column.casts().stream()
                        .anyMatch(cast -> !ORDERED_KINDS.contains(
                                        cast.operand().type().kind())
                                && !EQUATED_KINDS.contains(cast.operand().type().kind()))) {
            return null;
        }
        Object value = constant.value();
        Predicate<@Nullable Object> matchesBound = bound -> {
            Object converted = column.convertBound(bound, timeZone);
            return converted != null
                    && value != null
                    && comparison.operator().acceptsOrder(Values.compareValues(converted, value));
        };
        return file -> {
            ColumnStatistics statistics = findStatisticsWithoutNulls(file, column);
            return statistics != null
                    && matchesBound.test(statistics.lowerBound())
                    && matchesBound.test(statistics.upperBound());
        };
    }

    private static @Nullable ColumnStatistics findStatisticsWithoutNulls(DataFile file, BoundedColumn column) {
        ColumnStatistics statistics = file.findStatistics(column.columnId());
        return statistics != null && statistics.nullCount() == 0 ? statistics : null;
    }
}
