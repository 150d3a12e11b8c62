package io.wharf.cluster.differential;

import com.google.common.collect.ImmutableMap;
import java.io.IOException;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;

/** Steps that observe the type and modifiers of each query of {@code expression_types.sql}: in its result, a new table and a new view. */
final class ExpressionTypes {
    private static final ImmutableMap<String, String> TYPES_BY_COLUMN =
            ImmutableMap.of("n", "numeric(10,2)", "v", "varchar(5)", "ts", "timestamp(1)");

    private ExpressionTypes() {}

    static List<Step> createSteps() throws IOException {
        List<Step> steps = Script.parseSteps(
                List.of(
                        "CREATE TABLE typed (i int, n numeric(10,2), v varchar(5), c char(4), ts timestamp(1), tz timestamptz(2), t time(3), iv interval)",
                        "INSERT INTO typed VALUES (1, 1.5, 'a ', 'b', '2020-01-01', '2020-01-02', '10:00', '1 day')"),
                Variant.TAIL_LOCAL);
        for (String line : Script.readLines("expression_types")) {
            if (!line.startsWith("--")) {
                String template =
                        line.matches("(SELECT|WITH|INSERT|UPDATE|DELETE) .*") ? line : "SELECT " + line + " FROM typed";
                TYPES_BY_COLUMN.entrySet().stream()
                        .map(column ->
                                template.replace(":value", column.getKey()).replace(":type", column.getValue()))
                        .distinct()
                        .forEach(query -> steps.add(
                                new Step("Types of " + query, connection -> observeTypes(connection, query))));
            }
        }
        return steps;
    }

    private static List<String> observeTypes(Connection connection, String query) throws SQLException {
        List<String> lines = new ArrayList<>();
        connection.setAutoCommit(false);
        try (Statement statement = connection.createStatement();
                ResultSet rows = statement.executeQuery(query)) {
            ResultSetMetaData columns = rows.getMetaData();
            lines.add("precision %d, scale %d".formatted(columns.getPrecision(1), columns.getScale(1)));
            lines.addAll(Probes.readRows(rows, false));
            for (String kind : query.contains("RETURNING") ? List.<String>of() : List.of("TABLE", "VIEW")) {
                statement.execute("CREATE %1$s new_%1$s AS %2$s".formatted(kind, query));
                lines.add(kind
                        + Probes.runStatement(
                                connection,
                                "SELECT format_type(atttypid, atttypmod) FROM pg_attribute WHERE attrelid = 'new_%s'::regclass AND attnum = 1"
                                        .formatted(kind)));
            }
        } finally {
            connection.rollback();
        }
        return lines;
    }
}
