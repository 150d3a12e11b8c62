package io.wharf.connectors.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.github.luben.zstd.Zstd;
import com.google.common.primitives.Bytes;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ZstdFrameStreamTest {
    @ParameterizedTest
    @ValueSource(ints = {0, 1000, 32_768, 1_000_000})
    void readsOnlyCompleteFrames(int contentLength) throws IOException {
        byte[] content = new byte[contentLength];
        new Random(1).nextBytes(content);
        Arrays.fill(content, contentLength / 2, contentLength, (byte) 1);
        byte[] frame = Zstd.compress(content);
        byte[] file = Bytes.concat(frame, frame);
        assertThat(readContent(file)).isEqualTo(Bytes.concat(content, content));
        for (int length : new int[] {frame.length - 1, frame.length + 1, frame.length + 8, file.length - 1}) {
            assertThatIOException().isThrownBy(() -> readContent(Arrays.copyOf(file, length)));
        }
        assertThatIOException().isThrownBy(() -> readContent(Arrays.copyOf(file, file.length + 20)));
    }

    private static byte[] readContent(byte[] file) throws IOException {
        try (InputStream content = FileFormat.openContent(new ByteArrayInputStream(file))) {
            return content.readAllBytes();
        }
    }
}
