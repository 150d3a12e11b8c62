package io.wharf.sql.binder;

import io.wharf.sql.parser.ParsedStatement;
import io.wharf.sql.parser.Parser;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Prints the time to parse and to bind a 500-row, 12-column INSERT and a dashboard query. Run its {@code main}. */
final class BinderBenchmark {
    private static final int ROW_COUNT = 500;
    private static final int SAMPLE_COUNT = 1000;
    private static final int ROUND_COUNT = 5;
    private static final int COLUMN_COUNT = 12;

    private BinderBenchmark() {}

    public static void main(String[] arguments) {
        TestCatalog catalog = new TestCatalog("""
                CREATE TABLE shipments (id bigint PRIMARY KEY, customer int, origin int, destination int, status text,
                    carrier varchar(20), weight numeric(10,2), price numeric(12,2), distance float8, created timestamptz,
                    due date, fragile bool)""");
        BindEnvironment environment = new BindEnvironment(catalog, "wharf", List.of("public"), ZoneOffset.UTC);
        String literals = formatInsert(row ->
                "%d, %d, 17, 250, 'in_transit', 'carrier %d', %d.25, 1999.99, 812.5, '2026-03-01 10:%02d:00+00', '2026-03-09', true"
                        .formatted(5_000_000_000L + row, row * 31, row % 9, row, row % 60));
        String parameters = formatInsert(row -> IntStream.rangeClosed(1, COLUMN_COUNT)
                .mapToObj(column -> "$" + (row * COLUMN_COUNT + column))
                .collect(Collectors.joining(", ")));
        // The first rounds warm up the compiler.
        for (int round = 0; round < ROUND_COUNT; round++) {
            measureStatement("literals", literals, environment);
            measureStatement("parameters", parameters, environment);
            measureStatement(
                    "upsert of literals",
                    literals + " ON CONFLICT (id) DO UPDATE SET status = excluded.status",
                    environment);
            measureStatement(
                    "query",
                    "SELECT status, count(*), sum(price) FROM shipments WHERE customer = 7 AND created >= '2026-03-01' GROUP BY 1 ORDER BY 3 DESC LIMIT 10",
                    environment);
        }
    }

    private static String formatInsert(IntFunction<String> formatRow) {
        return IntStream.range(0, ROW_COUNT)
                .mapToObj(formatRow)
                .collect(Collectors.joining("), (", "INSERT INTO shipments VALUES (", ")"));
    }

    private static void measureStatement(String name, String sql, BindEnvironment environment) {
        long[] parseNanos = new long[SAMPLE_COUNT];
        long[] bindNanos = new long[SAMPLE_COUNT];
        for (int iteration = 0; iteration < SAMPLE_COUNT; iteration++) {
            long startNanos = System.nanoTime();
            ParsedStatement statement = Parser.parseStatements(sql).getFirst();
            long parsedNanos = System.nanoTime();
            Binder.bindStatement(statement, environment, List.of(), _ -> {
                throw new AssertionError("unexpected AS OF");
            });
            parseNanos[iteration] = parsedNanos - startNanos;
            bindNanos[iteration] = System.nanoTime() - parsedNanos;
        }
        Arrays.sort(parseNanos);
        Arrays.sort(bindNanos);
        System.out.printf(
                "%s (%d characters): parse %d us, bind %d us%n",
                name, sql.length(), parseNanos[SAMPLE_COUNT / 2] / 1000, bindNanos[SAMPLE_COUNT / 2] / 1000);
    }
}
