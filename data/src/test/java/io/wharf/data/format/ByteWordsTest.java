package io.wharf.data.format;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import org.junit.jupiter.api.Test;

class ByteWordsTest {
    @Test
    void everyByteAtEveryOffsetAgreesWithItsText() {
        for (int offset = 0; offset < Long.BYTES; offset++) {
            for (int value = 0; value < 256; value++) {
                byte[] bytes = "90817293".getBytes(StandardCharsets.ISO_8859_1);
                bytes[offset] = (byte) value;
                long word = ByteWords.readWord(bytes, 0);
                for (int length = 1; length <= Long.BYTES; length++) {
                    String text = new String(bytes, 0, length, StandardCharsets.ISO_8859_1);
                    assertThat(ByteWords.parseDigits(word, length))
                            .isEqualTo(text.matches("[0-9]+") ? Long.parseLong(text) : -1);
                    assertThat(Utf8.isValidText(bytes, 0, length))
                            .isEqualTo(text.chars().allMatch(character -> character > 0 && character < 128));
                }
            }
        }
    }
}
