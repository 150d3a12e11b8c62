package io.wharf.data.format;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class CanonicalJsonTest {
    private static final List<String> STRINGS = List.of("", "a", "b", "ab", "zz", "é", "\\n", "\\\"", "\\/", "\\u0061");
    private static final List<String> SCALARS = List.of(
            "0", "-0", "-0.0", "-0.10", "12", "1.50", "1e2", "0.000", "99999999999999999999", "true", "false", "null");
    private static final String INSERTED_CHARACTERS = " \t\f,:{}[]\"\\.-01e";

    @Test
    void acceptsOnlyWhatGeneralParserNormalizesAlike() {
        Random random = new Random(1);
        int acceptedCount = 0;
        for (int iteration = 0; iteration < 100_000; iteration++) {
            StringBuilder text = new StringBuilder(generateValue(random, 3));
            if (random.nextBoolean()) {
                text.insert(
                        random.nextInt(text.length() + 1),
                        INSERTED_CHARACTERS.charAt(random.nextInt(INSERTED_CHARACTERS.length())));
            } else if (random.nextBoolean()) {
                text.deleteCharAt(random.nextInt(text.length()));
            }
            byte[] bytes = ("[" + text + "\"1").getBytes(StandardCharsets.UTF_8);
            byte[] output = new byte[1 + CanonicalJson.computeMaxLength(bytes.length - 3)];
            int length = CanonicalJson.normalizeJson(bytes, 1, bytes.length - 2, output, 1);
            if (length >= 0) {
                acceptedCount++;
                assertThat(new String(output, 1, length, StandardCharsets.UTF_8))
                        .isEqualTo(JsonText.formatJsonb(JsonText.parseJson(text.toString())));
            }
        }
        assertThat(acceptedCount).isGreaterThan(20_000);
    }

    private static String generateValue(Random random, int depth) {
        return switch (random.nextInt(depth == 0 ? 2 : 5)) {
            case 0 -> generateString(random);
            case 1 -> SCALARS.get(random.nextInt(SCALARS.size()));
            case 2 ->
                Stream.generate(() -> generateValue(random, depth - 1))
                        .limit(random.nextInt(3))
                        .collect(Collectors.joining(",", "[", "]"));
            default ->
                Stream.generate(() -> generateString(random) + ":" + generateValue(random, depth - 1))
                        .limit(random.nextInt(4))
                        .collect(Collectors.joining(",", "{", "}"));
        };
    }

    private static String generateString(Random random) {
        return '"' + STRINGS.get(random.nextInt(STRINGS.size())) + '"';
    }
}
