package io.wharf.executor.explain;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Streams;
import io.wharf.data.ColumnDefinition;
import io.wharf.data.TableDefinition;
import io.wharf.data.format.JsonText;
import io.wharf.executor.QueryProfile;
import io.wharf.sql.plan.Plan;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.StringJoiner;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Prints DuckDB's JSON profile of a query as an indented tree, with the user's names instead of the generated ones. */
public final class DuckDbPlanText {
    /** A string literal, or a reference to a symbol, a Parquet column or an output of the operator's input. */
    private static final Pattern REFERENCE = Pattern.compile("'[^']*'|(\\b[sc]|#)(\\d{1,10})\\b");

    private static final Set<String> WRAPPER_TYPES = Set.of("RESULT_COLLECTOR", "EXECUTE", "EXPLAIN_ANALYZE");
    private static final Set<String> OUTPUT_PROPERTIES = Set.of("Projections", "Groups", "Aggregates");
    private static final List<String> PRINTED_PROPERTIES = List.of(
            "Join Type",
            "Conditions",
            "Expression",
            "Projections",
            "Filters",
            "Groups",
            "Aggregates",
            "Top",
            "Order By");

    /** @param table the table whose files the operator reads, directly or through operators with one input */
    private record Outputs(List<String> names, @Nullable TableDefinition table) {}

    private final SymbolNames names;
    private final Map<String, TableDefinition> tablesByPath;
    private final List<String> lines = new ArrayList<>();

    private DuckDbPlanText(Plan plan, Map<String, TableDefinition> tablesByPath) {
        this.names = new SymbolNames(plan);
        this.tablesByPath = tablesByPath;
    }

    /** Returns {@code titleLines} followed by the operators in {@code json}, which is the profile of {@code plan}. */
    public static QueryProfile describeProfile(
            List<String> titleLines, String json, Plan plan, Map<String, TableDefinition> tablesByPath) {
        JsonNode root = JsonText.parseJson(json).path("operator").path(0);
        while (WRAPPER_TYPES.contains(root.path("type").asText())) {
            root = root.path("children").path(0);
        }
        DuckDbPlanText text = new DuckDbPlanText(plan, tablesByPath);
        text.lines.addAll(titleLines);
        var _ = text.addOperator(root, PlanText.INDENT);
        return new QueryProfile(text.lines, countRows(root));
    }

    private Outputs addOperator(JsonNode operator, String indent) {
        int lineIndex = lines.size();
        JsonNode properties = operator.path("extra_info");
        Outputs input =
                new Outputs(List.of(), findTable(properties.path("Filename(s)").asText()));
        for (JsonNode child : operator.path("children")) {
            Outputs childOutputs = addOperator(child, indent + PlanText.INDENT);
            input = operator.path("children").size() == 1 ? childOutputs : input;
        }
        List<String> outputNames = new ArrayList<>();
        StringJoiner details = new StringJoiner("; ", " [", "]").setEmptyValue("");
        for (String property : PRINTED_PROPERTIES) {
            List<String> items = listItems(properties.path(property), input);
            if (!items.isEmpty()) {
                details.add(property + ": " + String.join(", ", items));
            }
            if (OUTPUT_PROPERTIES.contains(property)) {
                outputNames.addAll(items);
            }
        }
        String type = operator.path("type").asText("UNKNOWN");
        lines.add(
                lineIndex,
                indent
                        + type.charAt(0)
                        + type.substring(1).toLowerCase(Locale.ROOT).replace('_', ' ')
                        + (input.table != null && operator.path("children").isEmpty()
                                ? " on " + input.table.name()
                                : "")
                        + details
                        + PlanText.formatMeasurement(countRows(operator), (long)
                                (operator.path("timing").asDouble() * 1e9)));
        return new Outputs(outputNames, input.table);
    }

    /** DuckDB counts no rows for an operator whose inputs feed its consumer directly. */
    private static long countRows(JsonNode operator) {
        JsonNode children = operator.path("children");
        return switch (operator.path("type").asText()) {
            case "UNION" ->
                Streams.stream(children).mapToLong(DuckDbPlanText::countRows).sum();
            case "CTE", "LEFT_DELIM_JOIN", "RIGHT_DELIM_JOIN" -> countRows(children.path(1));
            default -> operator.path("intermediate_rows").asLong();
        };
    }

    private @Nullable TableDefinition findTable(String fileNames) {
        return tablesByPath.get(fileNames.split(", ", 2)[0]);
    }

    private List<String> listItems(JsonNode property, Outputs input) {
        List<String> items = new ArrayList<>();
        for (JsonNode item : property.isArray() ? property : List.of(property)) {
            if (!item.asText().isEmpty()) {
                items.add(REFERENCE
                        .matcher(item.asText())
                        .replaceAll(match -> Matcher.quoteReplacement(resolveReference(match, input))));
            }
        }
        return items;
    }

    private String resolveReference(MatchResult reference, Outputs input) {
        if (reference.group(1) == null) {
            return reference.group();
        }
        long number = Long.parseLong(reference.group(2));
        return switch (reference.group(1)) {
            case "s" -> names.getName((int) number);
            case "#" -> number < input.names.size() ? input.names.get((int) number) : reference.group();
            default ->
                input.table == null
                        ? reference.group()
                        : input.table.columns().stream()
                                .filter(column -> column.id() == number)
                                .map(ColumnDefinition::name)
                                .findAny()
                                .orElse(reference.group());
        };
    }
}
