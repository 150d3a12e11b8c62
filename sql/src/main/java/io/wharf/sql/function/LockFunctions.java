package io.wharf.sql.function;

import io.wharf.data.LockMode;
import io.wharf.data.LockRequest;
import java.util.List;
import java.util.function.Consumer;

/** The advisory lock functions. Those that return {@code void} in PostgreSQL return an empty text. */
public final class LockFunctions {
    private LockFunctions() {}

    public static boolean isLockFunction(String name) {
        return name.startsWith("pg_advisory_") || name.startsWith("pg_try_advisory_");
    }

    static void defineAll(Registry registry) {
        for (String parameters : List.of("(int8)", "(int4, int4)")) {
            defineForMode(registry, parameters, LockMode.EXCLUSIVE);
            defineForMode(registry, "_shared" + parameters, LockMode.SHARE);
        }
        defineProcedure(
                registry, "pg_advisory_unlock_all()", call -> call.getSession().releaseLock(null));
    }

    private static void defineForMode(Registry registry, String suffix, LockMode mode) {
        for (boolean untilTransactionEnd : List.of(false, true)) {
            String signature = (untilTransactionEnd ? "advisory_xact_lock" : "advisory_lock") + suffix;
            defineProcedure(
                    registry,
                    "pg_" + signature,
                    call -> call.getSession().acquireLock(createRequest(call, mode), untilTransactionEnd, true));
            registry.define("pg_try_" + signature + " -> bool")
                    .withVolatility(Volatility.VOLATILE)
                    .withJava(call ->
                            call.getSession().acquireLock(createRequest(call, mode), untilTransactionEnd, false));
        }
        registry.define("pg_advisory_unlock" + suffix + " -> bool")
                .withVolatility(Volatility.VOLATILE)
                .withJava(call -> call.getSession().releaseLock(createRequest(call, mode)));
    }

    private static void defineProcedure(Registry registry, String signature, Consumer<Arguments> action) {
        registry.define(signature + " -> text")
                .withVolatility(Volatility.VOLATILE)
                .withJava(call -> {
                    action.accept(call);
                    return "";
                });
    }

    private static LockRequest createRequest(Arguments call, LockMode mode) {
        return call.size() == 1
                ? new LockRequest(LockRequest.Target.ADVISORY, call.getLong(0), mode)
                : new LockRequest(
                        LockRequest.Target.ADVISORY_PAIR,
                        (call.getLong(0) << Integer.SIZE) | Integer.toUnsignedLong(call.getInt(1)),
                        mode);
    }
}
