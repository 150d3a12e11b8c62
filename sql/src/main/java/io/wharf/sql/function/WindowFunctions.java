package io.wharf.sql.function;

import io.wharf.data.SqlType;
import java.util.List;
import java.util.stream.Stream;

/** The functions that require an OVER clause. */
final class WindowFunctions {
    private WindowFunctions() {}

    static void defineAll(Registry registry) {
        for (String name : List.of("row_number", "rank", "dense_rank")) {
            AggregateFunctions.defineNative(registry.define(name + "() -> int8"), name + "()", SqlType.BIGINT);
        }
        for (String name : List.of("percent_rank", "cume_dist")) {
            AggregateFunctions.defineNative(registry.define(name + "() -> float8"), name + "()", SqlType.DOUBLE);
        }
        // PostgreSQL reads the argument once for each partition, and DuckDB for each row.
        registry.define("ntile(int4) -> int4")
                .withParts(_ -> Stream.of(
                                "ntile(CASE WHEN {0} < 1 THEN error('22014:argument of ntile must be greater than zero') ELSE {0} END)",
                                "lag({0}, 0)", "lag({0}, 1, {0})")
                        .map(template -> new AggregateForm.Part(template, SqlType.INTEGER))
                        .toList())
                .withSql(
                        "CASE WHEN {1} IS DISTINCT FROM {2} THEN error('0A000:an argument of ntile that varies within a partition is not supported') ELSE {0} END");
        for (String name : List.of("lag", "lead")) {
            AggregateFunctions.defineSameType(
                    registry.define(name + "(anyelement, int4?, anyelement?) -> anyelement"), name + "({*})");
        }
        for (String name : List.of("first_value", "last_value")) {
            AggregateFunctions.defineSameType(registry.define(name + "(anyelement) -> anyelement"), name + "({0})");
        }
        AggregateFunctions.defineSameType(
                registry.define("nth_value(anyelement, int4) -> anyelement"),
                "nth_value({0}, CASE WHEN {1} < 1 THEN error('22016:argument of nth_value must be greater than zero') ELSE {1} END)");
    }
}
