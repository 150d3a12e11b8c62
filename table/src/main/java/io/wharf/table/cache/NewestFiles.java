package io.wharf.table.cache;

import io.wharf.table.DataFile;
import io.wharf.table.RowIdSpace;
import io.wharf.table.Segment;
import io.wharf.table.TableSnapshot;
import java.util.ArrayList;
import java.util.List;

/** Orders a table's files by how likely queries are to read them. */
public final class NewestFiles {
    /** Bounds the work of a warm-up. Queries load older files on demand. */
    private static final int MAX_FILE_COUNT = 10_000;

    private NewestFiles() {}

    /** Returns a bounded number of files, from the row id spaces in turn, and the newest of each first. */
    public static List<DataFile> listFiles(TableSnapshot table) {
        List<Segment> segments = table.getSegments();
        List<List<Segment>> spaces = RowIdSpace.COMMITTED.stream()
                .map(space -> segments.subList(
                                table.countSegmentsBefore(space.firstId), table.countSegmentsBefore(space.endId))
                        .reversed())
                .toList();
        List<DataFile> files = new ArrayList<>();
        for (int index = 0; index < segments.size() && files.size() < MAX_FILE_COUNT; index++) {
            for (List<Segment> space : spaces) {
                if (index < space.size() && space.get(index).data() instanceof DataFile file) {
                    files.add(file);
                }
            }
        }
        return files;
    }
}
