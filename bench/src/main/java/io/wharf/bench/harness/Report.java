package io.wharf.bench.harness;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.UnaryOperator;

/** The results of a run: named values and tables, which print as text or as JSON. */
public final class Report {
    private static final ObjectMapper MAPPER =
            new ObjectMapper().setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE);
    private static final String PROBLEMS = "problems";
    private static final String WINDOWS = "windows";
    private static final int WINDOWS_PER_LINE = 12;

    private final ObjectNode root = MAPPER.createObjectNode();

    public void addValue(String name, Object value) {
        root.set(name, MAPPER.valueToTree(value));
    }

    /** Adds a row to {@code table}. The components of the record {@code figures} are its columns. */
    public void addRow(String table, String label, Object figures) {
        root.withObjectProperty(table).set(label, MAPPER.valueToTree(figures));
    }

    /** Adds a figure that has one value for each window of time. */
    public void addSeries(String name, List<? extends Number> values) {
        addRow(WINDOWS, name, values);
    }

    void addProblem(String description) {
        root.withArrayProperty(PROBLEMS).add(description);
    }

    public String formatJson() {
        return root.toPrettyString();
    }

    /** Returns the tables, then the values and problems. */
    public String formatText() {
        StringBuilder tables = new StringBuilder();
        StringBuilder values = new StringBuilder("\n");
        root.forEachEntry((name, node) -> {
            if (name.equals(WINDOWS)) {
                appendSeries(tables, node);
            } else if (node.isObject()) {
                appendTable(tables, name, node);
            } else if (node.isArray()) {
                node.forEach(problem -> values.append(problem.asText()).append('\n'));
            } else {
                values.append("%-36s %s%n".formatted(name.replace('_', ' '), formatCell(node)));
            }
        });
        return tables.append(values).toString();
    }

    private static void appendTable(StringBuilder text, String name, JsonNode table) {
        List<String> columns =
                table.elements().next().propertyStream().map(Map.Entry::getKey).toList();
        text.append('\n');
        appendLine(text, name.replace('_', ' '), columns, Report::formatHeader);
        table.forEachEntry(
                (label, row) -> appendLine(text, "  " + label, columns, column -> formatCell(row.path(column))));
    }

    private static void appendSeries(StringBuilder text, JsonNode series) {
        for (int start = 0; start < series.elements().next().size(); start += WINDOWS_PER_LINE) {
            text.append('\n');
            for (Map.Entry<String, JsonNode> entry : series.properties()) {
                text.append("window %-22s".formatted(formatHeader(entry.getKey())));
                entry.getValue()
                        .valueStream()
                        .skip(start)
                        .limit(WINDOWS_PER_LINE)
                        .forEach(value -> text.append(String.format(Locale.ROOT, " %6.0f", value.asDouble())));
                text.append('\n');
            }
        }
    }

    private static void appendLine(
            StringBuilder text, String label, List<String> columns, UnaryOperator<String> formatColumn) {
        text.append("%-34s".formatted(label));
        for (String column : columns) {
            String cell = formatColumn.apply(column);
            text.repeat(' ', Math.max(1, Math.max(10, formatHeader(column).length() + 2) - cell.length()))
                    .append(cell);
        }
        text.append('\n');
    }

    private static String formatHeader(String column) {
        return column.replace("_millis", " ms").replace("_per_second", "/s").replace('_', ' ');
    }

    private static String formatCell(JsonNode value) {
        if (value.isNumber()) {
            return String.format(
                    Locale.ROOT,
                    value.isIntegralNumber() || value.asDouble() >= 1000 ? "%,.0f" : "%.2f",
                    value.asDouble());
        }
        return value.asText();
    }
}
