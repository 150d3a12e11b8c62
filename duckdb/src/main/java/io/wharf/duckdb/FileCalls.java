package io.wharf.duckdb;

import static io.wharf.duckdb.NativeLibrary.MEMORY;

import java.io.File;
import java.lang.foreign.Arena;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;

/**
 * Replaces the C library's file functions for DuckDB, whose C API cannot register a file system. They serve each
 * {@link VirtualFile}, verify each {@link SpillFile}, and pass other files through. See journal/block-cache.md.
 */
final class FileCalls {
    // These values are the same on x86-64 and AArch64.
    private static final int O_CREAT = 0x40;
    private static final int O_CLOEXEC = 0x80000;
    private static final int O_PATH = 0x200000;
    private static final int ENOSPC = 28;
    private static final int ST_SIZE_OFFSET = 48;

    /** DuckDB divides a larger read at this size. A write is divided alike, so that the checksums cover the same ranges. */
    private static final long MAX_TRANSFER_BYTES = 1 << 30;

    /** A regular file that gives virtual files their attributes and descriptors. With O_PATH, the kernel refuses every read. */
    private static final long PLACEHOLDER_PATH =
            Arena.global().allocateFrom("/proc/self/exe").address();

    private static final MethodHandle ERRNO_LOCATION = linkFunction("__errno_location", 0);
    private static final MethodHandle OPEN = linkFileFunction("open");
    private static final MethodHandle CLOSE = linkFileFunction("close");
    private static final MethodHandle PREAD = linkFileFunction("pread");
    private static final MethodHandle PWRITE = linkFileFunction("pwrite");
    private static final MethodHandle REMOVE = linkFileFunction("remove");
    private static final MethodHandle STAT = linkFileFunction("__xstat");
    private static final MethodHandle FSTAT = linkFileFunction("__fxstat");

    private static final Map<Integer, VirtualFile> VIRTUAL_FILES_BY_DESCRIPTOR = new ConcurrentHashMap<>();
    private static final Map<Integer, SpillFile> SPILL_FILES_BY_DESCRIPTOR = new ConcurrentHashMap<>();
    private static final Map<String, SpillFile> SPILL_FILES_BY_PATH = new ConcurrentHashMap<>();
    private static final SpillSpace SPILL_SPACE = new SpillSpace(path -> new File(path).getUsableSpace());

    static {
        replaceFunction("open", (path, flags, mode, _, _) -> openFile(path, flags, mode));
        replaceFunction("close", (descriptor, _, _, _, _) -> closeFile((int) descriptor));
        replaceFunction(
                "pread",
                (descriptor, buffer, length, offset, _) ->
                        readFile((int) descriptor, buffer, Math.min(length, MAX_TRANSFER_BYTES), offset));
        replaceFunction(
                "pwrite",
                (descriptor, buffer, length, offset, _) ->
                        writeFile((int) descriptor, buffer, Math.min(length, MAX_TRANSFER_BYTES), offset));
        replaceFunction("remove", (path, _, _, _, _) -> removeFile(path));
        replaceFunction("__xstat", (version, path, status, _, _) -> readPathStatus(version, path, status));
        replaceFunction(
                "__fxstat",
                (version, descriptor, status, _, _) -> readDescriptorStatus(version, (int) descriptor, status));
    }

    private FileCalls() {}

    private static long openFile(long pathAddress, long flags, long mode) {
        String path = NativeLibrary.readString(pathAddress);
        VirtualFile virtualFile = VirtualFile.findFile(path);
        int descriptor = (int)
                (virtualFile == null
                        ? callFunction(OPEN, pathAddress, flags, mode, 0)
                        : callFunction(OPEN, PLACEHOLDER_PATH, O_PATH | O_CLOEXEC, 0, 0));
        if (descriptor < 0) {
            return descriptor;
        }
        if (virtualFile != null) {
            VIRTUAL_FILES_BY_DESCRIPTOR.put(descriptor, virtualFile);
        } else if (SpillFile.isSpillPath(path) && ((flags & O_CREAT) != 0 || SPILL_FILES_BY_PATH.containsKey(path))) {
            SPILL_FILES_BY_DESCRIPTOR.put(descriptor, SPILL_FILES_BY_PATH.computeIfAbsent(path, SpillFile::new));
        }
        return descriptor;
    }

    private static long closeFile(int descriptor) {
        VIRTUAL_FILES_BY_DESCRIPTOR.remove(descriptor);
        SPILL_FILES_BY_DESCRIPTOR.remove(descriptor);
        return callFunction(CLOSE, descriptor, 0, 0, 0);
    }

    private static long removeFile(long pathAddress) {
        String path = NativeLibrary.readString(pathAddress);
        SPILL_FILES_BY_PATH.remove(path);
        SPILL_SPACE.removeFile(path);
        return callFunction(REMOVE, pathAddress, 0, 0, 0);
    }

    private static long readPathStatus(long version, long pathAddress, long statusAddress) {
        boolean isVirtual = VirtualFile.findFile(NativeLibrary.readString(pathAddress)) != null;
        return callFunction(STAT, version, isVirtual ? PLACEHOLDER_PATH : pathAddress, statusAddress, 0);
    }

    private static long readDescriptorStatus(long version, int descriptor, long statusAddress) {
        VirtualFile file = VIRTUAL_FILES_BY_DESCRIPTOR.get(descriptor);
        int result = (int) callFunction(FSTAT, version, descriptor, statusAddress, 0);
        if (result == 0 && file != null) {
            MEMORY.set(ValueLayout.JAVA_LONG, statusAddress + ST_SIZE_OFFSET, file.getSizeBytes());
        }
        return result;
    }

    private static long readFile(int descriptor, long bufferAddress, long length, long offset) {
        VirtualFile virtualFile = VIRTUAL_FILES_BY_DESCRIPTOR.get(descriptor);
        if (virtualFile != null) {
            return guardRead(
                    virtualFile.getPath(), () -> virtualFile.readBytes(offset, wrapBuffer(bufferAddress, length)));
        }
        SpillFile spillFile = SPILL_FILES_BY_DESCRIPTOR.get(descriptor);
        if (spillFile == null) {
            return callFunction(PREAD, descriptor, bufferAddress, length, offset);
        }
        return guardRead(spillFile.getPath(), () -> {
            long byteCount = transferFully(PREAD, descriptor, bufferAddress, length, offset);
            if (byteCount >= 0) {
                spillFile.verifyBlock(offset, wrapBuffer(bufferAddress, byteCount));
            }
            return byteCount;
        });
    }

    private static long writeFile(int descriptor, long bufferAddress, long length, long offset) {
        SpillFile spillFile = SPILL_FILES_BY_DESCRIPTOR.get(descriptor);
        if (spillFile != null) {
            if (!SPILL_SPACE.tryExtendFile(spillFile.getPath(), offset + length)) {
                setErrorNumber(ENOSPC);
                return -1;
            }
            spillFile.recordBlock(offset, wrapBuffer(bufferAddress, length));
        }
        return transferFully(PWRITE, descriptor, bufferAddress, length, offset);
    }

    /** Continues a partial read or write, so that DuckDB does not split a block into two calls. */
    private static long transferFully(
            MethodHandle function, int descriptor, long bufferAddress, long length, long offset) {
        long totalCount = 0;
        long byteCount;
        do {
            byteCount = callFunction(
                    function, descriptor, bufferAddress + totalCount, length - totalCount, offset + totalCount);
            totalCount += byteCount;
        } while (byteCount > 0 && totalCount < length);
        return byteCount < 0 ? byteCount : totalCount;
    }

    /** An exception must not cross native frames. DuckDB gets an I/O error, and the query throws the exception. */
    private static long guardRead(String path, LongSupplier read) {
        try {
            return read.getAsLong();
        } catch (Throwable failure) {
            DuckDbErrors.recordReadFailure(path, failure);
            return -1;
        }
    }

    private static ByteBuffer wrapBuffer(long address, long length) {
        return MEMORY.asSlice(address, length).asByteBuffer();
    }

    /** Calls a function of up to four integer arguments, and leaves its {@code errno} for DuckDB. */
    private static long callFunction(MethodHandle function, long first, long second, long third, long fourth) {
        try {
            long result;
            int errorNumber;
            try (Arena arena = Arena.ofConfined()) {
                MemorySegment state = arena.allocate(Linker.Option.captureStateLayout());
                result = (long) function.invokeExact(state, first, second, third, fourth);
                errorNumber = state.get(ValueLayout.JAVA_INT, 0);
            }
            setErrorNumber(errorNumber);
            return result;
        } catch (Throwable failure) {
            throw NativeLibrary.convertFailure(failure);
        }
    }

    private static void setErrorNumber(int errorNumber) {
        try {
            MEMORY.set(ValueLayout.JAVA_INT, (long) ERRNO_LOCATION.invokeExact(), errorNumber);
        } catch (Throwable failure) {
            throw NativeLibrary.convertFailure(failure);
        }
    }

    private static void replaceFunction(String name, NativeLibrary.WideCallback replacement) {
        NativeLibrary.getImports().replaceFunction(name, NativeLibrary.exportWideCallback(replacement));
    }

    private static MethodHandle linkFileFunction(String name) {
        return linkFunction(name, 4, Linker.Option.captureCallState("errno"));
    }

    private static MethodHandle linkFunction(String name, int argumentCount, Linker.Option... options) {
        // The lookup of the DuckDB library includes the C library, on which it depends.
        return NativeLibrary.linkFunction(name, NativeLibrary.describeIntegerFunction(argumentCount), options);
    }
}
