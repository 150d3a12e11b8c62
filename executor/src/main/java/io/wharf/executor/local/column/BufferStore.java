package io.wharf.executor.local.column;

import java.nio.ByteBuffer;
import java.util.List;

/** Decides where the buffers of one structure live. */
@FunctionalInterface
public interface BufferStore {
    BufferStore HEAP = buffers -> buffers;

    /** Returns buffers with the same content as {@code buffers}, whose positions are 0. */
    List<ByteBuffer> storeBuffers(List<ByteBuffer> buffers);
}
