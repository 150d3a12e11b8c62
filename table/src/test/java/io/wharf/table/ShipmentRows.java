package io.wharf.table;

import io.wharf.data.ColumnDefinition;
import io.wharf.data.SqlType;
import io.wharf.data.TableDefinition;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.LongVector;
import io.wharf.data.vector.RowBatch;
import it.unimi.dsi.fastutil.HashCommon;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Rows of a 12-column table for {@link TableBenchmark}. Non-key columns are reused, so generating a batch is cheap. */
final class ShipmentRows {
    static final int BATCH_ROW_COUNT = 2000;

    private static final int TEMPLATE_COUNT = 128;
    private static final List<SqlType> TYPES = List.of(
            SqlType.BIGINT,
            SqlType.INTEGER,
            SqlType.INTEGER,
            SqlType.INTEGER,
            SqlType.DATE,
            SqlType.TIMESTAMPTZ,
            SqlType.TIMESTAMPTZ,
            SqlType.createNumeric(12, 2),
            SqlType.DOUBLE,
            SqlType.TEXT,
            SqlType.TEXT,
            SqlType.TEXT);
    static final TableDefinition TABLE = new TableDefinition(
            TestDatabase.TABLE_ID,
            "public",
            "shipments",
            IntStream.range(0, TYPES.size())
                    .mapToObj(id -> new ColumnDefinition(id, "c" + id, TYPES.get(id), id == 0))
                    .toList(),
            List.of(0),
            TYPES.size());

    private final List<RowBatch> templates = new ArrayList<>();
    private final boolean randomKeys;

    ShipmentRows(boolean randomKeys) {
        this.randomKeys = randomKeys;
        Random random = new Random(1);
        for (int template = 0; template < TEMPLATE_COUNT; template++) {
            templates.add(RowBatch.of(
                    TYPES,
                    Stream.generate(() -> generateRow(random))
                            .limit(BATCH_ROW_COUNT)
                            .toList()));
        }
    }

    private static List<Object> generateRow(Random random) {
        long time = 1_800_000_000_000_000L + random.nextInt(1 << 30);
        return List.of(
                0L,
                random.nextLong(100_000),
                random.nextLong(200),
                random.nextLong(200),
                20_000 + random.nextLong(400),
                time,
                time + 60_000_000,
                BigDecimal.valueOf(random.nextInt(1_000_000), 2),
                random.nextInt(50_000) / 10.0,
                List.of("booked", "in_transit", "delivered").get(random.nextInt(3)),
                "carrier-" + random.nextInt(40),
                "REF" + random.nextInt(1 << 30));
    }

    /** Returns a batch of one column with the keys of the rows that have {@code serials}. */
    RowBatch createKeys(long... serials) {
        long[] keys = Arrays.stream(serials)
                .map(serial -> randomKeys ? HashCommon.murmurHash3(serial) : serial)
                .toArray();
        return new RowBatch(List.of(new LongVector(SqlType.BIGINT, keys.length, null, keys)), keys.length);
    }

    /** Returns at most {@link #BATCH_ROW_COUNT} rows. */
    RowBatch createRows(long... serials) {
        RowBatch template = templates.get((int) (serials[0] / BATCH_ROW_COUNT % TEMPLATE_COUNT));
        if (serials.length < BATCH_ROW_COUNT) {
            template = template.gather(IntStream.range(0, serials.length).toArray(), serials.length);
        }
        List<ColumnVector> columns = new ArrayList<>(template.columns());
        columns.set(0, createKeys(serials).getColumn(0));
        return new RowBatch(columns, serials.length);
    }
}
