package io.wharf.duckdb;

import com.google.common.base.Throwables;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.SymbolLookup;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.nio.file.Path;
import java.util.Arrays;

/** Loads the DuckDB library that the JDBC driver's jar contains, and links calls into it and out of it. */
final class NativeLibrary {
    /** A Java function that DuckDB calls with up to three pointers. It must not throw. */
    @FunctionalInterface
    interface Callback {
        long call(long first, long second, long third);
    }

    /** A {@link Callback} with up to five arguments. */
    @FunctionalInterface
    interface WideCallback {
        long call(long first, long second, long third, long fourth, long fifth);
    }

    /** The whole address space: an offset into this segment is a pointer. */
    static final MemorySegment MEMORY = MemorySegment.NULL.reinterpret(Long.MAX_VALUE);

    private record Library(SymbolLookup symbols, ImportTable imports) {}

    private static final Library LIBRARY = loadLibrary();

    private NativeLibrary() {}

    static ImportTable getImports() {
        return LIBRARY.imports();
    }

    static MethodHandle linkFunction(String name, FunctionDescriptor descriptor, Linker.Option... options) {
        return Linker.nativeLinker().downcallHandle(LIBRARY.symbols().findOrThrow(name), descriptor, options);
    }

    /** Returns the signature of a function whose arguments and result each occupy one integer register. */
    static FunctionDescriptor describeIntegerFunction(int argumentCount) {
        MemoryLayout[] arguments = new MemoryLayout[argumentCount];
        Arrays.fill(arguments, ValueLayout.JAVA_LONG);
        return FunctionDescriptor.of(ValueLayout.JAVA_LONG, arguments);
    }

    /** Returns a C function pointer that stays valid until the process exits. */
    static long exportCallback(Callback callback) {
        return createUpcall(Callback.class, callback, 3);
    }

    static long exportWideCallback(WideCallback callback) {
        return createUpcall(WideCallback.class, callback, 5);
    }

    private static <T> long createUpcall(Class<T> callbackType, T callback, int argumentCount) {
        try {
            FunctionDescriptor descriptor = describeIntegerFunction(argumentCount);
            MethodHandle target = MethodHandles.lookup()
                    .findVirtual(callbackType, "call", descriptor.toMethodType())
                    .bindTo(callback);
            return Linker.nativeLinker()
                    .upcallStub(target, descriptor, Arena.global())
                    .address();
        } catch (ReflectiveOperationException exception) {
            throw new IllegalStateException(exception);
        }
    }

    /** Returns the NUL-terminated string at {@code pointer}, or the empty string for a null pointer. */
    static String readString(long pointer) {
        return pointer == 0 ? "" : MEMORY.getString(pointer);
    }

    /** Converts what a method handle declares to throw; a native call has no checked exceptions. */
    static RuntimeException convertFailure(Throwable failure) {
        Throwables.throwIfUnchecked(failure);
        return new IllegalStateException(failure);
    }

    private static Library loadLibrary() {
        try {
            Path file = LibraryFile.openFile();
            // The overload for a Path would resolve the link, whose target is deleted.
            SymbolLookup symbols = SymbolLookup.libraryLookup(file.toString(), Arena.global());
            return new Library(symbols, new ImportTable(file, symbols, "duckdb_open_ext"));
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }
}
