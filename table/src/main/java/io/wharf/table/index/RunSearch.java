package io.wharf.table.index;

import com.google.common.collect.Lists;
import io.wharf.common.Cancellation;
import io.wharf.table.TableStorage;
import io.wharf.table.page.PageBatch;
import io.wharf.table.run.EntryCursor;
import io.wharf.table.run.KeySpan;
import io.wharf.table.run.LeafCursor;
import io.wharf.table.run.PartDirectory;
import io.wharf.table.run.PartFilter;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntToLongFunction;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Searches runs for many spans at once. For all parts together, it takes one round trip for the uncached filters, one for the uncached
 * directories, and one for the leaves. One thread uses it.
 */
final class RunSearch {
    /** These bound the directories and the started reads that are in memory. A part without pages starts its reads at once. */
    private static final int MAX_GROUP_SECTION_COUNT = 1024;

    private static final int MAX_GROUP_UNPAGED_COUNT = 32;
    private static final int MAX_READ_LEAF_COUNT = 64;

    /** How a search uses the filters that are not in the heap. */
    enum FilterUse {
        /** The many keys of writes are mostly absent, and soon pay for whole filters. */
        KEY_CHECK(2),
        /** The few keys of queries are mostly present, so a leaf is read in any case. */
        QUERY(6);

        /** With fewer runs, the pages of filters are not worth their round trip. */
        final int minRunCount;

        FilterUse(int minRunCount) {
            this.minRunCount = minRunCount;
        }
    }

    /** Receives entries. */
    interface MatchConsumer {
        void acceptMatch(int spanIndex, EntryCursor entry);
    }

    private record PartSearch(RunPart part, IntArrayList spanIndexes) {
        void applyFilter(LongPredicate mayContain, IntToLongFunction getKeyHash) {
            spanIndexes.removeIf((int spanIndex) -> !mayContain.test(getKeyHash.applyAsLong(spanIndex)));
        }
    }

    private record SectionSearch(RunPart part, RunPart.Sections sections, int sectionIndex, IntArrayList spanIndexes) {}

    private final TableStorage storage;
    private final List<KeySpan> spans;
    private final MatchConsumer consumer;
    private final PageBatch pages;
    private long remainingEntryCount;

    /** {@code spans} ascend, and are disjoint or equal. */
    RunSearch(TableStorage storage, List<KeySpan> spans, long maxEntryCount, MatchConsumer consumer) {
        this.storage = storage;
        this.spans = spans;
        this.consumer = consumer;
        pages = new PageBatch(storage.getPageReader());
        remainingEntryCount = maxEntryCount;
    }

    /**
     * Passes the entries of {@code runs} in the spans to the consumer. Returns false, and omits some, if they are too many.
     *
     * @param getKeyHash present if the keys of each span have one hash in the filters. It takes the span's index
     */
    boolean searchRuns(List<IndexRun> runs, @Nullable IntToLongFunction getKeyHash, FilterUse filterUse) {
        List<PartSearch> searches = new ArrayList<>();
        Map<Long, RunPart> lastMergedParts = new HashMap<>(0);
        for (IndexRun output : runs) {
            output.getInputRunIds()
                    .forEach(runId ->
                            lastMergedParts.put(runId, output.getParts().getLast()));
        }
        runs.forEach(run -> addSearches(run, lastMergedParts.get(run.getId()), searches));
        List<PartSearch> unfiltered = getKeyHash == null ? List.of() : applyCachedFilters(searches, getKeyHash);
        searches.removeIf(search -> search.spanIndexes.isEmpty());
        return searches.isEmpty()
                || storage.getLookupAdmission().callRead(() -> {
                    if (getKeyHash != null) {
                        applyStoredFilters(unfiltered, runs.size(), filterUse, getKeyHash);
                    }
                    return searchParts(searches);
                });
    }

    /** {@code lastMergedPart} ends the output of an unfinished merge of {@code run}, which has all of its earlier entries. */
    private void addSearches(IndexRun run, @Nullable RunPart lastMergedPart, List<PartSearch> searches) {
        List<RunPart> parts = run.getParts();
        int lastPartIndex = -1;
        for (int spanIndex = 0; spanIndex < spans.size(); spanIndex++) {
            KeySpan span = spans.get(spanIndex);
            if (lastMergedPart != null && lastMergedPart.endsAfter(span)) {
                continue;
            }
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

    /** Returns those of {@code searches} whose filters are not in the heap. */
    private List<PartSearch> applyCachedFilters(List<PartSearch> searches, IntToLongFunction getKeyHash) {
        List<PartSearch> unfiltered = new ArrayList<>();
        for (PartSearch search : searches) {
            PartFilter filter = storage.getKeyCache().findFilter(search.part);
            if (filter != null) {
                search.applyFilter(filter::mayContain, getKeyHash);
            } else if (search.part.getDescriptor().getFilterBytes() > 0) {
                unfiltered.add(search);
            }
        }
        return unfiltered;
    }

    private void applyStoredFilters(
            List<PartSearch> searches, int runCount, FilterUse filterUse, IntToLongFunction getKeyHash) {
        List<Runnable> filterings = new ArrayList<>();
        for (PartSearch search : searches) {
            PartFilter filter = filterUse == FilterUse.KEY_CHECK
                    ? storage.getKeyCache().tryLoadFilter(storage, search.part, search.spanIndexes.size())
                    : null;
            if (filter != null) {
                search.applyFilter(filter::mayContain, getKeyHash);
            } else if (runCount >= filterUse.minRunCount && search.part.isPaged()) {
                LongPredicate mayContain = search.part.startFilterRead(
                        pages,
                        search.spanIndexes.intStream().mapToLong(getKeyHash).toArray());
                filterings.add(() -> search.applyFilter(mayContain, getKeyHash));
            }
        }
        filterings.forEach(Runnable::run);
    }

    private boolean searchParts(List<PartSearch> searches) {
        List<SectionSearch> sections = new ArrayList<>();
        for (PartSearch search : searches) {
            if (!search.spanIndexes.isEmpty()) {
                addSectionSearches(search, sections);
            }
        }
        boolean isPaged = sections.stream().allMatch(search -> search.part.isPaged());
        for (List<SectionSearch> group :
                Lists.partition(sections, isPaged ? MAX_GROUP_SECTION_COUNT : MAX_GROUP_UNPAGED_COUNT)) {
            if (remainingEntryCount < 0) {
                break;
            }
            Cancellation.checkWait();
            List<Supplier<PartDirectory>> directories = group.stream()
                    .map(search -> search.sections.startDirectoryRead(storage, pages, search.sectionIndex))
                    .toList();
            List<Runnable> leafSearches = new ArrayList<>();
            for (int index = 0; index < group.size() && remainingEntryCount >= 0; index++) {
                leafSearches.add(
                        startLeafSearch(group.get(index), directories.get(index).get()));
            }
            leafSearches.forEach(Runnable::run);
        }
        return remainingEntryCount >= 0;
    }

    private void addSectionSearches(PartSearch search, List<SectionSearch> output) {
        RunPart.Sections sections = search.part.parseSections();
        int lastSectionIndex = -1;
        for (int spanIndex : search.spanIndexes) {
            KeySpan span = spans.get(spanIndex);
            for (int index = sections.findFirstSection(span); index <= sections.findLastSection(span); index++) {
                if (index != lastSectionIndex) {
                    output.add(new SectionSearch(search.part, sections, index, new IntArrayList()));
                    lastSectionIndex = index;
                }
                output.getLast().spanIndexes.add(spanIndex);
            }
        }
    }

    /** Starts to read the first leaves, and returns the rest of the search. */
    private Runnable startLeafSearch(SectionSearch search, PartDirectory directory) {
        Int2ObjectMap<IntArrayList> spanIndexesByLeaf = new Int2ObjectLinkedOpenHashMap<>();
        long enclosedBytes = 0;
        for (int spanIndex : search.spanIndexes) {
            int firstLeaf = directory.findFirstChild(spans.get(spanIndex));
            int lastLeaf = directory.findLastChild(spans.get(spanIndex));
            enclosedBytes += Math.max(
                    0,
                    directory.getChildRange(lastLeaf).offset()
                            - directory.getChildRange(firstLeaf).getEndOffset());
            for (int leafIndex = firstLeaf; leafIndex <= lastLeaf; leafIndex++) {
                spanIndexesByLeaf
                        .computeIfAbsent(leafIndex, _ -> new IntArrayList())
                        .add(spanIndex);
            }
        }
        // A wide span is rejected before its leaves are fetched.
        long prepaidCount = search.part.estimateEntryCount(enclosedBytes);
        remainingEntryCount -= prepaidCount;
        if (remainingEntryCount < 0) {
            return () -> {};
        }
        List<List<Integer>> batches = Lists.partition(List.copyOf(spanIndexesByLeaf.keySet()), MAX_READ_LEAF_COUNT);
        List<Supplier<List<LeafCursor>>> reads = new ArrayList<>();
        for (List<Integer> leafIndexes : batches) {
            Supplier<Supplier<List<LeafCursor>>> start = () ->
                    search.part.startLeafRead(storage, pages, Lists.transform(leafIndexes, directory::getChildRange));
            reads.add(
                    reads.isEmpty() || search.part.isPaged()
                            ? start.get()
                            : () -> start.get().get());
        }
        return () -> {
            long unusedCount = prepaidCount;
            for (int batchIndex = 0; batchIndex < batches.size() && remainingEntryCount >= 0; batchIndex++) {
                List<LeafCursor> leaves = reads.get(batchIndex).get();
                for (int index = 0; index < leaves.size(); index++) {
                    unusedCount -= searchLeaf(leaves.get(index), spanIndexesByLeaf.get((int)
                            batches.get(batchIndex).get(index)));
                }
                remainingEntryCount += Math.min(0, unusedCount);
                unusedCount = Math.max(0, unusedCount);
            }
        };
    }

    /** Returns the number of matches. */
    private int searchLeaf(LeafCursor leaf, IntArrayList spanIndexes) {
        int matchCount = 0;
        for (int spanIndex : spanIndexes) {
            for (leaf.seekSpan(spans.get(spanIndex)); leaf.advanceEntry(); matchCount++) {
                consumer.acceptMatch(spanIndex, leaf);
            }
        }
        return matchCount;
    }
}
