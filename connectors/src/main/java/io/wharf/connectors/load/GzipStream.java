package io.wharf.connectors.load;

import java.io.IOException;
import java.io.InputStream;
import org.apache.commons.compress.compressors.gzip.GzipCompressorInputStream;
import org.apache.commons.io.input.ProxyInputStream;

/** Decompresses concatenated gzip members. The library's stream buffers a member's name and comment without a limit. */
final class GzipStream extends ProxyInputStream {
    private static final int MAX_HEADER_BYTES = 4 << 20;

    /** Counts the compressed bytes since the last output. */
    private static final class LimitedSource extends ProxyInputStream {
        private long pendingBytes;

        LimitedSource(InputStream source) {
            super(source);
        }

        @Override
        protected void afterRead(int byteCount) throws IOException {
            pendingBytes += Math.max(0, byteCount);
            if (pendingBytes > MAX_HEADER_BYTES) {
                throw new IOException("a gzip header exceeds " + MAX_HEADER_BYTES + " bytes; the file is corrupt");
            }
        }
    }

    private final LimitedSource source;

    GzipStream(InputStream source) throws IOException {
        this(new LimitedSource(source));
    }

    private GzipStream(LimitedSource source) throws IOException {
        super(GzipCompressorInputStream.builder()
                .setInputStream(source)
                .setDecompressConcatenated(true)
                .get());
        this.source = source;
    }

    /** A short read cannot need {@link #MAX_HEADER_BYTES} of compressed data. */
    @Override
    public int read(byte[] bytes, int offset, int length) throws IOException {
        return super.read(bytes, offset, Math.min(length, MAX_HEADER_BYTES / 16));
    }

    @Override
    protected void afterRead(int byteCount) {
        source.pendingBytes = 0;
    }
}
