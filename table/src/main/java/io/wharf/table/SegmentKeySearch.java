package io.wharf.table;

import com.google.common.collect.Lists;
import io.wharf.table.key.KeyIndex;
import io.wharf.table.key.KeyLookup;
import java.util.ArrayList;
import java.util.List;

/**
 * Searches segments for the keys of one lookup. A file whose key index is not cached is deferred: it is downloaded only if
 * the cached segments leave a key in its range unfound, and then in parallel with the next ones.
 */
final class SegmentKeySearch {
    private record DeferredFile(TableSegment segment, StoredFile file, int firstRank, int endRank) {}

    private final KeyLookup lookup;
    private final List<DeferredFile> deferredFiles = new ArrayList<>();

    SegmentKeySearch(KeyLookup lookup) {
        this.lookup = lookup;
    }

    KeyLookup getLookup() {
        return lookup;
    }

    /** Searches {@code segment}, now or in {@link #searchDeferredFiles}, for the keys in {@code [fromRank, toRank)}. */
    void searchSegment(TableSegment segment, int fromRank, int toRank) {
        SegmentRows rows = segment.getRows();
        int firstRank = lookup.findFirstRank(rows.getKeyRange(), fromRank, toRank);
        int endRank = lookup.findEndRank(rows.getKeyRange(), firstRank, toRank);
        if (!lookup.hasPendingKey(firstRank, endRank) || segment.getLiveRowCount() == 0) {
            return;
        }
        if (rows instanceof StoredFile file && file.findMappedKeyIndex() == null) {
            deferredFiles.add(new DeferredFile(segment, file, firstRank, endRank));
        } else {
            rows.findKeys(lookup, firstRank, endRank, segment.getMask()::isDeleted);
        }
    }

    void searchDeferredFiles() {
        for (List<DeferredFile> candidates : Lists.partition(deferredFiles, TableStorage.TRANSFER_THREAD_COUNT)) {
            List<DeferredFile> group = candidates.stream()
                    .filter(deferred -> lookup.hasPendingKey(deferred.firstRank, deferred.endRank))
                    .toList();
            List<KeyIndex> indexes = deferredFiles
                    .getFirst()
                    .file
                    .getStorage()
                    .getTransferWorkers()
                    .mapInParallel(group, deferred -> deferred.file.loadKeyIndex());
            for (int index = 0; index < group.size(); index++) {
                DeferredFile deferred = group.get(index);
                indexes.get(index)
                        .findKeys(
                                lookup,
                                deferred.firstRank,
                                deferred.endRank,
                                deferred.segment.getMask()::isDeleted,
                                deferred.segment.getFirstRowId());
            }
        }
    }
}
