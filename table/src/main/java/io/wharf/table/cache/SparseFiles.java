package io.wharf.table.cache;

import com.google.common.base.Throwables;
import io.wharf.common.CLibrary;
import io.wharf.table.encoding.ByteRange;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.List;

/** The operations on holes, which Java's file API lacks. */
public final class SparseFiles {
    private static final int O_RDWR_CLOEXEC = 0x80002;
    private static final int SEEK_DATA = 3;
    private static final int SEEK_HOLE = 4;
    private static final int PUNCH_HOLE_KEEP_SIZE = 3;

    private static final MethodHandle OPEN =
            CLibrary.linkIntFunction("open", ValueLayout.ADDRESS, ValueLayout.JAVA_INT);
    private static final MethodHandle CLOSE = CLibrary.linkIntFunction("close", ValueLayout.JAVA_INT);
    private static final MethodHandle FALLOCATE = CLibrary.linkIntFunction(
            "fallocate", ValueLayout.JAVA_INT, ValueLayout.JAVA_INT, ValueLayout.JAVA_LONG, ValueLayout.JAVA_LONG);
    private static final MethodHandle LSEEK = CLibrary.linkFunction(
            "lseek",
            FunctionDescriptor.of(
                    ValueLayout.JAVA_LONG, ValueLayout.JAVA_INT, ValueLayout.JAVA_LONG, ValueLayout.JAVA_INT));

    private interface DescriptorAction {
        void applyTo(int descriptor) throws Throwable;
    }

    private SparseFiles() {}

    /** Frees the disk space of {@code ranges}, which then read as zeros. */
    public static void punchHoles(Path path, List<ByteRange> ranges) throws IOException {
        runOnFile(path, descriptor -> {
            for (ByteRange range : ranges) {
                if ((int) FALLOCATE.invokeExact(descriptor, PUNCH_HOLE_KEEP_SIZE, range.offset(), (long) range.length())
                        != 0) {
                    throw new IOException("cannot punch a hole at offset %d of %s".formatted(range.offset(), path));
                }
            }
        });
    }

    /** Returns the blocks that occupy disk space. */
    static BitSet listAllocatedBlocks(Path path) throws IOException {
        BitSet blocks = new BitSet();
        runOnFile(path, descriptor -> {
            for (long offset = (long) LSEEK.invokeExact(descriptor, 0L, SEEK_DATA); offset >= 0; ) {
                long endOffset = Math.max(offset + 1, (long) LSEEK.invokeExact(descriptor, offset, SEEK_HOLE));
                blocks.set(Blocks.getIndex(offset), Blocks.countBlocks(endOffset));
                offset = (long) LSEEK.invokeExact(descriptor, endOffset, SEEK_DATA);
            }
        });
        return blocks;
    }

    private static void runOnFile(Path path, DescriptorAction action) throws IOException {
        try (Arena arena = Arena.ofConfined()) {
            int descriptor = (int) OPEN.invokeExact(arena.allocateFrom(path.toString()), O_RDWR_CLOEXEC);
            if (descriptor < 0) {
                throw new IOException("cannot open " + path);
            }
            try {
                action.applyTo(descriptor);
            } finally {
                var _ = (int) CLOSE.invokeExact(descriptor);
            }
        } catch (Throwable failure) {
            Throwables.throwIfInstanceOf(failure, IOException.class);
            Throwables.throwIfUnchecked(failure);
            throw new IllegalStateException(failure);
        }
    }
}
