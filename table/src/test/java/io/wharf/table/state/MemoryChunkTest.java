package io.wharf.table.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.wharf.data.ColumnDefinition;
import io.wharf.data.Interval;
import io.wharf.data.SqlType;
import io.wharf.data.vector.RowBatch;
import io.wharf.table.encoding.LazyRows;
import io.wharf.table.encoding.RowBatchEncoding;
import io.wharf.table.key.KeyBatch;
import io.wharf.table.key.KeyLookup;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MemoryChunkTest {
    private static final List<SqlType> TYPES = List.of(
            SqlType.TEXT,
            SqlType.NUMERIC,
            SqlType.createArray(SqlType.TEXT),
            SqlType.INTERVAL,
            SqlType.DOUBLE,
            SqlType.TEXT,
            SqlType.BIGINT);
    private static final List<ColumnDefinition> COLUMNS = IntStream.range(0, TYPES.size())
            .mapToObj(index -> new ColumnDefinition(index, "c" + index, TYPES.get(index), false))
            .toList();
    private static final List<ColumnDefinition> KEY_COLUMNS = List.of(COLUMNS.getLast());

    /** The size decides where a chunk is sealed, so it must not depend on the columns that a node has read. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6})
    void everyPrefixEqualsItsDecodedRows(int seed) {
        Random random = new Random(seed);
        List<List<Object>> expectedRows = new ArrayList<>();
        List<MemoryChunk> chunks = new ArrayList<>();
        List<CompletableFuture<Void>> reads = new ArrayList<>();
        for (int batchIndex = 0; batchIndex < 40; batchIndex++) {
            var rows = createRows(1000 * batchIndex, 1 + random.nextInt(random.nextBoolean() ? 5 : 400));
            int startIndex = random.nextBoolean() ? 0 : random.nextInt(rows.size());
            int endIndex = random.nextBoolean() ? rows.size() : 1 + random.nextInt(startIndex, rows.size());
            LazyRows encoded = encodeRows(rows, startIndex, endIndex);
            chunks.add(
                    chunks.isEmpty()
                            ? createChunk(null, encoded)
                            : chunks.getLast().appendRows(encoded));
            expectedRows.addAll(rows.subList(startIndex, endIndex));
            assertThat(chunks.getLast().getSizeBytes())
                    .isEqualTo(RowBatch.of(TYPES, expectedRows).getSizeBytes());
            if (batchIndex > 5 * seed) {
                MemoryChunk prefix = chunks.get(random.nextInt(chunks.size()));
                var appendedRows = List.copyOf(expectedRows);
                reads.add(CompletableFuture.runAsync(() -> assertPrefix(prefix, appendedRows)));
            }
        }
        reads.forEach(CompletableFuture::join);
        assertPrefix(chunks.getLast(), expectedRows);
    }

    @Test
    void decodesOnlyTheColumnsThatAreRead() {
        var rows = createRows(0, 500);
        long textBytes = RowBatch.of(TYPES, rows).getColumn(0).getSizeBytes();
        MemoryChunk first = createChunk(null, encodeRows(rows, 0, rows.size()));
        long encodedBytes = first.measureHeapBytes();
        assertThat(encodedBytes).isLessThan(first.getSizeBytes() - textBytes / 2);

        var _ = first.decodeColumns(COLUMNS);
        assertThat(first.measureHeapBytes()).isEqualTo(first.getSizeBytes());
        MemoryChunk second = createChunk(first, encodeRows(rows, 0, rows.size()));
        assertThat(second.measureHeapBytes()).isEqualTo(encodedBytes);

        var _ = second.getColumn(COLUMNS.getFirst());
        assertThat(createChunk(second, encodeRows(rows, 0, rows.size())).measureHeapBytes())
                .isEqualTo(second.measureHeapBytes())
                .isStrictlyBetween(encodedBytes + textBytes / 2, first.getSizeBytes());
    }

    @Test
    void repeatsAFailedBuildWithoutDuplicatingRows() {
        var appender = new DeferredAppender<String, String>(null) {
            StringBuilder builder = new StringBuilder();
            int buildCount;

            @Override
            void createBuilder(String view) {
                builder = new StringBuilder(view == null ? "" : view);
            }

            @Override
            String buildBatch(String batch) {
                builder.append(batch);
                if (++buildCount == 2) {
                    throw new OutOfMemoryError();
                }
                return builder.toString();
            }
        };
        List.of("a", "b", "c").forEach(batch -> appender.appendBatch(batch, 100));

        assertThatThrownBy(() -> appender.readView(300)).isInstanceOf(OutOfMemoryError.class);
        assertThat(appender.readView(300)).isEqualTo("abc");
    }

    private static void assertPrefix(MemoryChunk chunk, List<List<Object>> appendedRows) {
        RowBatch actual = chunk.selectColumns(COLUMNS);
        assertThat(actual.columns()).allMatch(vector -> vector.size() == chunk.getRowCount());
        assertThat(IntStream.range(0, actual.rowCount()).mapToObj(actual::getRow))
                .isEqualTo(appendedRows.subList(0, chunk.getRowCount()));
        KeyLookup lookup = new KeyLookup(
                KeyBatch.encodeKeys(RowBatch.of(TYPES, appendedRows).selectColumns(List.of(TYPES.size() - 1))));
        chunk.findKeys(lookup, 0, lookup.getRankCount(), _ -> false);
        assertThat(lookup.getAddresses())
                .isEqualTo(IntStream.range(0, appendedRows.size())
                        .mapToLong(position -> position < chunk.getRowCount() ? position : KeyLookup.NOT_FOUND)
                        .toArray());
    }

    private static MemoryChunk createChunk(MemoryChunk predecessor, LazyRows rows) {
        return MemoryChunk.createChunk(predecessor, 0, COLUMNS, KEY_COLUMNS, rows);
    }

    private static LazyRows encodeRows(List<List<Object>> rows, int startIndex, int endIndex) {
        return LazyRows.selectRows(
                RowBatchEncoding.splitColumns(RowBatchEncoding.encodeRows(RowBatch.of(TYPES, rows)), TYPES),
                startIndex,
                endIndex);
    }

    private static List<List<Object>> createRows(int firstKey, int rowCount) {
        return IntStream.range(firstKey, firstKey + rowCount)
                .mapToObj(key -> Arrays.<Object>asList(
                        key % 97 == 5 ? null : "x".repeat(key % 300),
                        key % 5 == 1 ? null : BigDecimal.valueOf(key, key % 3),
                        key % 7 == 2 ? null : Collections.nCopies(key % 4, "element"),
                        key % 11 == 3 ? null : new Interval(key, -key, 1000L * key),
                        key % 13 == 4 ? null : key / 2.0,
                        key % 17 == 6 ? null : "status".repeat(key % 3),
                        (long) key))
                .toList();
    }
}
