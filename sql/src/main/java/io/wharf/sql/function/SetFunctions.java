package io.wharf.sql.function;

import java.util.List;

/**
 * The set-returning functions. Each output column is a scalar function that returns the array of the column's values;
 * it is named {@code function.column}, or just {@code function} if the column has the function's name.
 */
final class SetFunctions {
    private SetFunctions() {}

    /** Returns the names of the column functions of the set-returning function {@code name}. */
    static List<String> listColumnFunctions(String name) {
        return switch (name) {
            case "json_each", "json_each_text", "jsonb_each", "jsonb_each_text" ->
                List.of(name + ".key", name + ".value");
            case "json_array_elements",
                    "json_array_elements_text",
                    "jsonb_array_elements",
                    "jsonb_array_elements_text" -> List.of(name + ".value");
            default -> List.of(name);
        };
    }

    static void defineAll(Registry registry) {
        registry.define("unnest(anyarray) -> anyarray").withSql("{0}");
        registry.define("generate_series(T, T, T?) -> T[] for T in int4, int8").withSql("generate_series({*})");
        registry.define("generate_subscripts(anyarray, int4) -> int4[]")
                .withSql("generate_series(1, CASE WHEN {1} = 1 THEN len({0}) END)");
    }
}
