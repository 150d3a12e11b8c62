package io.wharf.table.parquet;

import static io.wharf.table.TestColumns.assertSameValues;
import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.data.SqlType;
import io.wharf.data.VectorKind;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.Indexes;
import io.wharf.data.vector.RowBatch;
import io.wharf.data.vector.VectorBuilder;
import io.wharf.duckdb.DuckDbConnection;
import io.wharf.duckdb.DuckDbInstance;
import io.wharf.duckdb.DuckDbSettings;
import io.wharf.duckdb.DuckDbTypes;
import io.wharf.duckdb.ParquetFiles;
import io.wharf.table.TestColumns;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Every type in every encoding, read back by {@link ParquetReader} and by DuckDB. */
@Tag("slow")
class PagedLayoutTest {
    private static final int PAGE = ParquetWriter.PAGE_ROW_COUNT;

    @TempDir
    static Path directory;

    private static DuckDbInstance duckDb;

    @BeforeAll
    static void openDuckDb() {
        duckDb = DuckDbInstance.open(
                new DuckDbSettings(1, 1L << 30, directory.resolve("spill"), List.of(directory), false));
    }

    @AfterAll
    static void closeDuckDb() {
        duckDb.close();
    }

    static Stream<Arguments> listFiles() {
        return Stream.concat(
                TestColumns.TYPES.stream()
                        .flatMap(type -> Stream.of(Arguments.of(type, 1), Arguments.of(type, PAGE + 258))),
                Stream.of(
                        Arguments.of(SqlType.INTEGER, 7 * PAGE + 1),
                        Arguments.of(SqlType.TEXT, 7 * PAGE),
                        Arguments.of(SqlType.createArray(SqlType.REAL), 7 * PAGE)));
    }

    @ParameterizedTest
    @MethodSource("listFiles")
    void bothReadersReturnTheWrittenValues(SqlType type, int rowCount) throws IOException {
        List<String> names = IntStream.range(0, TestColumns.DISTRIBUTIONS.size())
                .mapToObj(index -> "c" + index)
                .toList();
        List<SqlType> types = Collections.nCopies(names.size(), type);
        RowBatch rows = new RowBatch(
                TestColumns.DISTRIBUTIONS.stream()
                        .map(distribution -> TestColumns.createColumn(type, rowCount, distribution))
                        .toList(),
                rowCount);
        Path file = directory.resolve(UUID.randomUUID().toString());
        ParquetWriter writer = new ParquetWriter(
                names,
                types,
                List.of(
                        selectRows(rows, Indexes.createRange(0, rowCount / 3)),
                        selectRows(rows, Indexes.createRange(rowCount / 3, rowCount))));

        writer.writeFile(
                file,
                IntStream.range(0, writer.getRowGroupCount())
                        .mapToObj(writer::encodeRowGroup)
                        .toList());
        byte[] content = Files.readAllBytes(file);

        RowBatch scanned = RowBatch.concatenate(
                types,
                new ParquetFiles(duckDb)
                        .readColumns(
                                content.length,
                                (offset, target) -> target.put(0, content, (int) offset, target.limit()),
                                names,
                                types)
                        .readAllBatches());
        // The fixed positions repeat, and are at the boundaries of miniblocks, blocks and pages.
        int[] sample = IntStream.concat(
                        new Random(1).ints(300, 0, rowCount),
                        IntStream.of(0, 0, 1, 256, 256, 257, 1024, 1025, 4095, 4096, rowCount - 1))
                .filter(position -> position < rowCount)
                .sorted()
                .toArray();
        try (FileChannel channel = FileChannel.open(file)) {
            ParquetReader reader = new ParquetReader(
                    new PageIndex(new FileRangeReader(channel), channel.size()), new FileRangeReader(channel));
            for (int index = 0; index < names.size(); index++) {
                ColumnVector expected = rows.getColumn(index);
                assertSameValues(scanned.getColumn(index), expected);
                assertSameValues(reader.readColumn(names.get(index), type, Indexes.createRange(0, rowCount)), expected);
                VectorBuilder streamed = new VectorBuilder(type, rowCount);
                assertThat(reader.streamColumn(names.get(index), type, rowCount, values -> {
                            streamed.appendRange(values, 0, values.size());
                            return true;
                        }))
                        .isTrue();
                assertSameValues(streamed.build(), expected);
                assertSameValues(
                        reader.readColumn(names.get(index), type, sample), expected.gather(sample, sample.length));
                if (type.getVectorKind() != VectorKind.OBJECT || type.scale() != SqlType.UNSPECIFIED) {
                    assertFilterFindsBounds(file, names.get(index), expected);
                }
            }
        }
        Files.delete(file);
    }

    @Test
    void encodesStringsAsPlainOnRequest() throws IOException {
        List<SqlType> types = List.of(SqlType.TEXT);
        ParquetWriter writer = new ParquetWriter(
                List.of("url"),
                types,
                List.of(new RowBatch(List.of(ColumnVector.of(SqlType.TEXT, List.of("a", "bc"))), 2)));
        writer.usePlainStrings();
        Path file = directory.resolve("plain");
        writer.writeFile(file, List.of(writer.encodeRowGroup(0)));

        try (DuckDbConnection connection = duckDb.connect()) {
            String sql = "SELECT encodings, (SELECT max(url) FROM read_parquet(%1$s)) FROM parquet_metadata(%1$s)"
                    .formatted(DuckDbTypes.quoteString(file.toString()));
            assertThat(queryRow(connection, sql, List.of(SqlType.TEXT, SqlType.TEXT)))
                    .containsExactly("PLAIN, RLE", "bc");
        }
    }

    /** DuckDB skips row groups by their statistics, so wrong ones would lose these rows. */
    private static void assertFilterFindsBounds(Path file, String name, ColumnVector column) {
        try (DuckDbConnection connection = duckDb.connect()) {
            String scan = "read_parquet(" + DuckDbTypes.quoteString(file.toString()) + ")";
            String boundsSql = "SELECT CAST(min(v) AS VARCHAR), CAST(max(v) AS VARCHAR) FROM (SELECT [" + name
                    + "][1] AS v FROM " + scan + ")";
            for (Object bound : queryRow(connection, boundsSql, List.of(SqlType.TEXT, SqlType.TEXT))) {
                if (bound != null) {
                    String sql = "SELECT count(*) > 0 FROM %s WHERE %s = CAST(%s AS %s)"
                            .formatted(
                                    scan,
                                    name,
                                    DuckDbTypes.quoteString((String) bound),
                                    DuckDbTypes.formatType(column.getType()));
                    assertThat(queryRow(connection, sql, List.of(SqlType.BOOLEAN)))
                            .as(sql)
                            .containsExactly(true);
                }
            }
        }
    }

    private static List<@Nullable Object> queryRow(DuckDbConnection connection, String sql, List<SqlType> types) {
        return connection.query(sql, types).readAllBatches().getFirst().getRow(0);
    }

    private static RowBatch selectRows(RowBatch rows, int[] indexes) {
        return rows.gather(indexes, indexes.length);
    }
}
