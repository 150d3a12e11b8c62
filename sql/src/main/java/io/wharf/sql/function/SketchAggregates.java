package io.wharf.sql.function;

import com.google.common.collect.ImmutableMap;
import io.wharf.data.Sketch;
import io.wharf.data.SqlType;
import io.wharf.data.vector.ColumnVector;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The approximate aggregates. The binder expands each into an aggregate that returns a serialized {@link Sketch} of its first argument,
 * and a scalar function of that sketch and the other arguments.
 */
public final class SketchAggregates {
    /** One overload of an aggregate that returns a sketch. Generated SQL calls it as {@code duckDbName}. */
    public record Variant(String name, SqlType argumentType, String duckDbName, Supplier<Sketch> factory) {}

    /** A sketch whose values are serialized sketches. */
    private record SketchUnion(Sketch union) implements Sketch {
        @Override
        public void addValue(ColumnVector values, int index) {
            mergeSketch((byte[]) Objects.requireNonNull(values.getValue(index)));
        }

        @Override
        public void mergeSketch(byte[] serializedSketch) {
            union.mergeSketch(serializedSketch);
        }

        @Override
        public byte[] toByteArray() {
            return union.toByteArray();
        }

        @Override
        public int estimateHeapBytes() {
            return union.estimateHeapBytes();
        }
    }

    /** Starts the names of the functions on sketches. They do not validate a sketch, so SQL text must not call them. */
    public static final String INTERNAL_PREFIX = "wharf_sketch_";

    private static final String COUNT_NAME = "approx_count_distinct";
    private static final String PERCENTILE_NAME = "approx_percentile";
    private static final String UNION_SUFFIX = "_union";

    private static final ImmutableMap<SqlType, String> TYPE_NAMES = ImmutableMap.<SqlType, String>builder()
            .put(SqlType.BOOLEAN, "bool")
            .put(SqlType.SMALLINT, "int2")
            .put(SqlType.INTEGER, "int4")
            .put(SqlType.BIGINT, "int8")
            .put(SqlType.DOUBLE, "float8")
            .put(SqlType.NUMERIC, "numeric")
            .put(SqlType.TEXT, "text")
            .put(SqlType.BYTEA, "bytea")
            .put(SqlType.UUID, "uuid")
            .put(SqlType.DATE, "date")
            .put(SqlType.TIME, "time")
            .put(SqlType.TIMESTAMP, "timestamp")
            .put(SqlType.TIMESTAMPTZ, "timestamptz")
            .buildOrThrow();

    private static final List<Variant> VARIANTS = Stream.concat(
                    createVariants(COUNT_NAME, TYPE_NAMES.keySet(), DistinctSketch::new),
                    createVariants(PERCENTILE_NAME, Set.of(SqlType.DOUBLE), QuantileSketch::new))
            .toList();

    private SketchAggregates() {}

    public static boolean isApproximate(String name) {
        return name.equals(COUNT_NAME) || name.equals(PERCENTILE_NAME);
    }

    public static int getArgumentCount(String approximateName) {
        return approximateName.equals(PERCENTILE_NAME) ? 2 : 1;
    }

    /** Returns the name of the aggregate, and of the scalar function, into which {@code approximateName} expands. */
    public static String getInternalName(String approximateName) {
        return INTERNAL_PREFIX + approximateName;
    }

    /** Returns the name of the aggregate that combines the results of {@code function}, which returns sketches. */
    public static String getUnionName(AggregateFunction function) {
        return function.name().endsWith(UNION_SUFFIX) ? function.name() : function.name() + UNION_SUFFIX;
    }

    public static List<Variant> listVariants() {
        return VARIANTS;
    }

    /** Returns null unless {@code function} returns a sketch. */
    public static @Nullable Supplier<Sketch> findFactory(AggregateFunction function) {
        return VARIANTS.stream()
                .filter(variant -> variant.name().equals(function.name()))
                .findFirst()
                .map(Variant::factory)
                .orElse(null);
    }

    static void defineAll(Registry scalars, Registry aggregates) {
        for (Variant variant : VARIANTS) {
            AggregateFunctions.defineNative(
                    aggregates.define(variant.name() + "(" + TYPE_NAMES.get(variant.argumentType()) + ") -> bytea"),
                    variant.duckDbName() + "({0})",
                    SqlType.BYTEA);
        }
        scalars.define(getInternalName(COUNT_NAME) + "(bytea) -> int8")
                .withNullArguments()
                .withJava(
                        call -> call.findValue(0) instanceof byte[] sketch ? DistinctSketch.estimateCount(sketch) : 0L);
        scalars.define(getInternalName(PERCENTILE_NAME) + "(bytea, float8) -> float8")
                .withJava(call -> {
                    AggregateFunctions.checkFraction(call.getDouble(1));
                    return QuantileSketch.estimateQuantile(call.getBytes(0), call.getDouble(1));
                });
    }

    private static Stream<Variant> createVariants(
            String approximateName, Set<SqlType> types, Supplier<Sketch> factory) {
        String name = getInternalName(approximateName);
        String unionName = name + UNION_SUFFIX;
        return Stream.concat(
                types.stream().map(type -> new Variant(name, type, name + "_" + TYPE_NAMES.get(type), factory)),
                Stream.of(new Variant(unionName, SqlType.BYTEA, unionName, () -> new SketchUnion(factory.get()))));
    }
}
