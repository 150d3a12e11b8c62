package io.wharf.table.deletes;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;
import static org.assertj.core.api.Assertions.within;

import io.wharf.table.encoding.RowIdSet;
import io.wharf.table.page.PageAddress;
import io.wharf.table.page.PageChecksums;
import io.wharf.table.proto.ObjectReference;
import io.wharf.table.proto.StoredSetRecord;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Compares the bitmaps in the heap and the sets in storage with {@link BitSet}. */
class StoredSetTest {
    private static final int ROW_COUNT = 1_000_000;

    private final List<ByteBuffer> objects = new ArrayList<>();
    private final List<List<PageAddress>> reads = new ArrayList<>();
    private final StoredSetCache cache = new StoredSetCache(this::startReads, 1 << 30);

    static IntStream listSeeds() {
        return IntStream.range(0, 20);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void bitmapsMatchBitSets(int seed) {
        Random random = new Random(seed);
        BitSet first = createPositions(random);
        BitSet second = createPositions(random);
        SparseBitmap firstBitmap = SparseBitmap.createFromSet(toSet(first, 0));
        SparseBitmap secondBitmap = SparseBitmap.createFromSet(toSet(second, 0));

        BitSet union = (BitSet) first.clone();
        union.or(second);
        assertSameBits(firstBitmap.union(secondBitmap), union);
        BitSet difference = (BitSet) first.clone();
        difference.andNot(second);
        assertSameBits(firstBitmap.subtract(secondBitmap), difference);
        SparseBitmap.Editor editor = firstBitmap.createEditor();
        secondBitmap.visitWords(editor::clearWordBits);
        SparseBitmap edited = editor.build();
        assertSameBits(edited, difference);
        assertThat(edited.getHeapBytes())
                .isCloseTo(firstBitmap.subtract(secondBitmap).getHeapBytes(), within(2100L));
        assertSameBits(firstBitmap, first);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void storedPositionsMatchBitSet(int seed) {
        Random random = new Random(seed);
        BitSet expected = createPositions(random);
        StoredPositions positions = new StoredPositions(cache, storeSet(toSet(expected, 0)));
        long[] words = expected.toLongArray();
        for (int index = 0; index < 200; index++) {
            int wordIndex = random.nextInt(words.length + 2000);
            assertThat(positions.getWord(wordIndex)).isEqualTo(wordIndex < words.length ? words[wordIndex] : 0);
            cache.setHeapCapacity(random.nextInt(20) == 0 ? 0 : 1 << 30);
        }
        SparseBitmap.Editor all = SparseBitmap.EMPTY.createEditor();
        positions.visitWords(all::setWordBits);
        assertSameBits(all.build(), expected);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void storedIdsMatchIdSet(int seed) {
        Random random = new Random(seed);
        RowIdSet unshifted = toSet(createPositions(random), random.nextLong(1L << 62));
        long wordCount = random.nextInt(5000);
        StoredIds ids = new StoredIds(cache, storeSet(unshifted)).shiftByWords(wordCount);
        RowIdSet expected = unshifted.shiftByWords(wordCount);
        for (int index = 0; index < 2000; index++) {
            long id = random.nextLong(expected.getFirstId() - 100, expected.getEndId() + 100);
            assertThat(ids.findRank(id)).isEqualTo(expected.findRank(id));
            assertThat(ids.getRank(id)).isEqualTo(expected.getRank(id));
            int rank = random.nextInt(expected.size());
            assertThat(ids.getId(rank)).isEqualTo(expected.getId(rank));
        }
        cache.setHeapCapacity(0);
        int[] ranks = random.ints(300, 0, expected.size()).sorted().distinct().toArray();
        RowIdSet.Builder selected = new RowIdSet.Builder();
        RowIdSet.Builder expectedSelected = new RowIdSet.Builder();
        ids.selectIds(ranks, selected);
        expected.selectIds(ranks, expectedSelected);
        assertThat(selected.build().encodeSet())
                .isEqualTo(expectedSelected.build().encodeSet());
        List<RowIdSet> parts = new ArrayList<>();
        ids.visitParts((_, _) -> true, (part, firstRank) -> {
            assertThat(firstRank).isEqualTo(expected.getRank(part.getFirstId()));
            parts.add(part);
        });
        assertThat(RowIdSet.unionAll(parts).encodeSet()).isEqualTo(expected.encodeSet());
    }

    @Test
    void lookupReadsOneSmallPageAndScanReadsOnce() {
        Random random = new Random(0);
        BitSet expected = new BitSet();
        random.ints(ROW_COUNT / 10, 0, ROW_COUNT).forEach(expected::set);
        StoredPositions positions = new StoredPositions(cache, storeSet(toSet(expected, 0)));
        assertThatIllegalStateException()
                .isThrownBy(() -> StoredSetCache.callWithoutReads(() -> positions.getWord(5000)));

        var _ = positions.getWord(5000);
        assertThat(reads).hasSize(1);
        assertThat(reads.getFirst()).singleElement().matches(page -> page.length() < 7000);
        assertThat(IntStream.range(0, ROW_COUNT / Long.SIZE)
                        .map(index -> Long.bitCount(positions.getWord(index)))
                        .sum())
                .isEqualTo(expected.cardinality());
        assertThat(reads).hasSize(2);

        assertThat(cache.getHeapBytes()).isBetween(ROW_COUNT / 8L, ROW_COUNT / 6L);
        cache.setHeapCapacity(0);
        assertThat(cache.getHeapBytes()).isZero();
    }

    /** Returns ranges of random lengths, each with its own density and run length. */
    private static BitSet createPositions(Random random) {
        BitSet positions = new BitSet();
        positions.set(random.nextInt(ROW_COUNT));
        for (int start = 0, end; start < ROW_COUNT; start = end) {
            end = Math.min(ROW_COUNT, start + 1 + random.nextInt(1 << random.nextInt(4, 20)));
            int maxGap = 1 << random.nextInt(20);
            int maxLength = random.nextBoolean() ? 1 : 1 << random.nextInt(18);
            for (int position = start + random.nextInt(maxGap); position < end; position += random.nextInt(maxGap)) {
                int runEnd = Math.min(end, position + 1 + random.nextInt(maxLength));
                positions.set(position, runEnd);
                position = runEnd;
            }
        }
        return positions;
    }

    private static RowIdSet toSet(BitSet positions, long offset) {
        RowIdSet.Builder builder = new RowIdSet.Builder();
        positions.stream().forEach(position -> builder.addId(offset + position));
        return builder.build();
    }

    private static void assertSameBits(SparseBitmap actual, BitSet expected) {
        assertThat(actual.size()).isEqualTo(expected.cardinality());
        assertThat(BitSet.valueOf(IntStream.range(0, ROW_COUNT / Long.SIZE + 5000)
                                .mapToLong(actual::getWord)
                                .toArray())
                        .equals(expected))
                .isTrue();
    }

    /** The set follows another one in its object. */
    private StoredSetRecord storeSet(RowIdSet values) {
        List<StoredSetRecord> records = new ArrayList<>();
        StoredSetWriter writer = new StoredSetWriter(content -> {
            objects.add(content);
            return ObjectReference.newBuilder()
                    .setKey(Integer.toString(objects.size() - 1))
                    .build();
        });
        writer.addSet(RowIdSet.createRange(3, 70), records::add);
        writer.addSet(values, records::add);
        writer.uploadSets();
        return records.getLast();
    }

    private Supplier<List<ByteBuffer>> startReads(List<PageAddress> addresses) {
        reads.add(addresses);
        return () -> addresses.stream()
                .map(address -> PageChecksums.verifyPage(
                        address,
                        objects.get(Integer.parseInt(address.object().getKey()))
                                .slice((int) address.offset(), address.length())))
                .toList();
    }
}
