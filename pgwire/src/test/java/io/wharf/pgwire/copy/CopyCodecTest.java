package io.wharf.pgwire.copy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.SqlType;
import io.wharf.data.format.OutputBuffer;
import io.wharf.data.vector.RowBatch;
import io.wharf.sql.command.CopyOptions;
import io.wharf.sql.command.CopyOptions.Format;
import io.wharf.sql.command.CopyOptions.Header;
import io.wharf.sql.command.ResultColumn;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class CopyCodecTest {
    private static final List<ResultColumn> COLUMNS =
            List.of(new ResultColumn("id", SqlType.INTEGER), new ResultColumn("note", SqlType.TEXT));
    private static final CopyOptions TEXT = createOptions(Format.TEXT, '\t', "\\N", Header.ABSENT, '"');
    private static final CopyOptions CSV = createOptions(Format.CSV, ',', "", Header.ABSENT, '"');
    private static final CopyOptions BINARY = createOptions(Format.BINARY, '\t', "", Header.ABSENT, '"');

    static Stream<CopyOptions> listOptions() {
        return Stream.of(
                TEXT,
                CSV,
                BINARY,
                createOptions(Format.CSV, ';', "N", Header.MATCH, '\\'),
                createOptions(Format.TEXT, ',', "nil", Header.PRESENT, '"'));
    }

    @ParameterizedTest
    @MethodSource("listOptions")
    void corruptInputFailsOnlyWithDataErrors(CopyOptions options) {
        SplittableRandom random = new SplittableRandom(1);
        for (int iteration = 0; iteration < 2000; iteration++) {
            byte[] valid = encodeRows(generateRows(random, 4), options);
            byte[] corrupt =
                    Arrays.copyOf(valid, random.nextBoolean() ? valid.length : 1 + random.nextInt(valid.length));
            corrupt[random.nextInt(corrupt.length)] =
                    random.nextBoolean() ? (byte) random.nextInt() : valid[random.nextInt(valid.length)];
            try {
                assertThat(decodeRows(corrupt, options))
                        .allSatisfy(row -> assertThat(row).hasSameSizeAs(COLUMNS));
            } catch (WharfException error) {
                assertThat(error.getSqlState().getCode()).as(error.getMessage()).matches("22...|54000");
            }
        }
    }

    @Test
    void decodesTextEscapes() {
        assertThat(decodeNotes(
                        "1\ta\\tb\\\\\n2\t\\N\n3\t\\\\N\n4\t\\101\\x42\\xz\\q\n5\t\n6\ta\\\nb\n\\.\nignored", TEXT))
                .containsExactly("a\tb\\", null, "\\N", "ABxzq", "", "a\nb");
    }

    @Test
    void decodesCsvQuotesAndEachLineEnding() {
        for (String ending : List.of("\n", "\r\n", "\r")) {
            assertThat(decodeNotes(
                            String.join(ending, "1,", "2,\"\"", "3,\"a,\"\"b\"\"\r\nc\"", "\"4\",x\"y,\"z", "5,\\."),
                            CSV))
                    .containsExactly(null, "", "a,\"b\"\r\nc", "xy,z", "\\.");
        }
    }

    @Test
    void appliesForceOptions() {
        assertThat(decodeNotes(
                        "1,\n2,\"\"\n",
                        new CopyOptions(Format.CSV, ',', "", Header.ABSENT, '"', '"', Set.of(), Set.of(1), Set.of(1))))
                .containsExactly("", null);
    }

    @Test
    void errorsNameLineAndColumn() {
        assertError("1,\"a\nb\"\nx,c\n", CSV, "22P02", "COPY t, line 3, column id: \"x\"");
        assertError("1,a\n2\n", CSV, "22P04", "COPY t, line 2");
        assertError("1,a,b\n", CSV, "22P04", "COPY t, line 1");
        assertError("1,a\n2,\"b\n", CSV, "22P04", "COPY t, line 2");
        assertError("1\ta\n2\tb\r\n", TEXT, "22P04", "COPY t, line 2");
        assertError("1\t\\xff\n", TEXT, "22021", "COPY t, line 1, column note: \"\uFFFD\"");
        assertError("id,name\n", createOptions(Format.CSV, ',', "", Header.MATCH, '"'), "22P04", "COPY t, line 1");
        assertError("", BINARY, "22P04", "COPY t, line 0");
    }

    @Test
    void laterBlocksKeepLineNumbersLineEndingAndEndMarker() {
        String textRows = "1\tabcdefghijklmnopqrstuvwxyz\r\n".repeat(300_000);
        assertError(
                textRows + "x\ta\r\n" + textRows + "y\ta\r\n", TEXT, "22P02", "COPY t, line 300001, column id: \"x\"");
        assertError(textRows + "1\ta\n".repeat(300_000), TEXT, "22P04", "COPY t, line 300001");
        assertError("1,\"a\nb\"\n".repeat(200_000) + "2\n", CSV, "22P04", "COPY t, line 400001");
        assertThat(decodeNotes(textRows + "\\.\r\n" + "ignored\n".repeat(300_000), TEXT))
                .hasSize(300_000);
        assertThat(decodeNotes("1\ta\r".repeat(300_000) + "2\t" + "b".repeat(2_000_000) + "\r3\tc", TEXT))
                .hasSize(300_002);
    }

    @Test
    void refusesAnEndlessRow() {
        byte[] chunk = "x".repeat(1 << 16).getBytes(StandardCharsets.UTF_8);
        CopySource source = target -> {
            target.writeBytes(chunk);
            return true;
        };
        assertThat(catchThrowableOfType(
                                WharfException.class,
                                new CopyDecoder(source, "t", COLUMNS, TEXT, ZoneOffset.UTC)::readBatch)
                        .getSqlState())
                .isEqualTo(SqlState.PROGRAM_LIMIT_EXCEEDED);
    }

    @ParameterizedTest
    @MethodSource("listOptions")
    void generatedRowsSurviveARoundTrip(CopyOptions options) {
        List<List<Object>> rows = generateRows(new SplittableRandom(1), 150_000);
        assertThat(decodeRows(encodeRows(rows, options), options)).isEqualTo(rows);
    }

    @ParameterizedTest
    @MethodSource("listOptions")
    void corruptInputYieldsRowsOrADataError(CopyOptions options) {
        for (int seed = 0; seed < 5000; seed++) {
            SplittableRandom random = new SplittableRandom(seed);
            byte[] valid = encodeRows(generateRows(random, 4), options);
            byte[] corrupt =
                    Arrays.copyOf(valid, random.nextBoolean() ? valid.length : random.nextInt(1, valid.length));
            corrupt[random.nextInt(corrupt.length)] =
                    random.nextBoolean() ? (byte) random.nextInt() : valid[random.nextInt(valid.length)];
            WharfException error = catchThrowableOfType(WharfException.class, () -> decodeRows(corrupt, options));
            if (error != null) {
                assertThat(error.getSqlState().getCode()).as("seed %d", seed).startsWith("22");
                assertThat(error.getContext()).startsWith("COPY t, line ");
            }
        }
    }

    private static CopyOptions createOptions(
            Format format, char delimiter, String nullText, Header header, char escape) {
        return new CopyOptions(format, delimiter, nullText, header, '"', escape, Set.of(), Set.of(), Set.of());
    }

    private static List<List<Object>> generateRows(SplittableRandom random, int rowCount) {
        String alphabet = "aN.é\"\\,;\t\r\n ";
        List<List<Object>> rows = new ArrayList<>();
        for (int index = 0; index < rowCount; index++) {
            String note = random.ints(random.nextInt(6), 0, alphabet.length())
                    .mapToObj(letter -> alphabet.substring(letter, letter + 1))
                    .collect(Collectors.joining());
            rows.add(Arrays.asList(
                    random.nextInt(9) == 0 ? null : (long) random.nextInt(), random.nextInt(9) == 0 ? null : note));
        }
        return rows;
    }

    private static byte[] encodeRows(List<List<Object>> rows, CopyOptions options) {
        CopyEncoder encoder = new CopyEncoder(COLUMNS, options, ZoneOffset.UTC);
        OutputBuffer output = new OutputBuffer(0);
        if (encoder.hasHeader()) {
            encoder.writeHeader(output);
        }
        RowBatch batch = RowBatch.of(COLUMNS.stream().map(ResultColumn::type).toList(), rows);
        IntStream.range(0, rows.size()).forEach(index -> encoder.writeRow(batch, index, output));
        if (options.format() == Format.BINARY) {
            CopyEncoder.writeBinaryTrailer(output);
        }
        return output.toByteArray();
    }

    /** Delivers one byte a chunk. */
    private static List<List<Object>> decodeRows(byte[] bytes, CopyOptions options) {
        ByteBuffer input = ByteBuffer.wrap(bytes);
        CopySource source = target -> {
            boolean hasInput = input.hasRemaining();
            if (hasInput) {
                target.writeByte(input.get());
            }
            return hasInput;
        };
        return new CopyDecoder(source, "t", COLUMNS, options, ZoneOffset.UTC)
                .readAllBatches().stream()
                        .flatMap(batch -> IntStream.range(0, batch.rowCount()).mapToObj(batch::getRow))
                        .toList();
    }

    private static List<Object> decodeNotes(String input, CopyOptions options) {
        return decodeRows(input.getBytes(StandardCharsets.UTF_8), options).stream()
                .map(row -> row.get(1))
                .toList();
    }

    private static void assertError(String input, CopyOptions options, String expectedState, String expectedContext) {
        WharfException error = catchThrowableOfType(WharfException.class, () -> decodeNotes(input, options));
        assertThat(error.getSqlState().getCode()).isEqualTo(expectedState);
        assertThat(error.getContext()).isEqualTo(expectedContext);
    }
}
