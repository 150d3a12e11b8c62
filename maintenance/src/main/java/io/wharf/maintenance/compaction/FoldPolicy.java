package io.wharf.maintenance.compaction;

import io.wharf.data.RelationDefinition;
import io.wharf.table.state.DatabaseState;
import io.wharf.table.state.SegmentTree;
import io.wharf.table.state.TableSegment;
import io.wharf.table.state.TableState;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Chooses the files of one database whose id sets and recent deletes move to storage next. They stay in the heap, where readers are
 * fastest, up to a budget. Thread-safe. See journal/delete-runs.md.
 */
final class FoldPolicy {
    /** Files of one table, in order. */
    record Choice(long tableId, List<TableSegment> files) {}

    /** A sweep rewrites every descriptor once, so it must move enough deletes to pay for that. */
    private static final long BUDGET_BYTES_PER_FILE = 64;

    private static final int MIN_LARGE_FILE_BYTES = 32 << 10;
    private static final int MAX_LAYER_COUNT = 2;
    private static final int MAX_FILE_COUNT = 1024;

    /** Bounds the recent positions in one commit, which take at most their heap size there. */
    private static final long MAX_RECENT_BYTES = 2 << 20;

    /** Bounds the work of one fold. */
    private static final long MAX_ROW_COUNT_OF_LARGE_FILES = 64_000_000;

    /** By table id, the row id at which the next sweep continues. */
    private final Map<Long, Long> sweepRowIds = new HashMap<>();

    /** Returns the next fold, if one is due. {@code budgetBytes} is for a database with few files. */
    synchronized Optional<Choice> chooseFold(DatabaseState state, long budgetBytes) {
        TableState largest = null;
        Choice merge = null;
        long totalBytes = 0;
        long allowedBytes = budgetBytes;
        for (RelationDefinition relation : state.getCatalog().getRelations()) {
            TableState table = state.findTableState(relation.id());
            if (table == null) {
                continue;
            }
            SegmentTree tree = table.getTree();
            if (merge == null) {
                List<TableSegment> layered = tree.listLayeredFiles(MAX_LAYER_COUNT + 1, MAX_FILE_COUNT);
                merge = layered.isEmpty() ? null : new Choice(relation.id(), limitFiles(layered));
            }

            totalBytes += tree.getFoldableBytes();
            allowedBytes += BUDGET_BYTES_PER_FILE * tree.size();
            if (largest == null || tree.getFoldableBytes() > largest.getTree().getFoldableBytes()) {
                largest = table;
            }
        }
        return largest == null || totalBytes <= allowedBytes
                ? Optional.ofNullable(merge)
                : Optional.of(new Choice(largest.getDefinition().id(), chooseFiles(largest)));
    }

    /** Continues the next sweep after the committed {@code choice}. */
    synchronized void recordFold(Choice choice) {
        if (choice.files.getLast().getFoldableBytes() < MIN_LARGE_FILE_BYTES) {
            sweepRowIds.put(choice.tableId, choice.files.getLast().getEndRowId());
        }
    }

    /**
     * Takes the files with large sets if those have half of the table's bytes. Otherwise it sweeps over consecutive files, which share
     * checkpoint chunks. Either step releases a part of the bytes, and leaves the newest files, which change most.
     */
    private List<TableSegment> chooseFiles(TableState table) {
        SegmentTree tree = table.getTree();
        List<TableSegment> files = tree.listFoldableFiles(0, MIN_LARGE_FILE_BYTES, MAX_FILE_COUNT);
        if (files.size() < MAX_FILE_COUNT
                && 2 * files.stream().mapToLong(TableSegment::getFoldableBytes).sum() < tree.getFoldableBytes()) {
            files = tree.listFoldableFiles(
                    sweepRowIds.getOrDefault(table.getDefinition().id(), 0L), 1, MAX_FILE_COUNT);
            files = files.isEmpty() ? tree.listFoldableFiles(0, 1, MAX_FILE_COUNT) : files;
        }
        int count = 0;
        for (long sizeBytes = 0; count < files.size() && sizeBytes <= tree.getFoldableBytes() / 4; count++) {
            sizeBytes += files.get(count).getFoldableBytes();
        }
        return limitFiles(files.subList(0, count));
    }

    private static List<TableSegment> limitFiles(List<TableSegment> files) {
        List<TableSegment> chosen = new ArrayList<>();
        long recentBytes = 0;
        long rowCount = 0;
        for (TableSegment file : files) {
            if (recentBytes >= MAX_RECENT_BYTES || rowCount >= MAX_ROW_COUNT_OF_LARGE_FILES) {
                break;
            }
            chosen.add(file);
            recentBytes += file.getMask().getRecent().getHeapBytes();
            rowCount += file.getFoldableBytes() >= MIN_LARGE_FILE_BYTES
                            || file.getMask().getLayerCount() > MAX_LAYER_COUNT
                    ? file.getRowCount()
                    : 0;
        }
        return chosen;
    }
}
