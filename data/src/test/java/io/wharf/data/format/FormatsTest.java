package io.wharf.data.format;

import static io.wharf.data.PostgresCases.TIME_ZONE;
import static io.wharf.data.PostgresCases.describeOutcome;
import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.data.PostgresCases;
import io.wharf.data.SqlType;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.VectorBuilder;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class FormatsTest {
    private static final int MUTATIONS_PER_CASE = 300;

    static Stream<String[]> readCases() throws IOException {
        return PostgresCases.readCases("formats.txt");
    }

    @ParameterizedTest
    @MethodSource("readCases")
    void agreesWithPostgres(String typeName, String input, String expectedText, String expectedHex) {
        SqlType type = PostgresCases.parseType(typeName);
        assertThat(describeOutcome(
                        () -> TextFormat.formatValue(TextFormat.parseValue(input, type, TIME_ZONE), type, TIME_ZONE)))
                .as("%s %s", type, input)
                .isEqualTo(expectedText);
        assertThat(describeOutcome(() -> formatVector(parseVector(input, type))))
                .as("vector of %s %s", type, input)
                .isEqualTo(expectedText);
        if (!expectedText.startsWith("ERROR")) {
            OutputBuffer binary = new OutputBuffer(0);
            BinaryFormat.writeValue(parseVector(input, type), 0, binary);
            assertThat(HexFormat.of().formatHex(binary.toByteArray()))
                    .as("binary of %s %s", type, input)
                    .isEqualTo(expectedHex);
            assertThat(formatVector(parseBinary(binary.toByteArray(), type))).isEqualTo(expectedText);
        }
    }

    /** Any exception other than a WharfException fails the test. */
    @ParameterizedTest
    @MethodSource("readCases")
    void mutatedInputGetsTheSameOutcomeOnFastAndGeneralPaths(
            String typeName, String input, String expectedText, String hex) {
        SqlType type = PostgresCases.parseType(typeName);
        SplittableRandom random = new SplittableRandom(expectedText.hashCode());
        String alphabet = "0123456789012345 .-+:eTZ,{}\"\\/_x";
        for (int round = 0; round < MUTATIONS_PER_CASE; round++) {
            int index = input.offsetByCodePoints(0, random.nextInt(input.codePointCount(0, input.length()) + 1));
            int endIndex = index < input.length() && random.nextBoolean() ? input.offsetByCodePoints(index, 1) : index;
            String text = input.substring(0, index)
                    + alphabet.charAt(random.nextInt(alphabet.length()))
                    + input.substring(endIndex);
            assertThat(describeOutcome(() -> formatVector(parseVector(text, type))))
                    .as("%s %s", type, text)
                    .isEqualTo(describeOutcome(() -> TextFormat.formatValue(
                            TextFormat.parseAnySpelling(text, type, TIME_ZONE), type, TIME_ZONE)));
        }
        for (int round = 0; round < hex.length(); round++) {
            byte[] bytes =
                    Arrays.copyOf(HexFormat.of().parseHex(hex), Math.max(1, hex.length() / 2 + random.nextInt(-1, 2)));
            bytes[random.nextInt(bytes.length)] = (byte) random.nextInt();
            assertThat(describeOutcome(() -> formatVector(parseBinary(bytes, type))))
                    .doesNotStartWith("ERROR XX");
        }
    }

    @Test
    void floatsSurviveARoundTrip() {
        new SplittableRandom(1).longs(20_000).forEach(bits -> {
            Map.of(SqlType.DOUBLE, Double.longBitsToDouble(bits), SqlType.REAL, (double)
                            Float.intBitsToFloat((int) bits))
                    .forEach((type, value) -> assertThat(TextFormat.parseValue(
                                    TextFormat.formatValue(value, type, TIME_ZONE), type, TIME_ZONE))
                            .isEqualTo(value));
        });
    }

    @Test
    void refusesValuesThatCannotBeRepresented() {
        Map.of("NaN", "numeric", "now", "date", "infinity", "interval", "{{1}}", "integer[]")
                .forEach((input, typeName) -> assertThat(describeOutcome(
                                () -> formatVector(parseVector(input, PostgresCases.parseType(typeName)))))
                        .isEqualTo("ERROR 0A000"));
    }

    @Test
    void refusesInvalidUtf8AndNul() {
        for (byte[] bytes :
                new byte[][] {{'a', 0}, {(byte) 0x80}, {(byte) 0xC3}, {(byte) 0xED, (byte) 0xA0, (byte) 0x80}}) {
            assertThat(describeOutcome(() -> formatVector(parseBinary(bytes, SqlType.TEXT))))
                    .isEqualTo("ERROR 22021");
        }
    }

    private static ColumnVector parseVector(String text, SqlType type) {
        byte[] bytes = ("#" + text + "#").getBytes(StandardCharsets.UTF_8);
        VectorBuilder builder = new VectorBuilder(type, 1);
        TextFormat.appendValue(bytes, 1, bytes.length - 2, builder, TIME_ZONE);
        return builder.build();
    }

    private static ColumnVector parseBinary(byte[] bytes, SqlType type) {
        VectorBuilder builder = new VectorBuilder(type, 1);
        BinaryFormat.appendValue(bytes, 0, bytes.length, builder);
        return builder.build();
    }

    private static String formatVector(ColumnVector vector) {
        OutputBuffer output = new OutputBuffer(0);
        TextFormat.writeValue(vector, 0, TIME_ZONE, output);
        return output.toString();
    }
}
