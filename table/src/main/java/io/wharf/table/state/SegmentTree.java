package io.wharf.table.state;

import com.google.common.primitives.Ints;
import com.google.common.primitives.Shorts;
import io.wharf.table.Segment;
import io.wharf.table.StatisticsSource;
import io.wharf.table.TableSnapshot;
import io.wharf.table.deletes.PageLoads;
import io.wharf.table.deletes.StoredIds;
import io.wharf.table.index.SegmentKeySearch;
import io.wharf.table.key.KeyLookup;
import io.wharf.table.key.KeyRange;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ForkJoinTask;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A persistent treap of a table's segments, ordered by first row id. A node's priority is a hash of that id, so the shape
 * depends only on the content, and two versions share every subtree in which nothing changed. Each node summarizes the
 * key range and the column bounds of its subtree, which lets a lookup or a query skip whole subtrees.
 */
public final class SegmentTree {
    public static final SegmentTree EMPTY = new SegmentTree(null);

    /** The two halves of a larger tree are built in parallel. */
    private static final int MIN_PARALLEL_SEGMENT_COUNT = 32_768;

    private final @Nullable Node root;

    private SegmentTree(@Nullable Node root) {
        this.root = root;
    }

    /** Builds the tree of {@code segments}, which are in order. */
    public static SegmentTree createTree(List<TableSegment> segments) {
        long[] priorities = segments.stream()
                .mapToLong(segment -> computePriority(segment.getFirstRowId()))
                .toArray();
        return new SegmentTree(createNode(segments, priorities, 0, segments.size()));
    }

    public long getRowCount() {
        return getRowCount(root);
    }

    public long getLiveRowCount() {
        return getLiveRowCount(root);
    }

    private static long getLiveRowCount(@Nullable Node node) {
        return node == null ? 0 : node.liveRowCount;
    }

    long getFileBytes() {
        return getFileBytes(root);
    }

    private static long getFileBytes(@Nullable Node node) {
        return node == null ? 0 : node.fileBytes;
    }

    public int size() {
        return getSize(root);
    }

    /** Returns the size of the segments that are in memory. */
    long getMemoryBytes() {
        return getMemoryBytes(root);
    }

    long getTailHeapBytes() {
        return getTailHeapBytes(root);
    }

    private static long getTailHeapBytes(@Nullable Node node) {
        return node == null ? 0 : node.tailHeapBytes;
    }

    public long getMetadataBytes() {
        return getMetadataBytes(root);
    }

    private static long getMetadataBytes(@Nullable Node node) {
        return node == null ? 0 : node.metadataBytes;
    }

    /** Returns the sum of the hashes of the masks' {@link SharedPages}. */
    int getSharedPagesHash() {
        return getSharedPagesHash(root);
    }

    private static int getSharedPagesHash(@Nullable Node node) {
        return node == null ? 0 : node.sharedPagesHash;
    }

    public TableSegment getSegmentAt(int index) {
        Node node = Objects.requireNonNull(root);
        int remainingIndex = Objects.checkIndex(index, size());
        while (remainingIndex != getSize(node.left)) {
            boolean goesLeft = remainingIndex < getSize(node.left);
            remainingIndex -= goesLeft ? 0 : getSize(node.left) + 1;
            node = Objects.requireNonNull(goesLeft ? node.left : node.right);
        }
        return node.segment;
    }

    /** Returns the number of segments whose first row id is below {@code rowId}. */
    int countSegmentsBefore(long rowId) {
        int count = 0;
        for (Node node = root; node != null; node = node.firstRowId < rowId ? node.right : node.left) {
            count += node.firstRowId < rowId ? getSize(node.left) + 1 : 0;
        }
        return count;
    }

    /** Returns, in order, the segments below {@code endRowId} that are in memory. */
    List<TableSegment> listMemorySegments(long endRowId) {
        List<TableSegment> segments = new ArrayList<>();
        collectSegments(root, 0, endRowId, node -> node.memoryBytes > 0, segments);
        segments.removeIf(segment -> !(segment.getRows() instanceof MemoryChunk));
        return segments;
    }

    boolean hasPartialRows() {
        return root != null && root.hasPartialRows;
    }

    /** Returns whether a file has its id set or a part of its mask in storage. */
    public boolean hasStoredSets() {
        return root != null && root.hasStoredSets;
    }

    /** Returns the sum of {@link TableSegment#getFoldableBytes}. */
    public long getFoldableBytes() {
        return getFoldableBytes(root);
    }

    private static long getFoldableBytes(@Nullable Node node) {
        return node == null ? 0 : node.foldableBytes;
    }

    /** Returns, in order, the first {@code maxCount} files from {@code fromRowId} that have at least {@code minBytes} to fold, which is positive. */
    public List<TableSegment> listFoldableFiles(long fromRowId, int minBytes, int maxCount) {
        return listMatches(
                fromRowId,
                node -> node.maxFoldableBytes >= minBytes,
                file -> file.getFoldableBytes() >= minBytes,
                maxCount);
    }

    /** Returns, in order, the files with something to fold whose ids overlap {@code [fromRowId, toRowId)}. */
    public List<TableSegment> listFoldableFiles(long fromRowId, long toRowId) {
        List<TableSegment> files = new ArrayList<>();
        collectSegments(root, fromRowId, toRowId, node -> node.foldableBytes > 0, files);
        files.removeIf(file -> file.getFoldableBytes() == 0);
        return files;
    }

    /** Returns, in order, the first {@code maxCount} files with live rows whose masks have at least {@code minLayerCount} layers. */
    public List<TableSegment> listLayeredFiles(int minLayerCount, int maxCount) {
        return listMatches(
                0,
                node -> node.maxLayerCount >= minLayerCount,
                file -> file.getMask().getLayerCount() >= minLayerCount && file.getLiveRowCount() > 0,
                maxCount);
    }

    private List<TableSegment> listMatches(
            long fromRowId, Predicate<Node> hasMatch, Predicate<TableSegment> isMatch, int maxCount) {
        List<TableSegment> matches = new ArrayList<>();
        visitSegments(
                root, fromRowId, Long.MAX_VALUE, node -> matches.size() < maxCount && hasMatch.test(node), segment -> {
                    if (matches.size() < maxCount && isMatch.test(segment)) {
                        matches.add(segment);
                    }
                });
        return matches;
    }

    /** Loads, in one round trip, what {@link #findLiveAddress} needs for the first {@code count} of {@code rowIds}; and in a second one, their mask pages. */
    public void prefetchIds(long[] rowIds, int count) {
        if (!hasStoredSets()) {
            return;
        }
        PageLoads loads = new PageLoads();
        for (int index = 0; index < count; index++) {
            TableSegment segment = findFloorWithLiveRows(rowIds[index]);
            if (segment != null && segment.getRows().getRowIds() instanceof StoredIds ids) {
                ids.requestId(rowIds[index], loads);
            }
        }
        loads.loadPages();
        for (int index = 0; index < count; index++) {
            TableSegment segment = findFloorWithLiveRows(rowIds[index]);
            int position = segment == null || segment.getMask().getLayerCount() == 0
                    ? -1
                    : segment.getRows().getRowIds().findRank(rowIds[index]);
            if (segment != null && position >= 0) {
                segment.getMask().requestWord(position >>> 6, loads);
            }
        }
        loads.loadPages();
    }

    /** Loads, in one round trip, the mask pages of the first {@code count} of {@code addresses}. Negative ones are ignored. */
    public void prefetchAddresses(long[] addresses, int count) {
        if (!hasStoredSets()) {
            return;
        }
        PageLoads loads = new PageLoads();
        for (int index = 0; index < count; index++) {
            TableSegment segment = findFloor(addresses[index]);
            if (segment != null) {
                segment.getMask().requestWord((int) (addresses[index] - segment.getFirstRowId()) >>> 6, loads);
            }
        }
        loads.loadPages();
    }

    /** Loads, in one round trip, the pages that have the row ids of {@code addresses}. Negative ones are ignored. */
    public void prefetchIdsOfAddresses(long[] addresses) {
        if (!hasStoredSets()) {
            return;
        }
        PageLoads loads = new PageLoads();
        for (long address : addresses) {
            TableSegment segment = findFloor(address);
            if (segment != null && segment.getRows().getRowIds() instanceof StoredIds ids) {
                ids.requestRank((int) (address - segment.getFirstRowId()), loads);
            }
        }
        loads.loadPages();
    }

    public List<TableSegment> listPartialSegments() {
        List<TableSegment> segments = new ArrayList<>();
        collectSegments(root, 0, Long.MAX_VALUE, node -> node.hasPartialRows, segments);
        segments.removeIf(segment -> !segment.getRows().asSegmentData().isPartial());
        return segments;
    }

    /** Returns the last segment whose first row id is at most {@code rowId}. */
    @Nullable
    public TableSegment findFloor(long rowId) {
        TableSegment floor = null;
        for (Node node = root; node != null; node = node.firstRowId <= rowId ? node.right : node.left) {
            floor = node.firstRowId <= rowId ? node.segment : floor;
        }
        return floor;
    }

    /** Returns the address of the live row with {@code rowId}, or {@link TableSnapshot#ABSENT}. */
    public long findLiveAddress(long rowId) {
        TableSegment segment = findFloorWithLiveRows(rowId);
        int position = segment == null ? -1 : segment.getRows().getRowIds().findRank(rowId);
        return segment == null || position < 0 || segment.getMask().isDeleted(position)
                ? TableSnapshot.ABSENT
                : segment.getFirstRowId() + position;
    }

    /** The index entries of a file that a range delete has emptied then cost no page of its stored sets. */
    private @Nullable TableSegment findFloorWithLiveRows(long rowId) {
        TableSegment segment = findFloor(rowId);
        return segment == null || segment.getLiveRowCount() == 0 ? null : segment;
    }

    /** Returns the first segment whose end row id is above {@code rowId}. */
    @Nullable
    public TableSegment findFirstEndingAfter(long rowId) {
        Node floor = null;
        Node ceiling = null;
        for (Node node = root; node != null; node = node.firstRowId <= rowId ? node.right : node.left) {
            floor = node.firstRowId <= rowId ? node : floor;
            ceiling = node.firstRowId <= rowId ? ceiling : node;
        }
        Node first = floor != null && floor.segment.getEndRowId() > rowId ? floor : ceiling;
        return first == null ? null : first.segment;
    }

    public @Nullable TableSegment findSegment(long firstRowId) {
        Node node = findNode(root, firstRowId);
        return node == null ? null : node.segment;
    }

    /** Adds {@code segment}, or replaces the one with the same first row id. */
    public SegmentTree putSegment(TableSegment segment) {
        return new SegmentTree(insertSegment(root, segment));
    }

    /** Replaces the segments that have the first row ids of {@code segments}, which are in order and hold the same values. */
    public SegmentTree replaceSegments(List<TableSegment> segments) {
        return new SegmentTree(replaceSegments(root, segments, 0, segments.size()));
    }

    public SegmentTree removeSegment(TableSegment segment) {
        return new SegmentTree(removeNode(root, segment.getFirstRowId()));
    }

    public List<TableSegment> listSegments() {
        return listSegments(0, Long.MAX_VALUE);
    }

    /** Returns, in order, the segments whose ids overlap {@code [fromRowId, toRowId)}. */
    public List<TableSegment> listSegments(long fromRowId, long toRowId) {
        List<TableSegment> segments = new ArrayList<>();
        collectSegments(root, fromRowId, toRowId, _ -> true, segments);
        return segments;
    }

    /** Returns, in order, the segments whose ids overlap {@code [fromRowId, toRowId)} and keys overlap {@code range}. */
    public List<TableSegment> listSegments(long fromRowId, long toRowId, KeyRange range) {
        List<TableSegment> segments = new ArrayList<>();
        collectSegments(root, fromRowId, toRowId, node -> node.keyRange.overlaps(range), segments);
        segments.removeIf(segment -> !segment.getRows().getKeyRange().overlaps(range));
        return segments;
    }

    /** Returns, in order, the first {@code maxCount} segments whose keys overlap {@code range}. */
    public List<TableSegment> listSegments(KeyRange range, int maxCount) {
        return listMatches(
                0,
                node -> node.keyRange.overlaps(range),
                segment -> segment.getRows().getKeyRange().overlaps(range),
                maxCount);
    }

    /** Returns, in order, the segments that {@code other} does not have, in time that depends on their number. */
    public List<TableSegment> subtractTree(SegmentTree other) {
        List<TableSegment> segments = new ArrayList<>();
        subtractSubtree(root, other.root, Long.MIN_VALUE, Long.MAX_VALUE, segments);
        return segments;
    }

    /** {@code node} has first row ids between {@code lowRowId} and {@code highRowId}, and {@code other} has all such of the other tree. */
    private static void subtractSubtree(
            @Nullable Node node, @Nullable Node other, long lowRowId, long highRowId, List<TableSegment> output) {
        Node counterpart = other;
        while (node != null
                && counterpart != null
                && (counterpart.firstRowId <= lowRowId || counterpart.firstRowId >= highRowId)) {
            counterpart = counterpart.firstRowId <= lowRowId ? counterpart.right : counterpart.left;
        }
        if (node == null || node == counterpart) {
            return;
        }
        subtractSubtree(node.left, counterpart, lowRowId, node.firstRowId, output);
        Node match = findNode(counterpart, node.firstRowId);
        if (match == null || match.segment != node.segment) {
            output.add(node.segment);
        }
        subtractSubtree(node.right, counterpart, node.firstRowId, highRowId, output);
    }

    /** Returns the segments that only one of the two trees has. */
    public List<TableSegment> listDifferences(SegmentTree other) {
        List<TableSegment> segments = subtractTree(other);
        segments.addAll(other.subtractTree(this));
        return segments;
    }

    /** Implements {@link TableSnapshot#selectSegments}. */
    List<Segment> selectSegments(Predicate<StatisticsSource> mayMatch) {
        List<Segment> segments = new ArrayList<>();
        SubtreeStatistics.selectSegments(root, mayMatch, segments);
        return segments;
    }

    /** Iterates over the segments in order without copying them. */
    Iterator<Segment> iterateSegments() {
        ArrayDeque<Node> ancestors = new ArrayDeque<>();
        pushLeftSpine(root, ancestors);
        return new Iterator<>() {
            @Override
            public boolean hasNext() {
                return !ancestors.isEmpty();
            }

            @Override
            public Segment next() {
                Node node = ancestors.pop();
                pushLeftSpine(node.right, ancestors);
                return node.segment.asSegment();
            }
        };
    }

    /** Searches, newest first, the segments whose first row id is in {@code [fromRowId, toRowId)}. */
    public void findKeys(KeyLookup lookup, long fromRowId, long toRowId) {
        SegmentKeySearch search = new SegmentKeySearch(this, lookup, _ -> true);
        searchKeys(search, fromRowId, toRowId);
        search.finishSearch();
    }

    /** Like {@link #findKeys}, but the caller finishes {@code search}. */
    public void searchKeys(SegmentKeySearch search, long fromRowId, long toRowId) {
        findKeys(root, search, 0, search.getLookup().getRankCount(), fromRowId, toRowId);
    }

    private static void findKeys(
            @Nullable Node node, SegmentKeySearch search, int fromRank, int toRank, long fromRowId, long toRowId) {
        if (node == null) {
            return;
        }
        KeyLookup lookup = search.getLookup();
        int firstRank = lookup.findFirstRank(node.keyRange, fromRank, toRank);
        int endRank = lookup.findEndRank(node.keyRange, firstRank, toRank);
        if (!lookup.hasPendingKey(firstRank, endRank)) {
            return;
        }
        if (node.firstRowId < toRowId) {
            findKeys(node.right, search, firstRank, endRank, fromRowId, toRowId);
            if (node.firstRowId >= fromRowId) {
                search.searchSegment(node.segment, firstRank, endRank);
            }
        }
        if (node.firstRowId > fromRowId) {
            findKeys(node.left, search, firstRank, endRank, fromRowId, toRowId);
        }
    }

    private static @Nullable Node findNode(@Nullable Node subtree, long firstRowId) {
        Node node = subtree;
        while (node != null && node.firstRowId != firstRowId) {
            node = firstRowId < node.firstRowId ? node.left : node.right;
        }
        return node;
    }

    private static void collectSegments(
            @Nullable Node node,
            long fromRowId,
            long toRowId,
            Predicate<Node> entersSubtree,
            List<TableSegment> output) {
        visitSegments(node, fromRowId, toRowId, entersSubtree, output::add);
    }

    private static void visitSegments(
            @Nullable Node node,
            long fromRowId,
            long toRowId,
            Predicate<Node> entersSubtree,
            Consumer<TableSegment> output) {
        if (node == null || !entersSubtree.test(node)) {
            return;
        }
        if (node.firstRowId > fromRowId) {
            visitSegments(node.left, fromRowId, toRowId, entersSubtree, output);
        }
        if (node.firstRowId < toRowId) {
            if (node.firstRowId >= fromRowId || node.segment.getEndRowId() > fromRowId) {
                output.accept(node.segment);
            }
            visitSegments(node.right, fromRowId, toRowId, entersSubtree, output);
        }
    }

    private static void pushLeftSpine(@Nullable Node subtree, ArrayDeque<Node> ancestors) {
        for (Node node = subtree; node != null; node = node.left) {
            ancestors.push(node);
        }
    }

    private static @Nullable Node createNode(
            List<TableSegment> segments, long[] priorities, int fromIndex, int toIndex) {
        if (fromIndex == toIndex) {
            return null;
        }
        int rootIndex = fromIndex;
        for (int index = fromIndex + 1; index < toIndex; index++) {
            rootIndex = priorities[index] > priorities[rootIndex] ? index : rootIndex;
        }
        if (toIndex - fromIndex >= MIN_PARALLEL_SEGMENT_COUNT) {
            int leftEndIndex = rootIndex;
            ForkJoinTask<@Nullable Node> left = ForkJoinTask.<@Nullable Node>adapt(
                            () -> createNode(segments, priorities, fromIndex, leftEndIndex))
                    .fork();
            Node right = createNode(segments, priorities, rootIndex + 1, toIndex);
            return new Node(segments.get(rootIndex), left.join(), right);
        }
        return new Node(
                segments.get(rootIndex),
                createNode(segments, priorities, fromIndex, rootIndex),
                createNode(segments, priorities, rootIndex + 1, toIndex));
    }

    private static long computePriority(long firstRowId) {
        return HashCommon.murmurHash3(firstRowId);
    }

    private static Node insertSegment(@Nullable Node node, TableSegment segment) {
        if (node == null) {
            return new Node(segment, null, null);
        }
        if (segment.getFirstRowId() == node.firstRowId) {
            return new Node(segment, node.left, node.right);
        }
        if (segment.getFirstRowId() < node.firstRowId) {
            Node left = insertSegment(node.left, segment);
            return left.outranks(node)
                    ? new Node(left.segment, left.left, new Node(node.segment, left.right, node.right))
                    : new Node(node.segment, left, node.right);
        }
        Node right = insertSegment(node.right, segment);
        return right.outranks(node)
                ? new Node(right.segment, new Node(node.segment, node.left, right.left), right.right)
                : new Node(node.segment, node.left, right);
    }

    private static @Nullable Node replaceSegments(
            @Nullable Node node, List<TableSegment> segments, int fromIndex, int toIndex) {
        if (node == null || fromIndex == toIndex) {
            return node;
        }
        int splitIndex = fromIndex;
        while (splitIndex < toIndex && segments.get(splitIndex).getFirstRowId() < node.firstRowId) {
            splitIndex++;
        }
        boolean replaced = splitIndex < toIndex && segments.get(splitIndex).getFirstRowId() == node.firstRowId;
        Node left = replaceSegments(node.left, segments, fromIndex, splitIndex);
        Node right = replaceSegments(node.right, segments, replaced ? splitIndex + 1 : splitIndex, toIndex);
        return !replaced && Node.keepsBounds(node.left, left) && Node.keepsBounds(node.right, right)
                ? new Node(node, left, right)
                : new Node(replaced ? segments.get(splitIndex) : node.segment, left, right, node.statistics);
    }

    private static @Nullable Node removeNode(@Nullable Node node, long firstRowId) {
        if (node == null) {
            return null;
        }
        if (firstRowId == node.firstRowId) {
            return joinSubtrees(node.left, node.right);
        }
        return firstRowId < node.firstRowId
                ? new Node(node.segment, removeNode(node.left, firstRowId), node.right)
                : new Node(node.segment, node.left, removeNode(node.right, firstRowId));
    }

    private static @Nullable Node joinSubtrees(@Nullable Node left, @Nullable Node right) {
        if (left == null || right == null) {
            return left == null ? right : left;
        }
        return left.outranks(right)
                ? new Node(left.segment, left.left, joinSubtrees(left.right, right))
                : new Node(right.segment, joinSubtrees(left, right.left), right.right);
    }

    private static int getSize(@Nullable Node node) {
        return node == null ? 0 : node.size;
    }

    private static long getMemoryBytes(@Nullable Node node) {
        return node == null ? 0 : node.memoryBytes;
    }

    private static long getRowCount(@Nullable Node node) {
        return node == null ? 0 : node.rowCount;
    }

    static final class Node {
        final TableSegment segment;
        final long firstRowId;
        final @Nullable Node left;
        final @Nullable Node right;
        final int size;
        final long memoryBytes;
        final boolean hasPartialRows;
        final boolean hasStoredSets;
        final short maxLayerCount;
        final int maxFoldableBytes;
        final long foldableBytes;
        final long tailHeapBytes;
        final long metadataBytes;
        final int sharedPagesHash;
        final long rowCount;
        final long liveRowCount;
        final long fileBytes;
        final KeyRange keyRange;
        /** Null if the subtree is small or has rows in memory. */
        final @Nullable SubtreeStatistics statistics;

        Node(TableSegment segment, @Nullable Node left, @Nullable Node right) {
            this(segment, left, right, null);
        }

        /** @param knownStatistics those of a subtree with the same values, or null */
        Node(
                TableSegment segment,
                @Nullable Node left,
                @Nullable Node right,
                @Nullable SubtreeStatistics knownStatistics) {
            this.segment = segment;
            this.firstRowId = segment.getFirstRowId();
            this.left = left;
            this.right = right;
            size = getSize(left) + 1 + getSize(right);
            hasPartialRows = segment.getRows().asSegmentData().isPartial()
                    || (left != null && left.hasPartialRows)
                    || (right != null && right.hasPartialRows);
            hasStoredSets = segment.hasStoredSets()
                    || (left != null && left.hasStoredSets)
                    || (right != null && right.hasStoredSets);
            maxLayerCount = Shorts.saturatedCast(Math.max(
                    segment.getMask().getLayerCount(),
                    Math.max(left == null ? 0 : left.maxLayerCount, right == null ? 0 : right.maxLayerCount)));
            long ownFoldableBytes = segment.getFoldableBytes();
            maxFoldableBytes = Math.max(
                    Ints.saturatedCast(ownFoldableBytes),
                    Math.max(left == null ? 0 : left.maxFoldableBytes, right == null ? 0 : right.maxFoldableBytes));
            foldableBytes = getFoldableBytes(left) + ownFoldableBytes + getFoldableBytes(right);
            memoryBytes = getMemoryBytes(left) + segment.getMemoryBytes() + getMemoryBytes(right);
            tailHeapBytes = getTailHeapBytes(left) + segment.getTailHeapBytes() + getTailHeapBytes(right);
            metadataBytes = getMetadataBytes(left) + segment.getMetadataBytes() + getMetadataBytes(right);
            sharedPagesHash = getSharedPagesHash(left)
                    + Objects.hashCode(segment.getMask().findSharedPages())
                    + getSharedPagesHash(right);
            rowCount = getRowCount(left) + segment.getRowCount() + getRowCount(right);
            fileBytes = getFileBytes(left)
                    + (segment.getRows() instanceof StoredFile file ? file.getSizeBytes() : 0)
                    + getFileBytes(right);
            liveRowCount = getLiveRowCount(left) + segment.getLiveRowCount() + getLiveRowCount(right);
            statistics = knownStatistics == null && size >= SubtreeStatistics.MIN_FILE_COUNT && memoryBytes == 0
                    ? new SubtreeStatistics()
                    : knownStatistics;
            KeyRange range = segment.getRows().getKeyRange();
            range = left == null ? range : range.union(left.keyRange);
            keyRange = right == null ? range : range.union(right.keyRange);
        }

        /**
         * Copies {@code old} with children for which {@link #keepsBounds} holds. Most nodes of a commit's path are like this, and it saves them
         * the cache misses of the segment and of an unchanged child.
         */
        Node(Node old, @Nullable Node left, @Nullable Node right) {
            segment = old.segment;
            firstRowId = old.firstRowId;
            this.left = left;
            this.right = right;
            size = old.size;
            rowCount = old.rowCount;
            keyRange = old.keyRange;
            hasPartialRows = old.hasPartialRows;
            statistics = old.statistics;
            // The old node stands for an unchanged child, so that its differences are zero.
            Node oldLeft = left == old.left || old.left == null ? old : old.left;
            Node newLeft = left == old.left || left == null ? old : left;
            Node oldRight = right == old.right || old.right == null ? old : old.right;
            Node newRight = right == old.right || right == null ? old : right;
            hasStoredSets = old.hasStoredSets || newLeft.hasStoredSets || newRight.hasStoredSets;
            maxLayerCount = Shorts.max(old.maxLayerCount, newLeft.maxLayerCount, newRight.maxLayerCount);
            maxFoldableBytes =
                    Math.max(old.maxFoldableBytes, Math.max(newLeft.maxFoldableBytes, newRight.maxFoldableBytes));
            memoryBytes = old.memoryBytes
                    + newLeft.memoryBytes
                    - oldLeft.memoryBytes
                    + newRight.memoryBytes
                    - oldRight.memoryBytes;
            foldableBytes = old.foldableBytes
                    + newLeft.foldableBytes
                    - oldLeft.foldableBytes
                    + newRight.foldableBytes
                    - oldRight.foldableBytes;
            tailHeapBytes = old.tailHeapBytes
                    + newLeft.tailHeapBytes
                    - oldLeft.tailHeapBytes
                    + newRight.tailHeapBytes
                    - oldRight.tailHeapBytes;
            metadataBytes = old.metadataBytes
                    + newLeft.metadataBytes
                    - oldLeft.metadataBytes
                    + newRight.metadataBytes
                    - oldRight.metadataBytes;
            sharedPagesHash = old.sharedPagesHash
                    + newLeft.sharedPagesHash
                    - oldLeft.sharedPagesHash
                    + newRight.sharedPagesHash
                    - oldRight.sharedPagesHash;
            liveRowCount = old.liveRowCount
                    + newLeft.liveRowCount
                    - oldLeft.liveRowCount
                    + newRight.liveRowCount
                    - oldRight.liveRowCount;
            fileBytes = old.fileBytes + newLeft.fileBytes - oldLeft.fileBytes + newRight.fileBytes - oldRight.fileBytes;
        }

        /** Returns whether {@code replacement} has the rows of the subtree {@code old}, and no lower maximum. */
        static boolean keepsBounds(@Nullable Node old, @Nullable Node replacement) {
            return old == replacement
                    || (old != null
                            && replacement != null
                            && replacement.rowCount == old.rowCount
                            && replacement.hasPartialRows == old.hasPartialRows
                            && (replacement.hasStoredSets || !old.hasStoredSets)
                            && replacement.maxLayerCount >= old.maxLayerCount
                            && replacement.maxFoldableBytes >= old.maxFoldableBytes
                            && replacement.keyRange.equals(old.keyRange));
        }

        boolean outranks(Node other) {
            return computePriority(firstRowId) > computePriority(other.firstRowId);
        }
    }
}
