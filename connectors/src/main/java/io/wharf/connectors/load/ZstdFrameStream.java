package io.wharf.connectors.load;

import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdException;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;

/** Decompresses concatenated Zstandard frames. The library's stream ends without an error if a frame after the first is truncated early. */
final class ZstdFrameStream extends InputStream {
    private static final int BUFFER_BYTES = 32 << 10;

    private final InputStream source;
    private final ZstdDecompressCtx decompressor = new ZstdDecompressCtx();
    private final ByteBuffer input = ByteBuffer.allocateDirect(BUFFER_BYTES).flip();
    private final ByteBuffer output = ByteBuffer.allocateDirect(BUFFER_BYTES).flip();
    private boolean isFrameComplete;

    ZstdFrameStream(InputStream source) {
        this.source = source;
    }

    @Override
    public int read() throws IOException {
        return fillOutput() ? Byte.toUnsignedInt(output.get()) : -1;
    }

    @Override
    public int read(byte[] bytes, int offset, int length) throws IOException {
        if (length > 0 && !fillOutput()) {
            return -1;
        }
        int byteCount = Math.min(length, output.remaining());
        output.get(bytes, offset, byteCount);
        return byteCount;
    }

    /** Returns false after the last frame. */
    private boolean fillOutput() throws IOException {
        while (!output.hasRemaining()) {
            if (!input.hasRemaining()) {
                input.clear().put(source.readNBytes(BUFFER_BYTES)).flip();
            }
            boolean isAtEnd = !input.hasRemaining();
            if (isAtEnd && isFrameComplete) {
                return false;
            }
            try {
                isFrameComplete = decompressor.decompressDirectByteBufferStream(output.clear(), input);
            } catch (ZstdException exception) {
                throw new IOException(exception.getMessage(), exception);
            } finally {
                output.flip();
            }
            if (isAtEnd && !isFrameComplete && !output.hasRemaining()) {
                throw new EOFException("Unexpected end of a Zstandard frame");
            }
        }
        return true;
    }

    @Override
    public void close() throws IOException {
        decompressor.close();
        source.close();
    }
}
