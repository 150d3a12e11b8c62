package io.wharf.connectors.load;

import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import org.apache.commons.io.input.ProxyInputStream;

/**
 * JSON lines, in UTF-8, of a load whose stated encoding extends ASCII. That option may be meant for its CSV files, so it applies only if the
 * first non-ASCII bytes are not valid UTF-8.
 */
final class AmbiguousJsonInput extends ProxyInputStream {
    private static final int SAMPLE_BYTES = 4096;

    private final BufferedInputStream content;
    private final Charset statedEncoding;
    private boolean isDecided;

    AmbiguousJsonInput(BufferedInputStream content, Charset statedEncoding) {
        super(content);
        this.content = content;
        this.statedEncoding = statedEncoding;
    }

    @Override
    public int read() throws IOException {
        byte[] bytes = new byte[1];
        return read(bytes, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(bytes[0]);
    }

    @Override
    public int read(byte[] bytes) throws IOException {
        return read(bytes, 0, bytes.length);
    }

    @Override
    public int read(byte[] bytes, int offset, int length) throws IOException {
        if (isDecided) {
            return in.read(bytes, offset, length);
        }
        content.mark(SAMPLE_BYTES);
        byte[] sample = content.readNBytes(SAMPLE_BYTES);
        content.reset();
        int asciiCount = 0;
        while (asciiCount < sample.length && sample[asciiCount] >= 0) {
            asciiCount++;
        }
        if (asciiCount > 0) {
            return content.read(bytes, offset, Math.min(length, asciiCount));
        }
        boolean isUtf8 = !StandardCharsets.UTF_8
                .newDecoder()
                .decode(ByteBuffer.wrap(sample), CharBuffer.allocate(SAMPLE_BYTES), sample.length < SAMPLE_BYTES)
                .isError();
        InputStream remainder = isUtf8 ? content : FileFormat.transcodeContent(content, statedEncoding);
        in = remainder;
        isDecided = true;
        return remainder.read(bytes, offset, length);
    }
}
