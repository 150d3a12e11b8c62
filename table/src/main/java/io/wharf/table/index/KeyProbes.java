package io.wharf.table.index;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.wharf.data.vector.Indexes;
import io.wharf.data.vector.RowBatch;
import io.wharf.table.TableSnapshot;
import io.wharf.table.TableStorage;
import io.wharf.table.run.KeyFields;
import io.wharf.table.run.KeySpan;
import io.wharf.table.run.PartFilter;
import io.wharf.table.state.SegmentTree;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.IntToLongFunction;

/** Keys of a unique index to search for, without their included columns. Each has a number that its creator chooses. */
public final class KeyProbes {
    /** Receives each live row that has the key of a probe, possibly more than once. */
    interface MatchConsumer {
        void acceptMatch(int probeIndex, long address);
    }

    /** The pages of id sets and masks for this many rows stay cached until they are used. */
    private static final int MAX_PREFETCHED_ID_COUNT = 1024;

    private final IndexLayout layout;
    private final List<byte[]> keys = new ArrayList<>();
    private final LongArrayList hashes = new LongArrayList();
    private final LongArrayList numbers = new LongArrayList();
    private OptionalLong failedNumber = OptionalLong.empty();

    KeyProbes(IndexLayout layout) {
        this.layout = layout;
    }

    /** Returns the probes of {@code input}, which has {@link IndexLayout#getInputColumns}. {@code getNumber} takes a row's index. */
    public static KeyProbes encodeRows(IndexLayout layout, RowBatch input, IntToLongFunction getNumber) {
        KeyProbes probes = new KeyProbes(layout);
        new EntryEncoder(layout)
                .encodeRows(input, (row, key, keyLength) -> probes.addKey(key, keyLength, getNumber.applyAsLong(row)));
        return probes;
    }

    /** Adds a stored key. Returns false instead if it equals no other, because of a NULL or a failure. */
    @CanIgnoreReturnValue
    boolean addKey(byte[] key, int keyLength, long number) {
        int fieldCount = layout.getDefinition().keys().size();
        if (KeyFields.isFailure(key)) {
            failedNumber = OptionalLong.of(failedNumber.orElse(number));
            return false;
        } else if (!layout.getDefinition().nullsNotDistinct() && KeyFields.hasNull(key, keyLength, fieldCount)) {
            return false;
        }
        byte[] identity = Arrays.copyOf(key, KeyFields.measureIdentity(key, keyLength, fieldCount));
        keys.add(identity);
        hashes.add(PartFilter.hashKey(identity, identity.length));
        numbers.add(number);
        return true;
    }

    public int size() {
        return keys.size();
    }

    public byte[] getKey(int probeIndex) {
        return keys.get(probeIndex);
    }

    public long getHash(int probeIndex) {
        return hashes.getLong(probeIndex);
    }

    public long getNumber(int probeIndex) {
        return numbers.getLong(probeIndex);
    }

    /** Returns the number of the first row for which an expression of the index fails. */
    OptionalLong getFailedNumber() {
        return failedNumber;
    }

    /** Searches {@code runs}, whose ids are those of {@code tree}. */
    void searchRuns(TableStorage storage, List<IndexRun> runs, SegmentTree tree, MatchConsumer consumer) {
        if (runs.isEmpty() || keys.isEmpty()) {
            return;
        }
        int[] order = Indexes.createRange(0, size());
        IntArrays.stableSort(order, (left, right) -> Arrays.compareUnsigned(keys.get(left), keys.get(right)));
        List<KeySpan> spans = Arrays.stream(order)
                .mapToObj(index -> KeySpan.createForStoredPrefix(keys.get(index)))
                .toList();
        LongArrayList rowIds = new LongArrayList();
        IntArrayList probeIndexes = new IntArrayList();
        RunSearch search = new RunSearch(storage, spans, Long.MAX_VALUE, (spanIndex, entry) -> {
            rowIds.add(entry.getRowId());
            probeIndexes.add(order[spanIndex]);
        });
        var _ = search.searchRuns(runs, spanIndex -> getHash(order[spanIndex]), RunSearch.FilterUse.KEY_CHECK);
        for (int start = 0; start < rowIds.size(); start += MAX_PREFETCHED_ID_COUNT) {
            long[] ids = rowIds.subList(start, Math.min(rowIds.size(), start + MAX_PREFETCHED_ID_COUNT))
                    .toLongArray();
            tree.prefetchIds(ids, ids.length);
            for (int index = 0; index < ids.length; index++) {
                long address = tree.findLiveAddress(ids[index]);
                if (address != TableSnapshot.ABSENT) {
                    consumer.acceptMatch(probeIndexes.getInt(start + index), address);
                }
            }
        }
    }
}
