package io.wharf.executor.local.column;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import io.wharf.data.SqlType;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.Indexes;
import io.wharf.data.vector.LongVector;
import io.wharf.data.vector.VectorBuilder;
import io.wharf.executor.local.vector.BufferValueIds;
import io.wharf.table.encoding.CheckedBuffer;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class StoredColumnTest {
    private static final int ROW_COUNT = 1100;
    private static final BufferStore DIRECT = buffers -> buffers.stream()
            .map(buffer -> CheckedBuffer.wrapMapping(
                    copyToDirectBuffer(buffer), copyToDirectBuffer(CheckedBuffer.computeChecksums(buffer)), () -> {
                        throw new AssertionError("an intact block has a wrong checksum");
                    }))
            .toList();

    @Test
    void filtersAndReadsValuesOfEveryBitWidth() {
        Random random = new Random(1);
        for (int round = 0; round < 10 * Long.SIZE; round++) {
            int shift = round % Long.SIZE;
            List<@Nullable Long> values = random.longs(ROW_COUNT)
                    .<@Nullable Long>mapToObj(value -> value % 20 == 0 ? null : value >> shift)
                    .toList();
            long[] bounds = random.longs(2)
                    .map(value -> value % 5 == 0 ? value : value >> shift)
                    .sorted()
                    .toArray();
            int[] expected = IntStream.range(0, ROW_COUNT)
                    .filter(index -> {
                        Long value = values.get(index);
                        return value != null && value >= bounds[0] && value <= bounds[1];
                    })
                    .toArray();
            ColumnVector vector = ColumnVector.of(SqlType.BIGINT, values);
            for (StoredColumn column : List.of(
                    StoredColumn.wrapVector(vector, new BufferValueIds()),
                    StoredColumn.compressVector(vector, BufferStore.HEAP),
                    StoredColumn.compressVector(vector, DIRECT))) {
                int[] positions = Indexes.createRange(0, ROW_COUNT);
                assertThat(Arrays.copyOf(positions, column.retainInRange(positions, ROW_COUNT, bounds[0], bounds[1])))
                        .isEqualTo(expected);
                long[] words = IntStream.iterate(0, start -> start < ROW_COUNT, start -> start + Long.SIZE)
                        .mapToLong(start ->
                                column.matchRange(start, Math.min(ROW_COUNT, start + Long.SIZE), bounds[0], bounds[1]))
                        .toArray();
                assertThat(BitSet.valueOf(words).get(0, ROW_COUNT).stream().toArray())
                        .isEqualTo(expected);
                long[] slots = new long[expected.length];
                column.gatherSlots(expected, 0, expected.length, slots);
                assertThat(slots)
                        .isEqualTo(Arrays.stream(expected)
                                .mapToLong(((LongVector) vector)::getLong)
                                .toArray());
            }
        }
    }

    @Test
    void packsPartsOfAnySizeWithRunsOfNulls() {
        Random random = new Random(3);
        List<@Nullable Long> values = new ArrayList<>();
        for (int index = 0; index < 9000; index++) {
            values.add(index / 1500 % 4 < 2 ? null : 1000L * index + random.nextInt(1000));
        }
        for (int partSize : new int[] {1, 700, 1024, 5000}) {
            StoredColumn column = ColumnPacker.packColumn(
                            SqlType.BIGINT,
                            values.size(),
                            packer -> Lists.partition(values, partSize).stream()
                                    .allMatch(part -> packer.addValues(ColumnVector.of(SqlType.BIGINT, part))),
                            BufferStore.HEAP)
                    .values();
            assertThat(IntStream.range(0, values.size())
                            .mapToObj(column.readRange(0, values.size())::getValue)
                            .toList())
                    .isEqualTo(values);
        }
    }

    @Test
    void keepsSimilarByteStringsApart() {
        Random random = new Random(2);
        List<byte @Nullable []> values = new ArrayList<>();
        for (int index = 0; index < 20_000; index++) {
            byte[] value = new byte[random.nextInt(20)];
            if (value.length > 0) {
                value[random.nextInt(value.length)] = (byte) -random.nextInt(2);
            }
            values.add(random.nextInt(20) == 0 ? null : value);
        }
        ColumnVector stored = StoredColumn.compressVector(ColumnVector.of(SqlType.BYTEA, values), BufferStore.HEAP)
                .readRange(0, values.size());
        assertThat(IntStream.range(0, values.size()).mapToObj(stored::getValue).toArray())
                .isEqualTo(values.toArray());
    }

    @Test
    void givesEqualValueIdsOnlyToEqualValuesOfAGrowingBuffer() {
        Random random = new Random(3);
        VectorBuilder buffer = new VectorBuilder(SqlType.TEXT, 0);
        BufferValueIds valueIds = new BufferValueIds();
        List<ColumnVector> prefixes = new ArrayList<>();
        for (int round = 0; round < 100; round++) {
            random.ints(20, 0, 400)
                    .forEach(value -> buffer.appendValue(value < 20 ? null : "x".repeat(value % 20) + value));
            prefixes.add(buffer.build());
            for (ColumnVector prefix : List.of(prefixes.getLast(), prefixes.get(random.nextInt(prefixes.size())))) {
                int[] positions =
                        random.ints(random.nextInt(60), 0, prefix.size()).toArray();
                long[] ids = new long[positions.length];
                long endId = StoredColumn.wrapVector(prefix, valueIds).gatherValueIds(positions, 0, ids.length, 7, ids);
                Map<Long, String> valuesById = new HashMap<>();
                for (int index = 0; index < ids.length; index++) {
                    String value = String.valueOf(prefix.getValue(positions[index]));
                    assertThat(ids[index]).isBetween(7L, endId - 1);
                    assertThat(valuesById.computeIfAbsent(ids[index], _ -> value))
                            .isEqualTo(value);
                }
            }
        }
    }

    @Test
    void findsRangesInUnalignedSlices() {
        Random random = new Random(5);
        for (int shift = 0; shift < Long.SIZE; shift++) {
            List<@Nullable Object> values = new ArrayList<>();
            for (int index = 0; index < 300; index++) {
                values.add(shift % 2 == 0 && random.nextInt(9) == 0 ? null : random.nextLong() >> shift);
            }
            StoredColumn column = StoredColumn.compressVector(ColumnVector.of(SqlType.BIGINT, values), DIRECT);
            for (int round = 0; round < 50; round++) {
                int start = random.nextInt(values.size());
                int end = random.nextInt(start, values.size() + 1);
                long minimum = random.nextLong() >> shift;
                long maximum = Math.max(minimum, round % 3 == 0 ? Long.MAX_VALUE : random.nextLong() >> shift);
                assertThat(column.findInRange(start, end, minimum, maximum).toIntArray())
                        .isEqualTo(IntStream.range(start, end)
                                .filter(index ->
                                        values.get(index) instanceof Long value && value >= minimum && value <= maximum)
                                .toArray());
            }
        }
    }

    @Test
    void readsTheSameValuesInIndexOrder() {
        Random random = new Random(4);
        List<@Nullable Long> keys = random.longs(ROW_COUNT, -1, 9)
                .<@Nullable Long>mapToObj(key -> key < 0 ? null : key)
                .toList();
        Positions bucket = EqualityIndex.buildIndex(
                        StoredColumn.compressVector(ColumnVector.of(SqlType.BIGINT, keys), DIRECT),
                        ZoneMap.EMPTY,
                        DIRECT)
                .findPositions(new KeySet(ColumnVector.of(SqlType.BIGINT, List.of(5L))), 0);
        int[] entries = bucket.listEntries().toIntArray();
        assertThat(entries).hasSizeGreaterThan(Long.SIZE);
        for (int shift = 0; shift < Long.SIZE; shift++) {
            List<@Nullable Object> values = new ArrayList<>();
            boolean isText = shift >= 60;
            for (int index = 0; index < ROW_COUNT; index++) {
                Object value = random.nextLong() >> shift;
                values.add(shift % 2 == 0 && random.nextInt(9) == 0 ? null : isText ? value.toString() : value);
            }
            StoredColumn original = StoredColumn.compressVector(
                    ColumnVector.of(isText ? SqlType.TEXT : SqlType.BIGINT, values), DIRECT);
            for (StoredColumn column : List.of(
                    new IndexOrderView(original, bucket, (_, _) -> {}),
                    Objects.requireNonNull(original.copyInIndexOrder(bucket, DIRECT)))) {
                assertThat(IntStream.range(0, entries.length)
                                .mapToObj(column.readValues(entries, entries.length)::getValue)
                                .toList())
                        .isEqualTo(bucket.listPositions()
                                .intStream()
                                .mapToObj(values::get)
                                .toList());
            }
        }
    }

    @Test
    void keepsTheScaleOfEachNumeric() {
        for (String last : List.of("0", "123456789012345678", "1e-32")) {
            List<BigDecimal> values = Stream.of("1.50", "-0.001", "-99999999999999999", "1e-31", last)
                    .map(text -> new BigDecimal(text))
                    .toList();
            ColumnVector stored = StoredColumn.compressVector(
                            ColumnVector.of(SqlType.NUMERIC, values), BufferStore.HEAP)
                    .readRange(0, values.size());
            assertThat(IntStream.range(0, values.size())
                            .mapToObj(stored::getValue)
                            .toList())
                    .isEqualTo(values);
        }
    }

    private static ByteBuffer copyToDirectBuffer(ByteBuffer buffer) {
        return ByteBuffer.allocateDirect(buffer.capacity()).put(0, buffer, 0, buffer.capacity());
    }
}
