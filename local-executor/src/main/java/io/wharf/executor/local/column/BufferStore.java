package io.wharf.executor.local.column;

import io.wharf.table.encoding.CheckedBuffer;
import java.nio.ByteBuffer;
import java.util.List;

/** Decides where the buffers of one structure live. */
@FunctionalInterface
public interface BufferStore {
    BufferStore HEAP =
            buffers -> buffers.stream().map(CheckedBuffer::wrapBuffer).toList();

    /** Returns buffers with the same content as {@code buffers}, which are in the heap. */
    List<CheckedBuffer> storeBuffers(List<ByteBuffer> buffers);
}
