package io.wharf.executor.fragment;

import java.util.List;

/**
 * Stores the rows of {@code producer} on the nodes that compute them, until later stages have read them.
 *
 * @param id greater than that of every exchange that {@code producer} reads
 * @param keyIndexes the columns whose hash selects a row's partition. Without any, each task writes one partition
 */
public record Exchange(int id, Stage producer, List<Integer> keyIndexes) {
    public boolean isHashed() {
        return !keyIndexes.isEmpty();
    }
}
