package io.wharf.table.encoding;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.data.ColumnDefinition;
import io.wharf.data.Interval;
import io.wharf.data.SchemaChange;
import io.wharf.data.SqlType;
import io.wharf.data.TableDefinition;
import io.wharf.data.ViewDefinition;
import io.wharf.data.vector.RowBatch;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class EncodingTest {
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 7, 8, 9, 300})
    void rowBatchRoundTrips(int rowCount) {
        Random random = new Random(rowCount);
        Map<SqlType, Supplier<Object>> generators = new LinkedHashMap<>();
        generators.put(SqlType.BOOLEAN, random::nextBoolean);
        generators.put(SqlType.DOUBLE, () -> random.nextBoolean() ? -0.0 : random.nextGaussian());
        generators.put(SqlType.TEXT, () -> "ü".repeat(random.nextInt(200)));
        generators.put(SqlType.JSON, () -> "1".repeat(1 + 300 * random.nextInt(5)));
        generators.put(SqlType.UUID, () -> new UUID(random.nextLong(), random.nextLong()));
        generators.put(
                SqlType.NUMERIC,
                () -> new BigDecimal(
                        new BigInteger(random.nextInt(200) == 0 ? 100 : random.nextInt(57), random)
                                .multiply(BigInteger.valueOf(random.nextBoolean() ? 1 : -1)),
                        random.nextInt(20)));
        generators.put(SqlType.createNumeric(10, 2), () -> BigDecimal.valueOf(random.nextInt(), 2));
        generators.put(SqlType.INTERVAL, () -> new Interval(random.nextInt(), random.nextInt(), random.nextLong()));
        generators.put(
                SqlType.createArray(SqlType.TEXT),
                () -> Arrays.asList("a", null, "").subList(0, random.nextInt(4)));
        List<SqlType> types = new ArrayList<>(generators.keySet());
        types.add(SqlType.BIGINT);
        for (int shift = 0; shift < Long.SIZE; shift++) {
            List<List<Object>> rows = new ArrayList<>();
            for (int index = 0; index < rowCount; index++) {
                List<Object> row = new ArrayList<>();
                generators.values().forEach(generator -> row.add(random.nextInt(5) == 0 ? null : generator.get()));
                row.add(random.nextLong() >> shift);
                rows.add(row);
            }
            RowBatch batch = RowBatch.of(types, rows);
            for (var bytes :
                    List.of(RowBatchEncoding.encodeRows(batch), RowBatchEncoding.encodeUncompressedRows(batch))) {
                RowBatch decoded = RowBatchEncoding.decodeRows(bytes, types);
                assertThat(IntStream.range(0, decoded.rowCount()).mapToObj(decoded::getRow))
                        .isEqualTo(rows);
            }
        }
    }

    @Test
    void compressesRepeatedStrings() {
        List<SqlType> types = List.of(SqlType.TEXT, SqlType.BIGINT);
        var rows = IntStream.range(0, 500)
                .mapToObj(index -> List.<Object>of("status " + index % 7, (long) index))
                .toList();
        var compressed = RowBatchEncoding.encodeRows(RowBatch.of(types, rows));
        var uncompressed = RowBatchEncoding.encodeUncompressedRows(RowBatch.of(types, rows));

        // Each row takes 3 bits for its dictionary entry and 9 for its integer.
        assertThat(compressed.size()).isLessThan(500 * (3 + 9) / Byte.SIZE + 100);
        for (var bytes : List.of(compressed, uncompressed)) {
            assertThat(IntStream.range(0, 500).mapToObj(RowBatchEncoding.decodeRows(bytes, types)::getRow))
                    .isEqualTo(rows);
        }
    }

    @Test
    void rowIdSetMatchesSortedSet() {
        Random random = new Random(1);
        for (int round = 0; round < 500; round++) {
            long baseId = random.nextBoolean() ? 0 : 1L << 62;
            NavigableSet<Long> left = generateIds(random, baseId);
            NavigableSet<Long> right = generateIds(random, baseId);
            RowIdSet set = RowIdSet.decodeSet(createSet(left).encodeSet());
            assertThat(listIds(set)).isEqualTo(List.copyOf(left));
            assertThat(listIds(set.subtract(createSet(right))))
                    .isEqualTo(left.stream().filter(id -> !right.contains(id)).toList());
            assertThat(listIds(set.union(createSet(right))))
                    .isEqualTo(Stream.concat(left.stream(), right.stream())
                            .distinct()
                            .sorted()
                            .toList());
            long probeId = baseId + random.nextInt(1000);
            assertThat(set.getRank(probeId)).isEqualTo(left.headSet(probeId).size());
            int[] ranks = IntStream.range(0, left.size())
                    .filter(_ -> random.nextInt(3) == 0)
                    .toArray();
            RowIdSet.Builder selected = new RowIdSet.Builder();
            set.selectIds(ranks, selected);
            assertThat(listIds(selected.build()))
                    .isEqualTo(Arrays.stream(ranks).mapToObj(set::getId).toList());
            if (!left.isEmpty()) {
                int startRank = random.nextInt(left.size());
                int count = 1 + random.nextInt(left.size() - startRank);
                assertThat(listIds(set.sliceByRank(startRank, count)))
                        .isEqualTo(List.copyOf(left).subList(startRank, startRank + count));
            }
        }
    }

    @Test
    void schemaChangesRoundTrip() {
        List<ColumnDefinition> columns = List.of(
                new ColumnDefinition(3, "a", SqlType.createArray(SqlType.createNumeric(9, 2)), true, "", "{}"),
                new ColumnDefinition(4, "b", SqlType.TEXT, false));
        List<SchemaChange> changes = List.of(
                new SchemaChange.CreateSchema("s"),
                new SchemaChange.DropSchema("s"),
                new SchemaChange.CreateRelation(new TableDefinition(1, "s", "t", columns, List.of(1, 0), 5)),
                new SchemaChange.AlterRelation(new ViewDefinition(
                        2,
                        "s",
                        "v",
                        columns,
                        "SELECT 1",
                        List.of(new ViewDefinition.Dependency(
                                "s.t", 1, List.of(new ViewDefinition.DependencyColumn(1, "a", true)))))),
                new SchemaChange.DropRelation(2),
                new SchemaChange.TruncateTable(1));
        assertThat(changes.stream().map(DefinitionEncoding::encodeChange).map(DefinitionEncoding::decodeChange))
                .isEqualTo(changes);
    }

    private static NavigableSet<Long> generateIds(Random random, long baseId) {
        int maxGap = List.of(1, 2, 150, Integer.MAX_VALUE - 1).get(random.nextInt(4));
        return LongStream.iterate(baseId + random.nextInt(130), id -> id + 1 + random.nextInt(maxGap))
                .limit(random.nextInt(300))
                .boxed()
                .collect(Collectors.toCollection(TreeSet::new));
    }

    private static RowIdSet createSet(Set<Long> sortedIds) {
        RowIdSet.Builder builder = new RowIdSet.Builder();
        sortedIds.forEach(builder::addId);
        return builder.build();
    }

    private static List<Long> listIds(RowIdSet set) {
        return IntStream.range(0, set.size()).mapToObj(set::getId).toList();
    }
}
