package io.wharf.bench.model;

import io.wharf.bench.shipments.Hashing;
import io.wharf.bench.shipments.Shipment;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/**
 * A query, and how the model computes its answer. The output is the {@code keys}, then the {@code sums}. A query without
 * sums returns one row for each shipment; one with sums groups by its keys.
 *
 * <p>The fingerprint of an answer is the sum over its rows of a hash of the keys times a weighted sum of the other
 * columns, modulo 2^64. It is linear, so it also equals the sum of the same expression over the selected shipments.
 *
 * @param sortColumn the output column by which the rows descend, if {@code limit} is not {@link #NO_LIMIT}
 */
public record Shape(String name, String sql, List<Column> keys, List<Column> sums, int sortColumn, int limit) {
    public static final int NO_LIMIT = Integer.MAX_VALUE;

    private static final long[] WEIGHTS =
            new SplittableRandom(0).longs(16).map(weight -> weight | 1).toArray();

    public static Shape createRows(String name, String sql, Column... columns) {
        return new Shape(name, sql, List.of(columns), List.of(), 0, NO_LIMIT);
    }

    public static Shape createAggregate(String name, String sql, List<Column> keys, Column... sums) {
        return new Shape(name, sql, keys, List.of(sums), 0, NO_LIMIT);
    }

    public Shape withTopRows(int sortColumn, int limit) {
        return new Shape(name, sql, keys, sums, sortColumn, limit);
    }

    public Shape withName(String name) {
        return new Shape(name, sql, keys, sums, sortColumn, limit);
    }

    public Shape withSql(String sql) {
        return new Shape(name, sql, keys, sums, sortColumn, limit);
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
            total += WEIGHTS[index] * answerRow[keys.size() + index];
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
        Set<Long> keyHashes = HashSet.newHashSet(rows.size());
        for (int index = 0; index < rows.size(); index++) {
            if (!keyHashes.add(hashKeys(rows.get(index))) || (!keys.isEmpty() && weighSums(rows.get(index)) == 0)) {
                return "row " + index + " is a duplicate or an empty group";
            }
            if (limit != NO_LIMIT && index > 0 && rows.get(index)[sortColumn] > rows.get(index - 1)[sortColumn]) {
                return "row " + index + " is out of order";
            }
        }
        return null;
    }
}
