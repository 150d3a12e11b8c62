package io.wharf.server.console;

import com.google.common.base.Splitter;
import com.samskivert.mustache.Template;
import io.wharf.data.Interval;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The pages of the query history and the subscriptions, which show rows of their system views. */
record TablesPage(List<Table> tables) {
    static final Duration HISTORY_WINDOW = Duration.ofHours(1);
    private static final Template TEMPLATE = ConsoleFrame.compileTemplate("tables.html");

    record Table(String title, List<String> labels, List<List<Cell>> rows) {}

    record Cell(String label, String style, String text) {}

    static TablesPage createForHistory(Stream<Map<String, Object>> rows) {
        HistorySummary summary = new HistorySummary();
        rows.forEach(summary::addRow);
        String commonColumns = "last_end=Last run,group_name=Group,datname=Database,usename=User,";
        return new TablesPage(List.of(
                createTable(
                        "Most time in the last hour",
                        commonColumns + "calls=Calls,total_ms=Total,max_ms=Longest,rows=Rows,query=Statement",
                        summary.listCostliestStatements().stream()),
                createTable(
                        "Recent errors",
                        commonColumns + "calls=Calls,error_code=SQLSTATE,query=Statement",
                        summary.listRecentErrors().stream()),
                createTable(
                        "Recent DDL and grants",
                        commonColumns + "error_code=SQLSTATE,query=Statement",
                        summary.listRecentDefinitions().stream())));
    }

    static TablesPage createForSubscriptions(List<Map<String, Object>> rows) {
        return new TablesPage(List.of(createTable(
                "Subscriptions",
                "datname=Database,subname=Name,subenabled=Enabled,latest_end_time=Last commit,apply_lag=Lag,last_error=Error",
                rows.stream())));
    }

    String renderHtml() {
        return TEMPLATE.execute(this);
    }

    /** {@code columns} has the form {@code name=label,name=label}. */
    private static Table createTable(String title, String columns, Stream<Map<String, Object>> rows) {
        Map<String, String> labels = Splitter.on(',').withKeyValueSeparator('=').split(columns);
        return new Table(
                title,
                List.copyOf(labels.values()),
                rows.map(row -> labels.entrySet().stream()
                                .map(column -> createCell(column.getKey(), column.getValue(), row.get(column.getKey())))
                                .toList())
                        .toList());
    }

    private static Cell createCell(String name, String label, @Nullable Object value) {
        return switch (value) {
            case Double millis -> new Cell(label, "", GroupPanel.formatLatency(millis));
            case Interval lag -> new Cell(label, "", GroupPanel.formatLatency(lag.microseconds() / 1e3));
            case Long micros
            when name.contains("_end") ->
                new Cell(
                        label,
                        "",
                        Instant.ofEpochSecond(TimeUnit.MICROSECONDS.toSeconds(micros))
                                .toString());
            case null, default ->
                new Cell(
                        label,
                        name.equals("query") || name.equals("last_error") ? "sql" : "",
                        Objects.toString(value, ""));
        };
    }
}
