package io.wharf.table.index;

import com.google.common.collect.Lists;
import io.wharf.common.Cancellation;
import io.wharf.table.TableStorage;
import io.wharf.table.key.KeyIndex;
import io.wharf.table.key.KeyLookup;
import io.wharf.table.key.ProbeKeys;
import io.wharf.table.slot.SlotBatch;
import io.wharf.table.state.MemoryChunk;
import io.wharf.table.state.SegmentRows;
import io.wharf.table.state.SegmentTree;
import io.wharf.table.state.StoredFile;
import io.wharf.table.state.TableSegment;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Searches segments for the keys of one lookup. A file whose key index is not cached is deferred: it is read only if
 * the cached segments leave a key in its range unfound, and then in parallel with the next ones.
 */
public final class SegmentKeySearch {
    private static final int MIN_ROUND_PROBE_COUNT = 16;
    private static final int ROUND_PROBES_PER_KEY = 4;

    private record DeferredFile(TableSegment segment, StoredFile file, int firstRank, int endRank) {}

    private record UnfilteredSearch(TableSegment segment, int firstRank, int endRank) {}

    private final SegmentTree tree;
    private final KeyLookup lookup;
    private final Predicate<TableStorage> mapsIndexes;
    private final List<UnfilteredSearch> unfilteredSearches = new ArrayList<>();
    private final List<DeferredFile> consecutiveFiles = new ArrayList<>();
    private final List<DeferredFile> slottedFiles = new ArrayList<>();
    private final List<DeferredFile> deferredFiles = new ArrayList<>();

    /** Null until the search meets a file. A tail alone needs no shared filter. */
    private @Nullable TableStorage storage;

    /** {@code mapsIndexes} tells whether the table is so small that files with key slots should get mapped key indexes. */
    public SegmentKeySearch(SegmentTree tree, KeyLookup lookup, Predicate<TableStorage> mapsIndexes) {
        this.tree = tree;
        this.lookup = lookup;
        this.mapsIndexes = mapsIndexes;
    }

    public KeyLookup getLookup() {
        return lookup;
    }

    /** Searches {@code segment}, now or in {@link #finishSearch}, for the keys in {@code [fromRank, toRank)}. */
    public void searchSegment(TableSegment segment, int fromRank, int toRank) {
        SegmentRows rows = segment.getRows();
        int firstRank = lookup.findFirstRank(rows.getKeyRange(), fromRank, toRank);
        int endRank = lookup.findEndRank(rows.getKeyRange(), firstRank, toRank);
        if (!lookup.hasPendingKey(firstRank, endRank) || segment.getLiveRowCount() == 0) {
            return;
        }
        if (rows instanceof StoredFile file) {
            storage = file.getStorage();
        }
        boolean isFiltered = lookup.restrictKeys(segment.getFilterMembership());
        if (!isFiltered || lookup.hasPendingKey(firstRank, endRank)) {
            if (rows instanceof StoredFile file && file.getKeyIndexes().findMappedKeyIndex() == null) {
                if (file.hasKeySlots()) {
                    file.getKeyIndexes().markSearched();
                    (file.hasConsecutiveKeys() ? consecutiveFiles : slottedFiles)
                            .add(new DeferredFile(segment, file, firstRank, endRank));
                } else if (!file.getKeyIndexes().excludesKeys(lookup.selectKeys(firstRank, endRank))) {
                    deferredFiles.add(new DeferredFile(segment, file, firstRank, endRank));
                }
            } else {
                rows.findKeys(lookup, firstRank, endRank, segment.getMask()::isDeleted);
                if (!isFiltered && !(rows instanceof MemoryChunk chunk && !chunk.isSealed())) {
                    unfilteredSearches.add(new UnfilteredSearch(segment, firstRank, endRank));
                }
            }
        }
        lookup.restrictKeys(null);
    }

    /** Returns whether {@link #finishSearch} will read key slots. */
    boolean needsKeySlots() {
        return slottedFiles.stream().anyMatch(this::hasPendingKey);
    }

    /** Throws 53000 if it needs uncached key indexes, and the node cannot keep up with such reads. */
    public void finishSearch() {
        searchConsecutiveFiles();
        TableStorage fileStorage = storage;
        if (fileStorage != null
                && Stream.concat(slottedFiles.stream(), deferredFiles.stream()).anyMatch(this::hasPendingKey)) {
            fileStorage.getLookupAdmission().runRead(() -> {
                searchSlottedFiles(fileStorage);
                searchDeferredFiles();
            });
        }
        // A shared filter would not have excluded the keys that another segment has.
        for (UnfilteredSearch search : unfilteredSearches) {
            int missCount = lookup.countPendingKeys(search.firstRank, search.endRank);
            if (missCount > 0
                    && storage != null
                    && search.segment.getFilterMembership().addMisses(missCount, search.segment.getRowCount())) {
                storage.addToKeyFilter(search.segment);
            }
        }
    }

    private void searchConsecutiveFiles() {
        IntArrayList ranks = new IntArrayList();
        LongArrayList addresses = new LongArrayList();
        List<TableSegment> segments = new ArrayList<>();
        for (DeferredFile deferred : consecutiveFiles) {
            long keyOffset = deferred.segment.getFirstRowId()
                    - deferred.file.getKeyRange().lowerHigh();
            for (int rank = deferred.firstRank; rank < deferred.endRank; rank++) {
                if (lookup.isPending(rank)) {
                    ranks.add(rank);
                    addresses.add(lookup.getCode(rank) + keyOffset);
                    segments.add(deferred.segment);
                }
            }
        }
        tree.prefetchAddresses(addresses.elements(), addresses.size());
        for (int index = 0; index < ranks.size(); index++) {
            TableSegment segment = segments.get(index);
            long address = addresses.getLong(index);
            if (lookup.isPending(ranks.getInt(index))
                    && !segment.getMask().isDeleted((int) (address - segment.getFirstRowId()))) {
                lookup.setAddress(ranks.getInt(index), address);
            }
        }
    }

    /** Each round searches the next files for the keys that are still pending, so that overlapping files do not multiply all keys. */
    private void searchSlottedFiles(TableStorage fileStorage) {
        boolean recordsReads = !slottedFiles.isEmpty() && mapsIndexes.test(fileStorage);
        long maxProbeCount = Math.max(MIN_ROUND_PROBE_COUNT, (long) ROUND_PROBES_PER_KEY * lookup.getRankCount());
        for (int nextIndex = 0; nextIndex < slottedFiles.size(); ) {
            Cancellation.checkWait();
            SlotBatch batch = fileStorage.getFileCache().createSlotBatch();
            List<DeferredFile> round = new ArrayList<>();
            List<KeySlotSearch> searches = new ArrayList<>();
            for (long probeCount = 0; nextIndex < slottedFiles.size() && probeCount < maxProbeCount; nextIndex++) {
                DeferredFile deferred = slottedFiles.get(nextIndex);
                ProbeKeys keys = lookup.selectKeys(deferred.firstRank, deferred.endRank);
                long keyCount = keys.countKeys();
                if (keyCount > 0) {
                    probeCount += keyCount;
                    round.add(deferred);
                    searches.add(new KeySlotSearch(deferred.file, keys, batch));
                    if (recordsReads) {
                        deferred.file.getKeyIndexes().recordKeySlotRead(keyCount);
                    }
                }
            }
            LongArrayList candidates = new LongArrayList();
            for (int index = 0; index < round.size(); index++) {
                for (int position : searches.get(index).findCandidates()) {
                    candidates.add(round.get(index).segment.getFirstRowId() + position);
                }
            }
            tree.prefetchAddresses(candidates.elements(), candidates.size());
            finishReads(
                    round,
                    IntStream.range(0, round.size())
                            .mapToObj(index -> searches.get(index)
                                    .startKeyRead(round.get(index).segment.getMask()::isDeleted))
                            .toList());
        }
    }

    private void searchDeferredFiles() {
        for (List<DeferredFile> candidates : Lists.partition(deferredFiles, TableStorage.MAX_CONCURRENT_INDEX_READS)) {
            List<DeferredFile> group =
                    candidates.stream().filter(this::hasPendingKey).toList();
            List<Supplier<Optional<KeyIndex>>> reads = group.stream()
                    .map(deferred -> startRead(deferred, group.size() > 1))
                    .toList();
            finishReads(group, reads);
        }
    }

    private void finishReads(List<DeferredFile> files, List<Supplier<Optional<KeyIndex>>> reads) {
        List<Optional<KeyIndex>> indexes = reads.stream().map(Supplier::get).toList();
        for (int index = 0; index < files.size(); index++) {
            DeferredFile deferred = files.get(index);
            indexes.get(index)
                    .ifPresent(keyIndex -> keyIndex.findKeys(
                            lookup,
                            deferred.firstRank,
                            deferred.endRank,
                            deferred.segment.getMask()::isDeleted,
                            deferred.segment.getFirstRowId()));
        }
    }

    private boolean hasPendingKey(DeferredFile deferred) {
        return lookup.hasPendingKey(deferred.firstRank, deferred.endRank);
    }

    /** Returns the wait for the entries of the pending keys. */
    private Supplier<Optional<KeyIndex>> startRead(DeferredFile deferred, boolean hasConcurrentReads) {
        ProbeKeys keys = lookup.selectKeys(deferred.firstRank, deferred.endRank);
        IntPredicate isDeleted = deferred.segment.getMask()::isDeleted;
        Supplier<Optional<KeyIndex>> started = deferred.file.getKeyIndexes().tryStartKeyIndexLoad(keys, isDeleted);
        Supplier<Optional<KeyIndex>> load =
                () -> deferred.file.getKeyIndexes().loadKeyIndex(keys, deferred.segment.getMask());
        if (started != null || !hasConcurrentReads) {
            return started != null ? started : load;
        }
        CompletableFuture<Optional<KeyIndex>> task =
                deferred.file.getStorage().getIndexReaders().submitTask(Cancellation.propagateCancellation(load));
        return () -> Cancellation.awaitCancellably(task);
    }
}
