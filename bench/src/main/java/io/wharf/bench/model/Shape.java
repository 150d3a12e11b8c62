package io.wharf.bench.model;

import io.wharf.bench.shipments.Dataset;
import io.wharf.bench.shipments.Hashing;
import io.wharf.bench.shipments.Shipment;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A query, and how the model computes its answer. The output is the {@code keys}, then the {@code sums}. A query without
 * sums returns one row for each shipment; one with sums groups by its keys.
 *
 * <p>The fingerprint of an answer is the sum over its rows of a hash of the keys times a weighted sum of the other
 * columns, modulo 2^64. It is linear, so it also equals the sum of the same expression over the selected shipments.
 *
 * @param kinds the kind of each of the keys and sums
 * @param rowOrder the order that the query requires of its coded rows, or null if it has no ORDER BY
 * @param sortColumn the output column by which the rows descend, if {@code limit} is not {@link #NO_LIMIT}
 */
public record Shape(
        String name,
        String sql,
        List<Column> keys,
        List<Column> sums,
        List<ColumnKind> kinds,
        @Nullable Comparator<long[]> rowOrder,
        int sortColumn,
        int limit) {
    /** What the codes of an output column do not show: its scale, and whether it is 0 or NULL as an aggregate of no rows. */
    public enum ColumnKind {
        COUNT(0),
        MONEY(2),
        OTHER(0);

        final int scale;

        ColumnKind(int scale) {
            this.scale = scale;
        }

        static ColumnKind classifyColumn(Column column) {
            if (column.equals(Column.COUNT)) {
                return COUNT;
            }
            return column.equals(Column.CHARGE) || column.equals(Column.DECLARED_VALUE) ? MONEY : OTHER;
        }
    }

    public static final int NO_LIMIT = Integer.MAX_VALUE;

    private static final long[] WEIGHTS =
            new SplittableRandom(0).longs(16).map(weight -> weight | 1).toArray();

    public static Shape createRows(String name, String sql, Column... columns) {
        return createAggregate(name, sql, List.of(columns));
    }

    public static Shape createAggregate(String name, String sql, List<Column> keys, Column... sums) {
        List<ColumnKind> kinds = Stream.concat(keys.stream(), Stream.of(sums))
                .map(ColumnKind::classifyColumn)
                .toList();
        return new Shape(name, sql, keys, List.of(sums), kinds, null, 0, NO_LIMIT);
    }

    public Shape withTopRows(int sortColumn, int limit) {
        Comparator<long[]> descending = (first, second) -> Long.compare(second[sortColumn], first[sortColumn]);
        return new Shape(name, sql, keys, sums, kinds, descending, sortColumn, limit);
    }

    /** Returns the shape of this query with an ORDER BY and no limit. */
    public Shape withRowOrder(Comparator<long[]> rowOrder) {
        return new Shape(name, sql, keys, sums, kinds, rowOrder, sortColumn, limit);
    }

    /** Replaces each sum by its product with an integer, which has the same kind. */
    Shape withMultipliedSums(List<Column> multipliedSums) {
        return new Shape(name, sql, keys, multipliedSums, kinds, rowOrder, sortColumn, limit);
    }

    public Shape withName(String name) {
        return new Shape(name, sql, keys, sums, kinds, rowOrder, sortColumn, limit);
    }

    public Shape withSql(String sql) {
        return new Shape(name, sql, keys, sums, kinds, rowOrder, sortColumn, limit);
    }

    long computeFingerprint(Shipment row) {
        return hashKeys(row) * weighSums(row);
    }

    long hashKeys(Shipment row) {
        long hash = 1;
        for (int index = 0; index < keys.size(); index++) {
            hash = Hashing.combineHash(hash, keys.get(index).getCode(row));
        }
        return hash | 1;
    }

    long hashKeys(long[] answerRow) {
        long hash = 1;
        for (int index = 0; index < keys.size(); index++) {
            hash = Hashing.combineHash(hash, answerRow[index]);
        }
        return hash | 1;
    }

    long weighSums(Shipment row) {
        long total = sums.isEmpty() ? 1 : 0;
        for (int index = 0; index < sums.size(); index++) {
            total += WEIGHTS[index] * sums.get(index).getCode(row);
        }
        return total;
    }

    long weighSums(long[] answerRow) {
        long total = sums.isEmpty() ? 1 : 0;
        for (int index = 0; index < sums.size(); index++) {
            long code = answerRow[keys.size() + index];
            total += code == Dataset.NULL_CODE ? 0 : WEIGHTS[index] * code;
        }
        return total;
    }

    /** Like {@link #hashKeys(Shipment)} for {@code rowCount} rows, given a vector for each key. */
    static long[] hashKeyVectors(List<long[]> keyVectors, int rowCount) {
        long[] hashes = new long[rowCount];
        Arrays.fill(hashes, 1);
        for (long[] codes : keyVectors) {
            for (int index = 0; index < rowCount; index++) {
                hashes[index] = Hashing.combineHash(hashes[index], codes[index]);
            }
        }
        for (int index = 0; index < rowCount; index++) {
            hashes[index] |= 1;
        }
        return hashes;
    }

    /** Like {@link #weighSums(Shipment)} for {@code rowCount} rows, given a vector for each of one or more sums. */
    static long[] weighSumVectors(List<long[]> sumVectors, int rowCount) {
        long[] totals = new long[rowCount];
        for (int sumIndex = 0; sumIndex < sumVectors.size(); sumIndex++) {
            long[] codes = sumVectors.get(sumIndex);
            long weight = WEIGHTS[sumIndex];
            for (int index = 0; index < rowCount; index++) {
                totals[index] += weight * codes[index];
            }
        }
        return totals;
    }

    long getSortValue(Shipment row) {
        return (sortColumn < keys.size() ? keys.get(sortColumn) : sums.get(sortColumn - keys.size())).getCode(row);
    }

    long computeFingerprint(Answer answer) {
        long fingerprint = 0;
        for (long[] row : answer.rows()) {
            fingerprint += hashKeys(row) * weighSums(row);
        }
        return fingerprint;
    }

    /** Returns what is wrong with {@code answer} that its fingerprint would not show, or null. */
    @Nullable
    String findStructuralProblem(Answer answer) {
        List<long[]> rows = answer.rows();
        if (rows.size() > limit || (keys.isEmpty() && rows.size() != 1)) {
            return "it has " + rows.size() + " rows";
        }
        for (int column = 0; column < kinds.size(); column++) {
            if (!answer.hasScale(column, kinds.get(column).scale)) {
                return "column " + column + " has a value whose scale is not " + kinds.get(column).scale;
            }
        }
        Set<Long> keyHashes = HashSet.newHashSet(rows.size());
        for (int index = 0; index < rows.size(); index++) {
            long[] row = rows.get(index);
            boolean isEmptyGroup = weighSums(row) == 0;
            if (!keyHashes.add(hashKeys(row)) || (!keys.isEmpty() && isEmptyGroup)) {
                return "row " + index + " is a duplicate or an empty group";
            }
            for (int column = keys.size(); column < kinds.size(); column++) {
                boolean expectsNull = isEmptyGroup && kinds.get(column) != ColumnKind.COUNT;
                if ((row[column] == Dataset.NULL_CODE) != expectsNull) {
                    return "column " + column + " of row " + index + (expectsNull ? " is not NULL" : " is NULL");
                }
            }
            if (rowOrder != null && index > 0 && rowOrder.compare(rows.get(index - 1), row) > 0) {
                return "row " + index + " is out of order";
            }
        }
        return null;
    }
}
