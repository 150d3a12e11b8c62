package io.wharf.common;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;

/** Links functions of the system's C library. */
public final class CLibrary {
    private CLibrary() {}

    public static MethodHandle linkFunction(String name, FunctionDescriptor descriptor, Linker.Option... options) {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), descriptor, options);
    }

    /** Links the function {@code name}, which returns an {@code int}. */
    public static MethodHandle linkIntFunction(String name, MemoryLayout... parameters) {
        return linkFunction(name, FunctionDescriptor.of(ValueLayout.JAVA_INT, parameters));
    }
}
