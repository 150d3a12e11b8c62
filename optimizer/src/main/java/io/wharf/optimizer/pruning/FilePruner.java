package io.wharf.optimizer.pruning;

import com.google.common.base.Predicates;
import io.wharf.common.WharfException;
import io.wharf.data.Values;
import io.wharf.optimizer.placement.ErrorCapture;
import io.wharf.sql.plan.ComparisonOperator;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Plan;
import io.wharf.table.ColumnStatistics;
import io.wharf.table.Segment;
import io.wharf.table.StatisticsSource;
import io.wharf.table.TableSnapshot;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Decides from column statistics which files may hold a row that satisfies a condition. It understands comparisons of a
 * column with values, IN lists, {@code = ANY}, NULL tests, AND and OR. One instance serves all executions of a scan.
 */
public final class FilePruner {
    /** Evaluates, for one execution, the expressions that are the same for all rows. */
    @FunctionalInterface
    public interface ValueSource {
        /** Returns null for NULL, and for a value that is not known before the scan. */
        @Nullable
        Object findValue(Expression expression);
    }

    /** A test before its values are known. */
    private interface TestTemplate {
        Predicate<StatisticsSource> bindValues(ValueSource values, ZoneId timeZone);
    }

    /** Accepts the bounds of a column, each of which is null if it is unknown. */
    private interface BoundsTest {
        boolean mayMatch(@Nullable Object lowerBound, @Nullable Object upperBound);
    }

    private static final Predicate<StatisticsSource> MATCH_ALL = Predicates.alwaysTrue();
    private static final TestTemplate UNRESTRICTED = createConstantTemplate(true);

    private final Plan.TableScan scan;
    private final TestTemplate template;

    public FilePruner(Plan.TableScan scan, Expression condition) {
        this.scan = scan;
        this.template = createTemplate(condition);
    }

    /** Selects the segments for a {@code condition} to which {@link ConstantFolder} has been applied. */
    public static List<Segment> selectSegments(
            Plan.TableScan scan, Expression condition, ZoneId timeZone, TableSnapshot table) {
        return new FilePruner(scan, condition)
                .selectSegments(
                        table,
                        value -> value instanceof Expression.Constant constant ? constant.value() : null,
                        timeZone);
    }

    /** Returns, in order, the segments of {@code table} that may hold a live row for which the condition is true. */
    public List<Segment> selectSegments(TableSnapshot table, ValueSource values, ZoneId timeZone) {
        return table.selectSegments(bindTest(values, timeZone));
    }

    /** Returns a test of whether a file may hold a row for which the condition is true. */
    public Predicate<StatisticsSource> bindTest(ValueSource values, ZoneId timeZone) {
        return template.bindValues(value -> findValue(values, value), timeZone);
    }

    /** An expression that fails prunes nothing, because it may be in a branch that no row takes. */
    private static @Nullable Object findValue(ValueSource values, Expression expression) {
        try {
            return values.findValue(expression);
        } catch (WharfException failure) {
            return null;
        }
    }

    private TestTemplate createTemplate(Expression condition) {
        return switch (condition) {
            case Expression.Constant constant -> createConstantTemplate(Objects.equals(constant.value(), true));
            case Expression.And and -> combineTemplates(and.operands(), false);
            case Expression.Or or -> combineTemplates(or.operands(), true);
            case Expression.Call call
            when ErrorCapture.isRelaxedCondition(call) ->
                createTemplate(call.arguments().getFirst());
            case Expression.InList in ->
                createSetTemplate(
                        in.operand(),
                        in.items(),
                        values -> in.items().stream().map(values::findValue).toList());
            case Expression.ArrayComparison any
            when any.operator() == ComparisonOperator.EQUAL && !any.all() ->
                createSetTemplate(
                        any.operand(),
                        List.of(any.array()),
                        values -> values.findValue(any.array()) instanceof List<?> elements ? elements : null);
            case Expression.IsNull test -> createNullTemplate(BoundedColumn.findColumn(scan, test.operand()));
            default -> createRangeTemplate(ColumnComparison.findComparison(scan, condition));
        };
    }

    /** {@code decisiveResult} is the result of one operand that decides the whole: false for AND, true for OR. */
    private TestTemplate combineTemplates(List<Expression> operands, boolean decisiveResult) {
        List<TestTemplate> templates =
                operands.stream().map(this::createTemplate).toList();
        return (values, timeZone) -> {
            List<Predicate<StatisticsSource>> tests = new ArrayList<>(templates.size());
            templates.forEach(operand -> tests.add(operand.bindValues(values, timeZone)));
            return source -> {
                for (Predicate<StatisticsSource> test : tests) {
                    if (test.test(source) == decisiveResult) {
                        return decisiveResult;
                    }
                }
                return !decisiveResult;
            };
        };
    }

    private static TestTemplate createConstantTemplate(boolean result) {
        return (_, _) -> _ -> result;
    }

    private static TestTemplate createNullTemplate(@Nullable BoundedColumn column) {
        if (column == null) {
            return UNRESTRICTED;
        }
        return (_, _) -> source -> {
            ColumnStatistics statistics = source.findStatistics(column.columnId());
            return statistics == null || statistics.nullCount() > 0;
        };
    }

    private TestTemplate createRangeTemplate(@Nullable ColumnComparison comparison) {
        BoundedColumn column = comparison == null ? null : BoundedColumn.findColumn(scan, comparison.operand());
        if (comparison == null || column == null) {
            return UNRESTRICTED;
        }
        return (values, timeZone) -> {
            Object value = values.findValue(comparison.value());
            BoundsTest test = value == null ? null : createRangeTest(comparison.operator(), value);
            return test == null ? MATCH_ALL : applyToColumn(test, column, timeZone);
        };
    }

    private static @Nullable BoundsTest createRangeTest(ComparisonOperator operator, Object value) {
        return switch (operator) {
            case EQUAL, NOT_DISTINCT -> createSetTest(List.of(value));
            case LESS -> (lower, _) -> lower == null || Values.compareValues(lower, value) < 0;
            case LESS_OR_EQUAL -> (lower, _) -> lower == null || Values.compareValues(lower, value) <= 0;
            case GREATER -> (_, upper) -> upper == null || Values.compareValues(upper, value) > 0;
            case GREATER_OR_EQUAL -> (_, upper) -> upper == null || Values.compareValues(upper, value) >= 0;
            case NOT_EQUAL, DISTINCT -> null;
        };
    }

    private TestTemplate createSetTemplate(
            Expression operand, List<Expression> sources, Function<ValueSource, @Nullable List<?>> findMembers) {
        BoundedColumn column = BoundedColumn.findColumn(scan, operand);
        if (column == null || !sources.stream().allMatch(source -> ColumnComparison.isRowIndependent(scan, source))) {
            return UNRESTRICTED;
        }
        return (values, timeZone) -> {
            List<?> members = findMembers.apply(values);
            if (members == null || members.stream().anyMatch(member -> member == null || member instanceof List)) {
                return MATCH_ALL;
            }
            List<Object> sortedMembers = new ArrayList<>(members);
            sortedMembers.sort(Values::compareValues);
            return applyToColumn(createSetTest(sortedMembers), column, timeZone);
        };
    }

    private static BoundsTest createSetTest(List<Object> sortedMembers) {
        return (lower, upper) -> {
            int searchResult =
                    lower == null ? 0 : Collections.binarySearch(sortedMembers, lower, Values::compareValues);
            int index = searchResult < 0 ? -searchResult - 1 : searchResult;
            return index < sortedMembers.size()
                    && (upper == null || Values.compareValues(sortedMembers.get(index), upper) <= 0);
        };
    }

    private static Predicate<StatisticsSource> applyToColumn(BoundsTest test, BoundedColumn column, ZoneId timeZone) {
        return source -> {
            ColumnStatistics statistics = source.findStatistics(column.columnId());
            return statistics == null
                    || test.mayMatch(
                            column.convertBound(statistics.lowerBound(), timeZone),
                            column.convertBound(statistics.upperBound(), timeZone));
        };
    }
}
