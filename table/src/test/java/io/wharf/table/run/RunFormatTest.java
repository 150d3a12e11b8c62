package io.wharf.table.run;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Bytes;
import io.wharf.data.Interval;
import io.wharf.data.SqlType;
import io.wharf.data.Values;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.VectorBuilder;
import io.wharf.table.RowIdSpace;
import io.wharf.table.page.PageChecksums;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RunFormatTest {
    private static final Map<SqlType, Function<Random, Object>> GENERATORS = Map.of(
            SqlType.BIGINT,
            random -> random.nextLong() >> random.nextInt(64),
            SqlType.DOUBLE,
            random -> List.of(0.0, -0.0, Double.NaN, Double.NEGATIVE_INFINITY, random.nextGaussian())
                    .get(random.nextInt(5)),
            SqlType.BYTEA,
            random -> Arrays.copyOf(
                    new byte[] {(byte) random.nextInt(-1, 3), (byte) random.nextInt(-1, 3)}, random.nextInt(4)),
            SqlType.UUID,
            random -> new UUID(random.nextInt(-1, 2), random.nextLong()),
            SqlType.NUMERIC,
            random -> BigDecimal.valueOf(random.nextInt(-120, 120), random.nextInt(-2, 4)),
            SqlType.INTERVAL,
            random -> new Interval(random.nextInt(-1, 2), 30 * random.nextInt(-1, 2), random.nextInt(-1, 2)),
            SqlType.createArray(SqlType.TEXT),
            random -> random.ints(random.nextInt(3), 0, 3)
                    .mapToObj(length -> length == 2 ? null : "a".repeat(length))
                    .toList());

    @Test
    void ordersKeysLikeTheirValues() {
        GENERATORS.forEach((type, generator) -> {
            Random random = new Random(1);
            ColumnVector values = ColumnVector.of(
                    type,
                    IntStream.range(0, 200)
                            .mapToObj(index -> index == 0 ? null : generator.apply(random))
                            .toList());
            List<byte[]> keys = IntStream.range(0, values.size())
                    .mapToObj(
                            index -> new KeyWriter().appendValue(values, index).copyKey())
                    .toList();
            Comparator<Object> valueOrder = Comparator.nullsLast(Values::compareValues);
            for (int left = 0; left < keys.size(); left++) {
                byte[] key = keys.get(left);
                assertThat(KeyFields.skipFields(Bytes.concat(key, key), 0, 2 * key.length, 1))
                        .isEqualTo(key.length);
                for (int right = 0; right < left; right++) {
                    assertThat(Integer.signum(Arrays.compareUnsigned(key, keys.get(right))))
                            .as("the order of %s and %s", values.getValue(left), values.getValue(right))
                            .isEqualTo(
                                    Integer.signum(valueOrder.compare(values.getValue(left), values.getValue(right))));
                }
                if (KeyFields.isDecodable(type)) {
                    VectorBuilder decoded = new VectorBuilder(type, 1);
                    KeyFields.decodeField(key, 0, decoded);
                    assertThat(decoded.build().getValue(0)).isEqualTo(values.getValue(left));
                }
            }
        });
    }

    @ParameterizedTest
    @CsvSource({"3, false", "5000, false", "2147483647, false", "3, true", "5000, true", "2147483647, true"})
    void findsTheEntriesOfEachSpanInItsLeaves(int valueCount, boolean isPaged) throws IOException {
        Random random = new Random(valueCount);
        EntryBuffer entries = new EntryBuffer();
        NavigableMap<Integer, List<Long>> rowIdsByValue = new TreeMap<>();
        int entryCount = isPaged ? 300_000 : 60_000;
        for (int index = 0; index < entryCount; index++) {
            int value = random.nextInt(valueCount);
            long rowId = index / (entryCount / 3) * RowIdSpace.UPDATED.firstId + index;
            entries.addEntry(encodeKey(value), encodeKey(value).length, rowId);
            rowIdsByValue.computeIfAbsent(value, _ -> new ArrayList<>()).add(rowId + 7);
        }
        EntryCursor sorted = entries.sortEntries();
        assertThat(sorted.advanceEntry()).isTrue();
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        PartWriter writer = new PartWriter(sorted, Long.MAX_VALUE, Long.MAX_VALUE, null, isPaged);
        int footerBytes = writer.writePart(output);
        ByteBuffer part = ByteBuffer.wrap(output.toByteArray());
        PartDirectory root = isPaged
                ? PartDirectory.parseDirectory(
                        writer.getDescriptor().getPages().getRoot().asReadOnlyByteBuffer())
                : PartDirectory.parseFooter(part.slice(part.capacity() - footerBytes, footerBytes));
        assertThat(root.getChildCount()).isGreaterThan(isPaged ? 1 : 5);
        List<Integer> values = List.copyOf(rowIdsByValue.keySet());
        for (int count = 0; count < Math.min(3 * values.size(), 20_000); count++) {
            int first = values.get(random.nextInt(values.size()));
            int last = first + random.nextInt(2);
            KeySpan span = KeySpan.createForPrefixes(encodeKey(first), encodeKey(last));
            List<Long> rowIds = new ArrayList<>();
            List<ByteBuffer> leaves = isPaged
                    ? selectChildren(part, root, span).stream()
                            .map(page -> PartDirectory.parseDirectory(PageChecksums.sliceContent(page)))
                            .flatMap(section -> selectChildren(part, section, span).stream())
                            .map(PageChecksums::sliceContent)
                            .toList()
                    : selectChildren(part, root, span);
            for (ByteBuffer content : leaves) {
                LeafCursor leaf = new LeafCursor(content, 7);
                for (leaf.seekSpan(span); leaf.advanceEntry(); ) {
                    rowIds.add(leaf.getRowId());
                }
            }
            assertThat(rowIds)
                    .isEqualTo(rowIdsByValue.subMap(first, true, last, true).values().stream()
                            .flatMap(List::stream)
                            .toList());
        }
    }

    private static List<ByteBuffer> selectChildren(ByteBuffer part, PartDirectory directory, KeySpan span) {
        return IntStream.rangeClosed(directory.findFirstChild(span), directory.findLastChild(span))
                .mapToObj(directory::getChildRange)
                .map(range -> part.slice((int) range.offset(), range.length()))
                .toList();
    }

    private static byte[] encodeKey(int value) {
        byte[] prefix = "a prefix of over 15 bytes".getBytes(StandardCharsets.UTF_8);
        return new KeyWriter()
                .appendBytes(SqlType.TEXT, prefix, 0, prefix.length)
                .appendLong(value)
                .copyKey();
    }
}
