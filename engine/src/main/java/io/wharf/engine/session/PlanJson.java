package io.wharf.engine.session;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Preconditions;
import java.math.BigDecimal;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Converts the indented lines of EXPLAIN to the structure of PostgreSQL's JSON format. */
final class PlanJson {
    private static final Pattern LINE = Pattern.compile(
            "( *)(Subquery: )?(.*?)(?: on ([^:]*?))?(?:: (.*?))?(?: \\(actual rows=(\\d+) time=([\\d.]+) ms\\)| \\(pipelined\\))?",
            Pattern.DOTALL);

    private PlanJson() {}

    static String formatLines(List<String> lines) {
        ArrayNode document = JsonNodeFactory.instance.arrayNode();
        ObjectNode statement = document.addObject();
        NavigableMap<Integer, ObjectNode> parentsByIndent = new TreeMap<>();
        for (String text : lines) {
            Matcher line = LINE.matcher(text);
            Preconditions.checkState(line.matches());
            switch (line.group(1) + line.group(3)) {
                case "Execution Time" ->
                    statement.put("Execution Time", new BigDecimal(line.group(5).replace(" ms", "")));
                case "Rows" -> statement.withObjectProperty("Plan").put("Actual Rows", Long.parseLong(line.group(5)));
                case "Block Cache" -> statement.put("Block Cache", line.group(5));
                default -> {
                    int indent = parentsByIndent.isEmpty() ? -1 : line.group(1).length();
                    parentsByIndent.tailMap(indent).clear();
                    ObjectNode node = indent < 0
                            ? statement.putObject("Plan")
                            : parentsByIndent
                                    .lastEntry()
                                    .getValue()
                                    .withArrayProperty("Plans")
                                    .addObject();
                    parentsByIndent.put(indent, node);
                    describeNode(line, node);
                }
            }
        }
        return document.toPrettyString();
    }

    private static void describeNode(Matcher line, ObjectNode node) {
        node.put("Node Type", line.group(3));
        Optional.ofNullable(line.group(2)).ifPresent(_ -> node.put("Parent Relationship", "SubPlan"));
        Optional.ofNullable(line.group(4)).ifPresent(name -> node.put("Relation Name", name));
        Optional.ofNullable(line.group(5)).ifPresent(detail -> node.put("Detail", detail));
        Optional.ofNullable(line.group(6))
                .ifPresent(rowCount -> node.put("Actual Rows", Long.parseLong(rowCount))
                        .put("Actual Total Time", new BigDecimal(line.group(7))));
    }
}
