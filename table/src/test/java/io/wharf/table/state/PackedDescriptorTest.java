package io.wharf.table.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.data.ColumnDefinition;
import io.wharf.data.SqlType;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.RowBatch;
import io.wharf.table.ColumnStatistics;
import io.wharf.table.encoding.DefinitionEncoding;
import io.wharf.table.encoding.RowBatchEncoding;
import io.wharf.table.proto.DataFileDescriptor;
import io.wharf.table.proto.FileStatistics;
import io.wharf.table.proto.ObjectReference;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class PackedDescriptorTest {
    private static final String UUID_TEXT = "123e4567-e89b-12d3-a456-426614174000";

    private static final List<String> KEYS = List.of(
            "databases/a/data/00000000000000000017-" + UUID_TEXT + ".parquet",
            "databases/a/data/00000000000000000017-" + UUID_TEXT.toUpperCase(Locale.ROOT) + ".parquet",
            "databases/a/data/99999999999999999999-" + UUID_TEXT + ".parquet",
            "databases/a/data/-0000000000000000017-" + UUID_TEXT,
            "00000000000000000000-" + UUID_TEXT,
            "x".repeat(80),
            "");

    private static final List<Map.Entry<SqlType, List<?>>> VALUES = List.of(
            Map.entry(SqlType.BIGINT, Arrays.asList(Long.MIN_VALUE, Long.MAX_VALUE, -1L, 0L, 7L, null)),
            Map.entry(SqlType.BOOLEAN, Arrays.asList(false, true, null)),
            Map.entry(SqlType.DOUBLE, Arrays.asList(Double.NaN, Double.NEGATIVE_INFINITY, 1.5, null)),
            Map.entry(SqlType.TEXT, Arrays.asList("", "a", "ab", "é", "ê", "z".repeat(500), null)),
            Map.entry(SqlType.UUID, Arrays.asList(new UUID(1, 2), new UUID(1, 3), new UUID(-1, 0), null)),
            Map.entry(SqlType.NUMERIC, Arrays.asList(new BigDecimal("-2"), new BigDecimal("1.50"), null)));

    @Test
    void restoresEachDescriptorAndItsStatistics() {
        Random random = new Random(1);
        for (int round = 0; round < 500; round++) {
            List<ColumnDefinition> columns = new ArrayList<>();
            List<ColumnVector> vectors = new ArrayList<>();
            for (int id = random.nextInt(3); id < 20; id += 1 + random.nextInt(5)) {
                Map.Entry<SqlType, List<?>> values = VALUES.get(random.nextInt(VALUES.size()));
                columns.add(new ColumnDefinition(id, "c" + id, values.getKey(), false));
                vectors.add(ColumnVector.of(
                        values.getKey(),
                        random.ints(3, 0, values.getValue().size())
                                .mapToObj(values.getValue()::get)
                                .toList()));
            }
            List<RowBatch> rows = List.of(new RowBatch(vectors, 3));
            DataFileDescriptor.Builder builder = DataFileDescriptor.newBuilder()
                    .setObject(createObject(random))
                    .setFull(random.nextBoolean())
                    .setStatistics(FileStatisticsEncoding.computeStatistics(
                            columns, rows, rows, index -> index % 3 == 0 ? SqlType.NUMERIC : null));
            if (random.nextBoolean()) {
                builder.getKeyIndexBuilder().setObject(createObject(random));
            }
            DataFileDescriptor expected = builder.build();

            PackedDescriptor packed = PackedDescriptor.packDescriptor(expected);
            PackedDescriptor restored = PackedDescriptor.restoreDescriptor(
                    FileShape.internShape(packed.getShape().getEncodedShape()), packed.getContent());

            assertThat(restored.unpackDescriptor()).isEqualTo(expected);
            assertThat(restored.getShape()).isSameAs(packed.getShape());
            assertThat(restored.findStatistics(20)).isNull();
            for (FileStatistics.Column column : FileStatisticsEncoding.parseColumns(expected.getStatistics())) {
                SqlType type = DefinitionEncoding.decodeType(column.getType());
                ColumnVector bounds = RowBatchEncoding.decodeRows(column.getBounds(), List.of(type))
                        .getColumn(0);
                assertThat(restored.findStatistics(column.getColumnId()))
                        .isEqualTo(new ColumnStatistics(
                                bounds.getValue(0),
                                bounds.getValue(1),
                                column.getNullCount(),
                                type,
                                column.hasShortDecimalType() ? SqlType.NUMERIC : null));
            }
        }
    }

    @Test
    void packsOnlyKeysThatItCanRestore() {
        assertThat(KEYS).allMatch(key -> PackedKey.packKey(key).formatKey().equals(key));
        assertThat(KEYS)
                .filteredOn(key -> PackedKey.packKey(key).version() >= 0)
                .containsExactly(KEYS.getFirst(), KEYS.get(4));
    }

    private static ObjectReference createObject(Random random) {
        return ObjectReference.newBuilder()
                .setKey(KEYS.get(random.nextInt(KEYS.size())))
                .setSizeBytes(1 + random.nextInt(1 << 30))
                .build();
    }
}
