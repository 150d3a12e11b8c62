package io.wharf.table.index;

import com.google.common.collect.Lists;
import io.wharf.table.TableStorage;
import io.wharf.table.deletes.PageLoads;
import io.wharf.table.key.DuplicateKeySearch;
import io.wharf.table.key.DuplicateKeySearch.Source;
import io.wharf.table.key.KeyIndex;
import io.wharf.table.key.KeyRange;
import io.wharf.table.key.ProbeKeys;
import io.wharf.table.state.PagedMask;
import io.wharf.table.state.StoredFile;
import io.wharf.table.state.TableSegment;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Loads the key indexes for a {@link DuplicateKeySearch}. */
public final class KeySearchSources {
    /** Keys to search for. */
    record UncheckedKeys(Source source, KeyRange range) {}

    private record CombinedKeys(List<ProbeKeys> parts) implements ProbeKeys {
        @Override
        public long countKeys() {
            return parts.stream().mapToLong(ProbeKeys::countKeys).sum();
        }

        @Override
        public void visitCodes(@Nullable KeyIndex filter, LongConsumer consumer) {
            parts.forEach(part -> part.visitCodes(filter, consumer));
        }
    }

    private KeySearchSources() {}

    public static List<UncheckedKeys> loadKeys(TableStorage storage, List<TableSegment> segments) {
        return storage.getTransferWorkers()
                .mapInParallel(
                        segments.stream()
                                .filter(segment -> segment.getLiveRowCount() > 0)
                                .toList(),
                        segment -> new UncheckedKeys(
                                createSource(segment, segment.getRows().loadKeyIndex()),
                                segment.getRows().getKeyRange()));
    }

    /** Returns a search for {@code unchecked} in {@code segments}. Of an uncached index it reads only the entries that may match. */
    public static DuplicateKeySearch createSearch(
            TableStorage storage, List<UncheckedKeys> unchecked, List<TableSegment> segments) {
        List<TableSegment> overlapping = segments.stream()
                .filter(segment -> segment.getLiveRowCount() > 0
                        && unchecked.stream()
                                .map(UncheckedKeys::range)
                                .anyMatch(segment.getRows().getKeyRange()::overlaps))
                .toList();
        List<Source> checked = new ArrayList<>();
        for (List<TableSegment> group : Lists.partition(overlapping, TableStorage.MAX_CONCURRENT_INDEX_READS)) {
            storage.getIndexReaders()
                    .mapInParallel(
                            group,
                            segment -> loadMatchingKeys(segment, unchecked).map(index -> createSource(segment, index)))
                    .forEach(source -> source.ifPresent(checked::add));
        }
        return new DuplicateKeySearch(
                unchecked.stream().map(UncheckedKeys::source).toList(), checked);
    }

    private static Optional<KeyIndex> loadMatchingKeys(TableSegment segment, List<UncheckedKeys> unchecked) {
        if (!(segment.getRows() instanceof StoredFile file)) {
            return Optional.of(segment.getRows().loadKeyIndex());
        }
        ProbeKeys probes = new CombinedKeys(unchecked.stream()
                .filter(keys -> keys.range.overlaps(file.getKeyRange()))
                .map(keys -> keys.source.index().selectKeys(file.getKeyRange()))
                .toList());
        if (segment.getMask().getLayerCount() > 0 && !KeySlotSearch.isCheaperThanWholeIndex(file, probes.countKeys())) {
            // The search would read these pages one at a time.
            PageLoads maskPages = new PageLoads();
            segment.getMask().requestDifference(PagedMask.EMPTY, maskPages);
            maskPages.loadPages();
        }
        return file.getKeyIndexes().findMappedKeyIndex() != null
                ? Optional.of(file.loadKeyIndex())
                : file.getKeyIndexes().loadKeyIndex(probes, segment.getMask());
    }

    private static Source createSource(TableSegment segment, KeyIndex index) {
        return new Source(index, segment.getMask()::isDeleted, segment.getFirstRowId());
    }
}
