package io.wharf.table.encoding;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import java.util.Deque;
import java.util.Objects;
import java.util.concurrent.ConcurrentLinkedDeque;

/** Zstd frames after their lengths. Contexts are reused, because creating one takes as long as coding a small frame. */
public final class ZstdFrames {
    private static final int COMPRESSION_LEVEL = 1;
    private static final Deque<ZstdCompressCtx> IDLE_COMPRESSORS = new ConcurrentLinkedDeque<>();
    private static final Deque<ZstdDecompressCtx> IDLE_DECOMPRESSORS = new ConcurrentLinkedDeque<>();

    private ZstdFrames() {}

    public static void writeFrame(ByteWriter writer, byte[] bytes, int offset, int byteCount) {
        byte[] frame = new byte[Math.toIntExact(Zstd.compressBound(byteCount))];
        ZstdCompressCtx compressor = Objects.requireNonNullElseGet(
                IDLE_COMPRESSORS.pollFirst(), () -> new ZstdCompressCtx().setLevel(COMPRESSION_LEVEL));
        int frameBytes = compressor.compressByteArray(frame, 0, frame.length, bytes, offset, byteCount);
        IDLE_COMPRESSORS.addFirst(compressor);
        writer.reserveBytes(Integer.BYTES + frameBytes).putInt(frameBytes).put(frame, 0, frameBytes);
    }

    public static byte[] readFrame(ByteReader reader, int byteCount) {
        byte[] frame = reader.readBytes(reader.getBuffer().getInt());
        ZstdDecompressCtx decompressor =
                Objects.requireNonNullElseGet(IDLE_DECOMPRESSORS.pollFirst(), ZstdDecompressCtx::new);
        try {
            return decompressor.decompress(frame, byteCount);
        } finally {
            IDLE_DECOMPRESSORS.addFirst(decompressor);
        }
    }
}
