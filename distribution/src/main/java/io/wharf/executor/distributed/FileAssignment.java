package io.wharf.executor.distributed;

import com.google.common.hash.Hashing;
import io.wharf.table.DataFile;
import io.wharf.table.Segment;
import it.unimi.dsi.fastutil.HashCommon;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Assigns files to nodes by rendezvous hashing with bounded loads: a file goes to its highest-ranked node that has fewer
 * rows than the mean. Most files thus keep their node, and its cached copy, as the files and the nodes change.
 */
final class FileAssignment {
    private FileAssignment() {}

    /** Returns the segments of each of {@code nodeIds}. In-memory rows stay on the first node. */
    static List<List<Segment>> assignSegments(List<Segment> segments, List<String> nodeIds) {
        List<List<Segment>> parts =
                nodeIds.stream().<List<Segment>>map(_ -> new ArrayList<>()).toList();
        long[] nodeHashes = nodeIds.stream().mapToLong(FileAssignment::hashText).toArray();
        long[] rowCounts = new long[nodeHashes.length];
        long fileRowCount = countRows(segments.stream()
                .filter(segment -> segment.data() instanceof DataFile)
                .toList());
        long meanRowCount = fileRowCount / nodeHashes.length;
        for (Segment segment : segments) {
            int nodeIndex = 0;
            if (segment.data() instanceof DataFile file) {
                long fileHash = hashText(file.getObjectKey());
                nodeIndex = IntStream.range(0, nodeHashes.length)
                        .boxed()
                        .max(Comparator.<Integer, Boolean>comparing(
                                        index -> rowCounts[index] + file.getRowCount() / 2 <= meanRowCount)
                                .thenComparingLong(index -> rankNode(fileHash, nodeHashes[index])))
                        .orElseThrow();
                rowCounts[nodeIndex] += file.getRowCount();
            }
            parts.get(nodeIndex).add(segment);
        }
        return parts;
    }

    /** Includes deleted rows, which a scan also reads. */
    static long countRows(List<Segment> segments) {
        return segments.stream()
                .mapToLong(segment -> segment.data().getRowCount())
                .sum();
    }

    /** Returns the highest-ranked of {@code nodeIds} for {@code objectKey}, whatever its load. */
    static String findPreferredNode(String objectKey, List<String> nodeIds) {
        long fileHash = hashText(objectKey);
        return Collections.max(nodeIds, Comparator.comparingLong(nodeId -> rankNode(fileHash, hashText(nodeId))));
    }

    private static long rankNode(long fileHash, long nodeHash) {
        return HashCommon.murmurHash3(fileHash ^ nodeHash);
    }

    private static long hashText(String text) {
        return Hashing.farmHashFingerprint64()
                .hashString(text, StandardCharsets.UTF_8)
                .asLong();
    }
}
