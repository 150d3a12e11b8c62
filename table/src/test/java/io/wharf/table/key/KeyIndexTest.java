package io.wharf.table.key;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.data.Interval;
import io.wharf.data.SqlType;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.RowBatch;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class KeyIndexTest {
    private static KeyBatch encodeColumn(SqlType type, Object... values) {
        return KeyBatch.encodeKeys(new RowBatch(List.of(ColumnVector.of(type, Arrays.asList(values))), values.length));
    }

    private static KeyBatch encodeLongs(long... keys) {
        return new KeyBatch(keys.length, keys, null, null);
    }

    /** Returns keys that all have the same hash. */
    private static KeyBatch encodeCollidingKeys(Object... texts) {
        return new KeyBatch(
                texts.length,
                new long[texts.length],
                encodeColumn(SqlType.TEXT, texts).getStrings(),
                null);
    }

    private static KeyIndex createIndex(KeyBatch keys) {
        return new KeyIndex(ByteBuffer.wrap(KeyIndexEncoder.encodeIndex(keys)));
    }

    private static long[] findPositions(KeyBatch indexedKeys, KeyBatch searchedKeys) {
        KeyLookup fileLookup = new KeyLookup(searchedKeys);
        createIndex(indexedKeys).findKeys(fileLookup, 0, fileLookup.getRankCount(), _ -> false, 0);
        KeyLookup memoryLookup = new KeyLookup(searchedKeys);
        new AppendableKeyIndex(0)
                .appendKeys(indexedKeys)
                .findKeys(memoryLookup, 0, memoryLookup.getRankCount(), _ -> false, 0);
        assertThat(memoryLookup.getAddresses()).isEqualTo(fileLookup.getAddresses());
        ByteBuffer content = ByteBuffer.wrap(KeyIndexEncoder.encodeIndex(indexedKeys));
        KeyLookup rangeLookup = new KeyLookup(searchedKeys);
        new KeyIndexReader(
                        ranges -> ranges.stream()
                                .map(range -> content.slice((int) range.offset(), range.length())
                                        .order(ByteOrder.LITTLE_ENDIAN))
                                .toList(),
                        indexedKeys.size())
                .readSubset(
                        Arrays.stream(searchedKeys.getCodes(), 0, searchedKeys.size())
                                .sorted()
                                .toArray(),
                        _ -> false,
                        _ -> {})
                .ifPresent(subset -> subset.findKeys(rangeLookup, 0, rangeLookup.getRankCount(), _ -> false, 0));
        assertThat(rangeLookup.getAddresses()).isEqualTo(fileLookup.getAddresses());
        return fileLookup.getAddresses();
    }

    private static List<DuplicateKeySearch.Duplicate> findDuplicates(
            List<KeyBatch> unchecked, KeyBatch checked, IntPredicate isCheckedRowDeleted) {
        DuplicateKeySearch search = new DuplicateKeySearch(
                unchecked.stream()
                        .map(keys -> new DuplicateKeySearch.Source(createIndex(keys), _ -> false, 0))
                        .toList(),
                List.of(new DuplicateKeySearch.Source(createIndex(checked), isCheckedRowDeleted, 0)));
        return IntStream.range(0, search.getPartitionCount())
                .mapToObj(search::searchPartition)
                .flatMap(Optional::stream)
                .toList();
    }

    @Test
    void equalSqlValuesAreOneKey() {
        assertThat(findPositions(
                        encodeColumn(SqlType.DOUBLE, 0.0, Double.NaN),
                        encodeColumn(SqlType.DOUBLE, -0.0, Double.longBitsToDouble(-1), null, 1.0)))
                .containsExactly(0, 1, -1, -1);
        assertThat(findPositions(
                        encodeColumn(SqlType.NUMERIC, new BigDecimal("0.00"), new BigDecimal("10")),
                        encodeColumn(SqlType.NUMERIC, BigDecimal.ZERO, new BigDecimal("10.0"), BigDecimal.ONE, null)))
                .containsExactly(0, 1, -1, -1);
        assertThat(findPositions(
                        encodeColumn(SqlType.INTERVAL, new Interval(1, 0, 0)),
                        encodeColumn(SqlType.INTERVAL, new Interval(0, 29, 86_400_000_000L), new Interval(0, 31, 0))))
                .containsExactly(0, -1);
    }

    @Test
    void columnAndElementBoundariesArePartOfTheKey() {
        List<List<byte[]>> rows = List.of(
                List.of(new byte[] {0}, new byte[] {}),
                List.of(new byte[] {}, new byte[] {0}),
                List.of(new byte[] {1, 1}, new byte[] {}),
                List.of(new byte[] {1}, new byte[] {1}));
        assertThat(KeyBatch.encodeKeys(RowBatch.of(List.of(SqlType.BYTEA, SqlType.BYTEA), rows))
                        .findRepeatedKeys()
                        .isEmpty())
                .isTrue();
        KeyBatch arrays = encodeColumn(
                SqlType.createArray(SqlType.TEXT),
                List.of(),
                List.of(""),
                Arrays.asList((Object) null),
                List.of("a", "b"),
                List.of("ab"),
                List.of(""));
        assertThat(arrays.findRepeatedKeys().stream()).containsExactly(5);
    }

    @Test
    void hashCollisionIsNotAMatch() {
        KeyBatch keys = encodeCollidingKeys("a", "b", "");
        assertThat(findPositions(keys, encodeCollidingKeys("b", "c", ""))).containsExactly(1, -1, 2);
        assertThat(keys.findRepeatedKeys().isEmpty()).isTrue();
        assertThat(findDuplicates(List.of(keys), encodeCollidingKeys("c"), _ -> false))
                .isEmpty();
        assertThat(findDuplicates(List.of(keys), encodeCollidingKeys("c", "b"), _ -> false))
                .containsExactly(new DuplicateKeySearch.Duplicate(1, false));
    }

    @ParameterizedTest
    @ValueSource(longs = {1, -3, 0x9E3779B97F4A7C15L})
    void everyKeyOfALargeIndexIsFound(long stride) {
        long[] found = findPositions(
                encodeLongs(
                        LongStream.range(0, 20_000).map(key -> 2 * key * stride).toArray()),
                encodeLongs(LongStream.range(0, 40_000).map(key -> key * stride).toArray()));
        assertThat(found)
                .isEqualTo(LongStream.range(0, 40_000)
                        .map(key -> key % 2 == 0 ? key / 2 : -1)
                        .toArray());
    }

    /** With 300,000 checked keys the search probes their index, and with 30,000 it scans it. */
    @ParameterizedTest
    @ValueSource(ints = {30_000, 300_000})
    void duplicateIsFoundInAnyPartition(int checkedCount) {
        Random random = new Random(checkedCount);
        long[] checked = random.longs(checkedCount).toArray();
        long[] first = random.longs(20_000).toArray();
        for (int round = 0; round < 5; round++) {
            long[] second = random.longs(20_000).toArray();
            List<KeyBatch> unchecked = List.of(encodeLongs(first), encodeLongs(second));
            int checkedPosition = random.nextInt(checkedCount);
            second[7] = checked[checkedPosition];
            assertThat(findDuplicates(unchecked, encodeLongs(checked), position -> position == checkedPosition))
                    .isEmpty();
            assertThat(findDuplicates(unchecked, encodeLongs(checked), _ -> false))
                    .containsExactly(new DuplicateKeySearch.Duplicate(7, false));
            second[7] = first[random.nextInt(first.length)];
            assertThat(findDuplicates(unchecked, encodeLongs(checked), _ -> false))
                    .containsExactly(new DuplicateKeySearch.Duplicate(7, true));
        }
    }

    /** Fails if a change to the code or to a hash library would make stored indexes unreadable. */
    @Test
    void storedFormatIsStable() {
        CRC32C checksum = new CRC32C();
        checksum.update(KeyIndexEncoder.encodeIndex(KeyBatch.encodeKeys(
                RowBatch.of(List.of(SqlType.TEXT, SqlType.BIGINT), List.of(List.of("a", 1L), List.of("b", -2L))))));
        assertThat(checksum.getValue()).isEqualTo(1644136150L);
    }
}
