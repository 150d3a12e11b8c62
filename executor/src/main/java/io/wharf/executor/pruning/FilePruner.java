package io.wharf.executor.pruning;

import io.wharf.common.WharfException;
import io.wharf.data.Casts;
import io.wharf.data.SqlType;
import io.wharf.data.TypeKind;
import io.wharf.data.Values;
import io.wharf.sql.plan.ComparisonOperator;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Plan;
import io.wharf.table.ColumnStatistics;
import io.wharf.table.DataFile;
import io.wharf.table.Segment;
import java.time.ZoneId;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Decides from column statistics whether a file may hold a row that satisfies a condition. It understands comparisons of
 * a column with constants, IN lists, NULL tests, AND and OR; apply {@link ConstantFolder} to the condition first.
 */
public final class FilePruner {
    private final Plan.TableScan scan;
    private final ZoneId timeZone;

    /** A column under zero or more order-preserving casts, which {@code convertBound} applies. */
    private record Operand(int columnId, UnaryOperator<Object> convertBound) {}

    private FilePruner(Plan.TableScan scan, ZoneId timeZone) {
        this.scan = scan;
        this.timeZone = timeZone;
    }

    /** Returns those of {@code segments} that may hold a live row of {@code scan} for which {@code condition} is true. */
    public static List<Segment> selectSegments(
            Plan.TableScan scan, Expression condition, ZoneId timeZone, List<Segment> segments) {
        Predicate<DataFile> mayMatch = createFileTest(scan, condition, timeZone);
        return segments.stream()
                .filter(segment ->
                        segment.deletions().getDeletedCount() < segment.data().getRowCount())
                .filter(segment -> !(segment.data() instanceof DataFile file) || mayMatch.test(file))
                .toList();
    }

    /** Returns a test that is false only for files of {@code scan} in which {@code condition} is true for no row. */
    public static Predicate<DataFile> createFileTest(Plan.TableScan scan, Expression condition, ZoneId timeZone) {
        return new FilePruner(scan, timeZone).createTest(condition);
    }

    private Predicate<DataFile> createTest(Expression condition) {
        return switch (condition) {
            case Expression.Constant constant -> _ -> Objects.equals(constant.value(), true);
            case Expression.And and -> {
                List<Predicate<DataFile>> tests =
                        and.operands().stream().map(this::createTest).toList();
                yield file -> tests.stream().allMatch(test -> test.test(file));
            }
            case Expression.Or or ->
                matchAny(or.operands().stream().map(this::createTest).toList());
            case Expression.InList in ->
                matchAny(in.items().stream()
                        .map(item -> createRangeTest(ComparisonOperator.EQUAL, in.operand(), item, 1))
                        .toList());
            case Expression.Comparison(var operator, Expression.Constant left, var right) ->
                createRangeTest(operator, right, left, -1);
            case Expression.Comparison(var operator, var left, var right) -> createRangeTest(operator, left, right, 1);
            case Expression.IsNull test ->
                createStatisticsTest(findOperand(test.operand()), statistics -> statistics.nullCount() > 0);
            default -> _ -> true;
        };
    }

    private static Predicate<DataFile> matchAny(List<Predicate<DataFile>> tests) {
        return file -> tests.stream().anyMatch(test -> test.test(file));
    }

    /** {@code direction} is 1 for {@code column operator value}, and -1 for {@code value operator column}. */
    private Predicate<DataFile> createRangeTest(
            ComparisonOperator operator, Expression column, Expression value, int direction) {
        Operand operand = findOperand(column);
        if (operand == null || !(value instanceof Expression.Constant constant) || constant.value() == null) {
            return _ -> true;
        }
        Object constantValue = constant.value();
        return createStatisticsTest(operand, statistics -> {
            int lowerOrder = compareBound(operand, statistics.lowerBound(), constantValue, -1);
            int upperOrder = compareBound(operand, statistics.upperBound(), constantValue, 1);
            int minimumOrder = direction > 0 ? lowerOrder : -upperOrder;
            int maximumOrder = direction > 0 ? upperOrder : -lowerOrder;
            return switch (operator) {
                case EQUAL, NOT_DISTINCT -> minimumOrder <= 0 && maximumOrder >= 0;
                case LESS -> minimumOrder < 0;
                case LESS_OR_EQUAL -> minimumOrder <= 0;
                case GREATER -> maximumOrder > 0;
                case GREATER_OR_EQUAL -> maximumOrder >= 0;
                case NOT_EQUAL, DISTINCT -> true;
            };
        });
    }

    private static int compareBound(Operand operand, @Nullable Object bound, Object value, int unknownOrder) {
        try {
            return bound == null
                    ? unknownOrder
                    : Integer.signum(Values.compareValues(operand.convertBound.apply(bound), value));
        } catch (WharfException boundOutOfRange) {
            return unknownOrder;
        }
    }

    private static Predicate<DataFile> createStatisticsTest(
            @Nullable Operand operand, Predicate<ColumnStatistics> test) {
        if (operand == null) {
            return _ -> true;
        }
        return file -> {
            ColumnStatistics statistics = file.findStatistics(operand.columnId);
            return statistics == null || test.test(statistics);
        };
    }

    private @Nullable Operand findOperand(Expression expression) {
        if (expression instanceof Expression.Column column && scan.columns().contains(column.symbol())) {
            return new Operand(
                    scan.table()
                            .columns()
                            .get(scan.columns().indexOf(column.symbol()))
                            .id(),
                    bound -> bound);
        }
        if (expression instanceof Expression.Cast cast
                && preservesOrder(cast.operand().type(), cast.type())) {
            Operand inner = findOperand(cast.operand());
            return inner == null
                    ? null
                    : new Operand(
                            inner.columnId,
                            bound -> Objects.requireNonNull(Casts.castValue(
                                    inner.convertBound.apply(bound),
                                    cast.operand().type(),
                                    cast.type(),
                                    cast.context(),
                                    timeZone)));
        }
        return null;
    }

    private boolean preservesOrder(SqlType from, SqlType to) {
        Set<TypeKind> targets = switch (from.kind()) {
            case SMALLINT, INTEGER, BIGINT, NUMERIC, REAL, DOUBLE ->
                Set.of(TypeKind.INTEGER, TypeKind.BIGINT, TypeKind.NUMERIC, TypeKind.DOUBLE);
            case VARCHAR, CHAR -> Set.of(TypeKind.TEXT);
            case DATE, TIMESTAMP, TIMESTAMPTZ -> Set.of(TypeKind.DATE, TypeKind.TIMESTAMP, TypeKind.TIMESTAMPTZ);
            default -> Set.of();
        };
        boolean convertsZone = (from.kind() == TypeKind.TIMESTAMPTZ) != (to.kind() == TypeKind.TIMESTAMPTZ);
        return targets.contains(to.kind())
                && (!convertsZone || timeZone.getRules().isFixedOffset());
    }
}
