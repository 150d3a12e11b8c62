package io.wharf.table.index;

import com.google.common.collect.Lists;
import io.wharf.table.TableStorage;
import io.wharf.table.run.EntryCursor;
import io.wharf.table.run.KeySpan;
import io.wharf.table.run.LeafCursor;
import io.wharf.table.run.PartDirectory;
import io.wharf.table.run.PartFilter;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.IntToLongFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Searches runs for many spans at once. It takes two round trips: one for the uncached directories, and one for the leaves. */
final class RunSearch {
    /** Bounds the memory of one read. */
    private static final int MAX_READ_LEAF_COUNT = 64;

    /** More spans, summed over the parts, are searched by several threads. */
    private static final int MAX_SERIAL_SEARCH_COUNT = 64;

    /** Receives entries, from one thread at a time. */
    interface MatchConsumer {
        void acceptMatch(int spanIndex, EntryCursor entry);
    }

    private record PartSearch(RunPart part, IntArrayList spanIndexes) {
        /** Removes the keys that {@code filter} excludes, and returns whether none remains. */
        boolean applyFilter(@Nullable PartFilter filter, IntToLongFunction getKeyHash) {
            if (filter != null) {
                spanIndexes.removeIf((int spanIndex) -> !filter.mayContain(getKeyHash.applyAsLong(spanIndex)));
            }
            return spanIndexes.isEmpty();
        }
    }

    private final TableStorage storage;
    private final List<KeySpan> spans;
    private final MatchConsumer consumer;
    private final AtomicLong remainingEntryCount;

    /** {@code spans} ascend, and are disjoint or equal. */
    RunSearch(TableStorage storage, List<KeySpan> spans, long maxEntryCount, MatchConsumer consumer) {
        this.storage = storage;
        this.spans = spans;
        this.consumer = consumer;
        remainingEntryCount = new AtomicLong(maxEntryCount);
    }

    /**
     * Passes the entries of {@code runs} in the spans to the consumer. Returns false, and omits some, if they are too many.
     *
     * @param getKeyHash present if each span is one key of a unique index. It takes the span's index
     */
    boolean searchRuns(List<IndexRun> runs, @Nullable IntToLongFunction getKeyHash) {
        List<PartSearch> searches = new ArrayList<>();
        runs.forEach(run -> addSearches(run, searches));
        if (getKeyHash != null) {
            searches.removeIf(search -> search.applyFilter(storage.getKeyCache().findFilter(search.part), getKeyHash));
        }
        return searches.isEmpty() || storage.getLookupAdmission().callRead(() -> searchParts(searches, getKeyHash));
    }

    private boolean searchParts(List<PartSearch> searches, @Nullable IntToLongFunction getKeyHash) {
        if (searches.stream().mapToInt(search -> search.spanIndexes.size()).sum() <= MAX_SERIAL_SEARCH_COUNT) {
            return searches.stream().map(search -> startSearch(search, getKeyHash)).toList().stream()
                    .allMatch(Supplier::get);
        }
        return !storage.getIndexReaders()
                .mapInParallel(
                        searches, search -> startSearch(search, getKeyHash).get())
                .contains(false);
    }

    private Supplier<Boolean> startSearch(PartSearch search, @Nullable IntToLongFunction getKeyHash) {
        if (remainingEntryCount.get() < 0 || (getKeyHash != null && applyUncachedFilter(search, getKeyHash))) {
            return () -> remainingEntryCount.get() >= 0;
        }
        return search.part.startWithDirectory(storage, directory -> startLeafSearch(search, directory));
    }

    /** Returns whether no key remains. */
    private boolean applyUncachedFilter(PartSearch search, IntToLongFunction getKeyHash) {
        KeyCache cache = storage.getKeyCache();
        return cache.findFilter(search.part) == null
                && search.applyFilter(cache.tryLoadFilter(storage, search.part, search.spanIndexes.size()), getKeyHash);
    }

    private void addSearches(IndexRun run, List<PartSearch> searches) {
        List<RunPart> parts = run.getParts();
        int lastPartIndex = -1;
        for (int spanIndex = 0; spanIndex < spans.size(); spanIndex++) {
            KeySpan span = spans.get(spanIndex);
            for (int partIndex = run.findFirstPart(span);
                    partIndex < parts.size() && !parts.get(partIndex).startsAfter(span);
                    partIndex++) {
                if (partIndex != lastPartIndex) {
                    searches.add(new PartSearch(parts.get(partIndex), new IntArrayList()));
                    lastPartIndex = partIndex;
                }
                searches.getLast().spanIndexes.add(spanIndex);
            }
        }
    }

    /** Starts to read the first leaves, and returns the rest of the search. */
    private Supplier<Boolean> startLeafSearch(PartSearch search, PartDirectory directory) {
        long entriesPerLeaf = search.part.getDescriptor().getEntryCount() / directory.getLeafCount();
        Map<Integer, IntArrayList> spanIndexesByLeaf = new LinkedHashMap<>();
        long enclosedLeafCount = 0;
        for (int spanIndex : search.spanIndexes) {
            int firstLeaf = directory.findFirstLeaf(spans.get(spanIndex));
            int lastLeaf = directory.findLastLeaf(spans.get(spanIndex));
            enclosedLeafCount += Math.max(0, lastLeaf - firstLeaf - 1);
            for (int leafIndex = firstLeaf; leafIndex <= lastLeaf; leafIndex++) {
                spanIndexesByLeaf
                        .computeIfAbsent(leafIndex, _ -> new IntArrayList())
                        .add(spanIndex);
            }
        }
        // A wide span is rejected before its leaves are fetched.
        long prepaidCount = enclosedLeafCount * entriesPerLeaf;
        if (remainingEntryCount.addAndGet(-prepaidCount) < 0 || spanIndexesByLeaf.isEmpty()) {
            return () -> remainingEntryCount.get() >= 0;
        }
        Function<List<Integer>, Supplier<List<LeafCursor>>> startRead = leafIndexes ->
                search.part.startLeafRead(storage, Lists.transform(leafIndexes, directory::getLeafRange), false);
        List<List<Integer>> batches = Lists.partition(List.copyOf(spanIndexesByLeaf.keySet()), MAX_READ_LEAF_COUNT);
        Supplier<List<LeafCursor>> firstRead = startRead.apply(batches.getFirst());
        return () -> {
            long unusedCount = prepaidCount;
            for (int batchIndex = 0; batchIndex < batches.size() && remainingEntryCount.get() >= 0; batchIndex++) {
                List<Integer> leafIndexes = batches.get(batchIndex);
                List<LeafCursor> leaves = (batchIndex == 0 ? firstRead : startRead.apply(leafIndexes)).get();
                for (int index = 0; index < leaves.size(); index++) {
                    unusedCount -= searchLeaf(
                            leaves.get(index), Objects.requireNonNull(spanIndexesByLeaf.get(leafIndexes.get(index))));
                }
                remainingEntryCount.addAndGet(Math.min(0, unusedCount));
                unusedCount = Math.max(0, unusedCount);
            }
            return remainingEntryCount.get() >= 0;
        };
    }

    /** Returns the number of matches. */
    private synchronized int searchLeaf(LeafCursor leaf, IntArrayList spanIndexes) {
        int matchCount = 0;
        for (int spanIndex : spanIndexes) {
            for (leaf.seekSpan(spans.get(spanIndex)); leaf.advanceEntry(); matchCount++) {
                consumer.acceptMatch(spanIndex, leaf);
            }
        }
        return matchCount;
    }
}
