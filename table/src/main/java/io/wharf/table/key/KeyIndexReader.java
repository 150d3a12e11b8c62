package io.wharf.table.key;

import io.wharf.data.SqlType;
import io.wharf.data.vector.BytesVector;
import io.wharf.data.vector.VectorBuilder;
import io.wharf.table.encoding.ByteRange;
import io.wharf.table.encoding.RangeReader;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;

/** Reads chosen entries of a stored {@link KeyIndex} by range, in one round trip for each of its sections. */
public final class KeyIndexReader {
    private record Row(int position, long code) {}

    private final RangeReader reader;
    private final KeyIndexLayout layout;
    private final ByteBuffer fences;

    public KeyIndexReader(RangeReader reader, int keyCount) {
        this.reader = reader;
        List<ByteBuffer> sections = reader.readRanges(List.of(
                new ByteRange(0, KeyIndexLayout.HEADER_BYTES),
                new ByteRange(
                        getFilterRange(keyCount).length(),
                        Math.ceilDiv(keyCount, KeyIndexLayout.FENCE_INTERVAL) * Long.BYTES)));
        layout = KeyIndexLayout.readHeader(sections.getFirst());
        fences = sections.getLast();
    }

    public int estimateHeapBytes() {
        return fences.capacity();
    }

    /** Returns the header and the Bloom filter of an index of {@code keyCount} keys. */
    public static ByteRange getFilterRange(int keyCount) {
        return new ByteRange(0, KeyIndexLayout.computeFencesOffset(keyCount));
    }

    /**
     * Returns an index of the live rows that have one of the ascending {@code codes}, unless there are none.
     * {@code absentCodeListener} receives each code that no row has, live or deleted.
     */
    public Optional<KeyIndex> readSubset(long[] codes, IntPredicate isDeleted, LongConsumer absentCodeListener) {
        return readSubset(codes, reader.readRanges(listCodeRanges(codes)), isDeleted, absentCodeListener);
    }

    /** Returns whether a search reads nothing but {@link #listCodeRanges}. */
    public boolean hasOnlyCodes() {
        return !layout.hasPositions() && !layout.hasStrings();
    }

    /** Returns the ranges that a search for the ascending {@code codes} reads first. */
    public List<ByteRange> listCodeRanges(long[] codes) {
        return listRuns(codes).stream()
                .map(run -> getRunRange(layout.getCodesOffset(), getCodeBytes(), run))
                .toList();
    }

    /** Like the other overload, given the content of {@link #listCodeRanges}. */
    public Optional<KeyIndex> readSubset(
            long[] codes, List<ByteBuffer> runCodes, IntPredicate isDeleted, LongConsumer absentCodeListener) {
        List<Row> storedRows = readRows(codes, runCodes);
        long[] storedCodes = storedRows.stream().mapToLong(Row::code).sorted().toArray();
        Arrays.stream(codes)
                .filter(code -> Arrays.binarySearch(storedCodes, code) < 0)
                .forEach(absentCodeListener);
        List<Row> rows = storedRows.stream()
                .filter(row -> !isDeleted.test(row.position))
                .sorted(Comparator.comparingInt(Row::position))
                .toList();
        if (rows.isEmpty()) {
            return Optional.empty();
        }
        KeyBatch keys = new KeyBatch(
                rows.size(),
                rows.stream().mapToLong(Row::code).toArray(),
                layout.hasStrings() ? readStrings(rows) : null,
                null);
        return Optional.of(KeyIndex.createSubset(
                keys, rows.stream().mapToInt(Row::position).toArray()));
    }

    /** A run is the entries from one fence to the next. */
    private List<Integer> listRuns(long[] codes) {
        return Arrays.stream(codes)
                .mapToObj(this::listRuns)
                .flatMap(IntStream::boxed)
                .distinct()
                .toList();
    }

    private int getCodeBytes() {
        return layout.narrowCodes() ? Integer.BYTES : Long.BYTES;
    }

    private List<Row> readRows(long[] codes, List<ByteBuffer> runCodes) {
        List<Integer> runs = listRuns(codes);
        int codeBytes = getCodeBytes();
        // Until the positions are read, each row has the number of its entry instead.
        List<Row> rows = new ArrayList<>();
        for (int runIndex = 0; runIndex < runs.size(); runIndex++) {
            ByteBuffer content = runCodes.get(runIndex);
            for (int index = 0; index < content.limit() / codeBytes; index++) {
                long code = layout.readCode(content, 0, index);
                if (Arrays.binarySearch(codes, code) >= 0) {
                    rows.add(new Row(runs.get(runIndex) * KeyIndexLayout.FENCE_INTERVAL + index, code));
                }
            }
        }
        return layout.hasPositions() ? readPositions(rows) : rows;
    }

    private List<Row> readPositions(List<Row> entries) {
        List<ByteBuffer> runs = reader.readRanges(entries.stream()
                .map(entry -> getRunRange(
                        layout.getPositionsOffset(), Integer.BYTES, entry.position / KeyIndexLayout.FENCE_INTERVAL))
                .toList());
        List<Row> rows = new ArrayList<>();
        for (Row entry : entries) {
            rows.add(new Row(
                    runs.get(rows.size()).getInt(entry.position % KeyIndexLayout.FENCE_INTERVAL * Integer.BYTES),
                    entry.code));
        }
        return rows;
    }

    private BytesVector readStrings(List<Row> rows) {
        List<ByteBuffer> offsetPairs = reader.readRanges(rows.stream()
                .map(row -> new ByteRange(
                        layout.getStringOffsetsOffset() + (long) row.position * Integer.BYTES, 2 * Integer.BYTES))
                .toList());
        long stringsOffset = layout.getStringsOffset();
        VectorBuilder strings = new VectorBuilder(SqlType.BYTEA, rows.size());
        for (ByteBuffer string : reader.readRanges(offsetPairs.stream()
                .map(pair -> ByteRange.createRange(
                        stringsOffset + pair.getInt(0), stringsOffset + pair.getInt(Integer.BYTES)))
                .toList())) {
            strings.appendBytes(string, 0, string.limit());
        }
        return (BytesVector) strings.build();
    }

    /** Returns the runs that may hold {@code code}. Equal codes can continue over any number of fences. */
    private IntStream listRuns(long code) {
        int lowerFenceCount = 0;
        for (int high = layout.getFenceCount(); lowerFenceCount < high; ) {
            int middle = (lowerFenceCount + high) >>> 1;
            if (fences.getLong(middle * Long.BYTES) < code) {
                lowerFenceCount = middle + 1;
            } else {
                high = middle;
            }
        }
        int endRun = lowerFenceCount;
        while (endRun < layout.getFenceCount() && fences.getLong(endRun * Long.BYTES) == code) {
            endRun++;
        }
        return IntStream.range(Math.max(0, lowerFenceCount - 1), endRun);
    }

    private ByteRange getRunRange(long sectionOffset, int entryBytes, int run) {
        int firstEntry = run * KeyIndexLayout.FENCE_INTERVAL;
        return new ByteRange(
                sectionOffset + (long) firstEntry * entryBytes,
                Math.min(KeyIndexLayout.FENCE_INTERVAL, layout.keyCount() - firstEntry) * entryBytes);
    }
}
