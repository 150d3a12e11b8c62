package io.wharf.sql.function;

import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.Generator;
import io.wharf.data.Identity;
import io.wharf.data.SequenceUse;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The functions on sequences. The session resolves a sequence and checks its privileges when a call is evaluated. */
public final class SequenceFunctions {
    public static final Set<String> NAMES = Set.of("nextval", "currval", "setval");

    private SequenceFunctions() {}

    /** Returns whether {@code functionName} is that of nextval, or of the default of a serial or identity column. */
    public static boolean takesNextValue(String functionName) {
        return functionName.equals("nextval") || functionName.startsWith(Identity.FUNCTION_NAME_PREFIX);
    }

    public static boolean readsCurrentValue(String functionName) {
        return functionName.equals("currval") || functionName.equals("lastval");
    }

    static void defineAll(Registry registry) {
        defineFunction(
                registry,
                "nextval(T) -> int8",
                call -> call.getSession().takeNextValue(resolveSequence(call, SequenceUse.ADVANCE)));
        defineFunction(
                registry,
                "currval(T) -> int8",
                call -> call.getSession().getCurrentValue(resolveSequence(call, SequenceUse.INSPECT)));
        defineFunction(registry, "setval(T, int8, bool?) -> int8", SequenceFunctions::setValue);
        defineFunction(registry, "wharf_scan_sequence(T) -> int8[]", call -> readState(call, SequenceUse.SCAN));
        defineFunction(registry, "wharf_inspect_sequence(T) -> int8[]", SequenceFunctions::findState);
        registry.define("lastval() -> int8")
                .withVolatility(Volatility.VOLATILE)
                .withJava(call -> call.getSession().getCurrentValue(null));
    }

    private static void defineFunction(Registry registry, String signature, Definition.JavaForm form) {
        registry.define(signature + " for T in text, oid")
                .withVolatility(Volatility.VOLATILE)
                .withJava(form);
    }

    private static Generator resolveSequence(Arguments call, SequenceUse use) {
        return call.getSession().resolveSequence(call.getValue(0).toString(), use);
    }

    private static long setValue(Arguments call) {
        Generator generator = resolveSequence(call, SequenceUse.SET);
        long value = call.getLong(1);
        if (value < generator.minValue() || value > generator.maxValue()) {
            throw new WharfException(
                    SqlState.NUMERIC_VALUE_OUT_OF_RANGE,
                    "setval: value %d is out of bounds for %s (%d..%d)"
                            .formatted(value, generator.description(), generator.minValue(), generator.maxValue()));
        }
        call.getSession()
                .setGeneratorState(generator, new Generator.State(value, !Objects.equals(call.findValue(2), false)));
        return value;
    }

    /** Returns {@code last_value}, and {@code is_called} as 0 or 1. */
    private static List<Long> readState(Arguments call, SequenceUse use) {
        Generator.State state = call.getSession().readGeneratorState(resolveSequence(call, use));
        return List.of(state.lastValue(), state.isCalled() ? 1L : 0L);
    }

    /** Returns null if the sequence does not exist, or the user may not read it. */
    private static @Nullable List<Long> findState(Arguments call) {
        try {
            return readState(call, SequenceUse.INSPECT);
        } catch (WharfException e) {
            if (!e.getSqlState().getCode().startsWith("42")) {
                throw e;
            }
            return null;
        }
    }
}
