package io.wharf.sql.function;

import com.google.common.collect.ImmutableMap;
import io.wharf.data.FloatAggregate;
import io.wharf.data.SqlType;
import io.wharf.data.TypeKind;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** The floating-point aggregates that run in Java on both executors, because DuckDB's round differently from PostgreSQL's. */
public final class FloatAggregates {
    private static final String DUCKDB_PREFIX = "wharf_";
    private static final String SUM_NAME = "sum";
    private static final ImmutableMap<String, FloatAggregate> AGGREGATES =
            ImmutableMap.<String, FloatAggregate>builder()
                    .putAll(FloatMoments.createAggregates())
                    .put(SUM_NAME, new FloatSum())
                    .buildOrThrow();

    private FloatAggregates() {}

    /** Passes each aggregate to {@code registrar}, with the name by which generated SQL calls it. */
    public static void registerAll(BiConsumer<String, FloatAggregate> registrar) {
        AGGREGATES.forEach((name, aggregate) -> registrar.accept(DUCKDB_PREFIX + name, aggregate));
    }

    /** Returns null if {@code function} is not one of these aggregates. */
    public static @Nullable FloatAggregate findAggregate(AggregateFunction function) {
        TypeKind expectedKind = function.name().equals(SUM_NAME) ? TypeKind.REAL : TypeKind.DOUBLE;
        return function.resultType().kind() == expectedKind ? AGGREGATES.get(function.name()) : null;
    }

    static void defineAll(Registry registry) {
        AGGREGATES.forEach((name, aggregate) -> {
            boolean takesPairs = aggregate.getArgumentCount() == 2;
            String unarySignature =
                    name.equals(SUM_NAME) ? "(float4) -> float4" : "(T) -> float8 for T in float4, float8";
            AggregateFunctions.defineNative(
                    registry.define(name + (takesPairs ? "(float8, float8) -> float8" : unarySignature)),
                    DUCKDB_PREFIX + name + (takesPairs ? "({0}, {1})" : "({0})"),
                    SqlType.DOUBLE);
        });
    }
}
