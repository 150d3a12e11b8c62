package io.wharf.sql.function;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

class TextSearchTest {
    @Test
    void agreesWithIndexOf() {
        Random random = new Random(1);
        for (int round = 0; round < 2000; round++) {
            String text = generateText(random, 400);
            String substring = generateText(random, 60);
            int startIndex = random.nextInt(text.length() + 1);
            assertThat(TextSearch.findSubstring(text, substring, startIndex))
                    .as("%s in %s from %d", substring, text, startIndex)
                    .isEqualTo(text.indexOf(substring, startIndex));
        }
    }

    private static String generateText(Random random, int maxLength) {
        return random.ints(random.nextInt(maxLength), 0, 25)
                .mapToObj(value -> value == 0 ? "b" : "a")
                .collect(Collectors.joining());
    }
}
