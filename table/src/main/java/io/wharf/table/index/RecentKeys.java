package io.wharf.table.index;

import com.google.common.primitives.Ints;
import io.wharf.data.vector.RowBatch;
import io.wharf.table.proto.TableWrite;
import io.wharf.table.state.TableState;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.pcollections.PVector;
import org.pcollections.TreePVector;

/**
 * Hashes of the unique keys that a table's last commits inserted. They let the owner show that a commit inserts other keys, without
 * evaluating or reading an index. No checkpoint holds them. Immutable.
 *
 * @param commits the sorted hashes of each of the consecutive changes up to {@code lastChangeCount}
 */
public record RecentKeys(PVector<int[]> commits, long lastChangeCount, int hashCount) {
    public static final RecentKeys EMPTY = new RecentKeys(TreePVector.empty(), 0, 0);

    private static final int MAX_HASH_COUNT = 32_768;
    private static final int MAX_COMMIT_COUNT = 1024;

    /** Returns the value of {@link TableWrite#getUniqueKeyHashesList} for {@code rows}, which has the columns of {@code table}. */
    public static List<Integer> hashKeys(TableState table, RowBatch rows) {
        IntArrayList hashes = new IntArrayList();
        for (StoredIndex index : table.getIndexes().listUniqueIndexes()) {
            KeyProbes probes =
                    KeyProbes.encodeRows(index.layout(), index.layout().selectInput(rows), row -> row);
            for (int probeIndex = 0; probeIndex < probes.size(); probeIndex++) {
                hashes.add(encodeHash(index.layout(), probes.getHash(probeIndex)));
            }
        }
        hashes.sort(null);
        return hashes;
    }

    /** {@code keyHash} is a result of {@link KeyProbes#getHash}. */
    public static int encodeHash(IndexLayout layout, long keyHash) {
        return (int) (keyHash + layout.getId());
    }

    /** Adds {@code write}, which has raised the table's change count to {@code changeCount}. */
    public RecentKeys addWrite(TableWrite write, long changeCount) {
        if (write.getFilesCount() > 0) {
            return EMPTY;
        }
        RecentKeys earlier = changeCount == lastChangeCount + 1 ? this : EMPTY;
        PVector<int[]> kept = earlier.commits.plus(Ints.toArray(write.getUniqueKeyHashesList()));
        int keptHashCount = earlier.hashCount + write.getUniqueKeyHashesCount();
        for (; keptHashCount > MAX_HASH_COUNT || kept.size() > MAX_COMMIT_COUNT; kept = kept.minus(0)) {
            keptHashCount -= kept.getFirst().length;
        }
        return new RecentKeys(kept, changeCount, keptHashCount);
    }

    /** Returns whether it is known that the changes from the validation of {@code write} up to {@code changeCount} inserted none of its keys. */
    public boolean excludesKeys(TableWrite write, long changeCount) {
        long commitCount = changeCount - write.getValidated().getChangeCount();
        if (write.getFilesCount() > 0 || changeCount != lastChangeCount || commitCount > commits.size()) {
            return false;
        }
        int[] hashes = Ints.toArray(write.getUniqueKeyHashesList());
        return IntStream.range(commits.size() - (int) commitCount, commits.size())
                .noneMatch(index -> haveCommonValue(commits.get(index), hashes));
    }

    private static boolean haveCommonValue(int[] left, int[] right) {
        int leftIndex = 0;
        int rightIndex = 0;
        while (leftIndex < left.length && rightIndex < right.length) {
            if (left[leftIndex] == right[rightIndex]) {
                return true;
            } else if (left[leftIndex] < right[rightIndex]) {
                leftIndex++;
            } else {
                rightIndex++;
            }
        }
        return false;
    }
}
