package io.wharf.cluster.differential;

import com.google.common.base.Splitter;
import com.google.common.io.Resources;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Reads the scripts of the resource directory {@code differential}. A script has one statement on each line.
 *
 * <ul>
 *   <li>{@code -- include: name} inserts another script.
 *   <li>{@code :bulk_rows} stands for {@link Variant#getBulkRowCount}.
 *   <li>{@code COPY ... FROM STDIN} is followed by its data and a line {@code \.}.
 *   <li>A statement followed by {@code -- refused} must fail with 0A000 on Wharf, and is not sent to PostgreSQL.
 *   <li>A statement followed by {@code -- describe} is prepared, and its parameter types are compared.
 *   <li>A statement followed by {@code -- parameters: a | b} runs with these values; see {@link Probes}.
 * </ul>
 */
final class Script {
    static final String BULK_ROWS = ":bulk_rows";

    private static final String INCLUDE = "-- include: ";
    private static final Pattern DIRECTIVE = Pattern.compile("(.*;) -- (refused|describe|parameters: (.*))");

    private Script() {}

    /** Returns the lines of a script, with those of the scripts that it includes. */
    static List<String> readLines(String name) throws IOException {
        List<String> lines = new ArrayList<>();
        for (String line :
                Resources.readLines(Resources.getResource("differential/" + name + ".sql"), StandardCharsets.UTF_8)) {
            lines.addAll(line.startsWith(INCLUDE) ? readLines(line.substring(INCLUDE.length())) : List.of(line));
        }
        return lines;
    }

    static List<Step> parseSteps(List<String> lines, Variant variant) {
        List<Step> steps = new ArrayList<>();
        Iterator<String> remaining = lines.iterator();
        while (remaining.hasNext()) {
            String line = remaining.next().replace(BULK_ROWS, Integer.toString(variant.getBulkRowCount()));
            if (!line.isBlank() && !line.startsWith("--")) {
                steps.add(parseStep(line, remaining));
            }
        }
        return steps;
    }

    private static Step parseStep(String line, Iterator<String> remaining) {
        Matcher directive = DIRECTIVE.matcher(line);
        if (directive.matches()) {
            String sql = directive.group(1);
            return switch (directive.group(2)) {
                case "refused" -> new Step(line, true, connection -> Probes.runStatement(connection, sql));
                case "describe" -> new Step(line, connection -> Probes.describeStatement(connection, sql));
                default ->
                    new Step(
                            line,
                            connection -> Probes.runWithParameters(
                                    connection, sql, Splitter.on(" | ").splitToList(directive.group(3))));
            };
        }
        if (line.startsWith("COPY") && line.contains("FROM STDIN")) {
            StringBuilder data = new StringBuilder();
            for (String row = remaining.next(); !row.equals("\\."); row = remaining.next()) {
                data.append(row).append('\n');
            }
            return new Step(line + "\n" + data, connection -> Probes.copyIn(connection, line, data.toString()));
        }
        if (line.startsWith("COPY") && line.contains("TO STDOUT")) {
            return new Step(line, connection -> Probes.copyOut(connection, line));
        }
        return new Step(line, connection -> Probes.runStatement(connection, line));
    }
}
