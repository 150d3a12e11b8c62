package io.wharf.sql.function;

import static java.lang.foreign.ValueLayout.JAVA_DOUBLE;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.function.DoubleBinaryOperator;
import java.util.function.DoubleUnaryOperator;

/** Calls the system's libm, as DuckDB and PostgreSQL do. The methods of {@link Math} can differ from it in the last bits. */
final class CMathLibrary {
    private static final Linker LINKER = Linker.nativeLinker();
    private static final MethodHandle UNARY_CALL =
            LINKER.downcallHandle(FunctionDescriptor.of(JAVA_DOUBLE, JAVA_DOUBLE), Linker.Option.critical(false));
    private static final MethodHandle BINARY_CALL = LINKER.downcallHandle(
            FunctionDescriptor.of(JAVA_DOUBLE, JAVA_DOUBLE, JAVA_DOUBLE), Linker.Option.critical(false));

    private CMathLibrary() {}

    static DoubleUnaryOperator linkUnaryFunction(String name) {
        MemorySegment address = LINKER.defaultLookup().findOrThrow(name);
        return value -> {
            try {
                return (double) UNARY_CALL.invokeExact(address, value);
            } catch (Throwable failure) {
                throw new IllegalStateException("the call of the libm function " + name + " failed", failure);
            }
        };
    }

    static DoubleBinaryOperator linkBinaryFunction(String name) {
        MemorySegment address = LINKER.defaultLookup().findOrThrow(name);
        return (first, second) -> {
            try {
                return (double) BINARY_CALL.invokeExact(address, first, second);
            } catch (Throwable failure) {
                throw new IllegalStateException("the call of the libm function " + name + " failed", failure);
            }
        };
    }
}
