package io.wharf.sql.function;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Iterables;
import io.wharf.common.AllocationBudget;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.ValueSizes;
import io.wharf.data.format.JsonText;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/** The functions and operators that take a SQL/JSON path, which has the type text. */
final class JsonPathFunctions {
    private static final String PARAMETERS = "(jsonb, text, jsonb?, bool?) -> ";

    private JsonPathFunctions() {}

    static void defineAll(Registry registry, Registry setColumns) {
        setColumns.define("jsonb_path_query" + PARAMETERS + "jsonb[]").withJava(JsonPathFunctions::listItems);
        registry.define("jsonb_path_query_array" + PARAMETERS + "jsonb")
                .withJava(call -> "[" + String.join(", ", listItems(call)) + "]");
        registry.define("jsonb_path_query_first" + PARAMETERS + "jsonb")
                .withJava(call -> Iterables.getFirst(listItems(call), null));
        registry.define("jsonb_path_exists" + PARAMETERS + "bool").withJava(call -> hasItem(call, isSilent(call)));
        registry.define("@?(jsonb, text) -> bool").withJava(call -> hasItem(call, true));
        registry.define("jsonb_path_match" + PARAMETERS + "bool").withJava(call -> testPath(call, isSilent(call)));
        registry.define("@@(jsonb, text) -> bool").withJava(call -> testPath(call, true));
    }

    private static boolean isSilent(Arguments call) {
        return call.size() > 3 && call.getBoolean(3);
    }

    private static List<String> listItems(Arguments call) {
        List<String> items = new ArrayList<>();
        collectItems(call, isSilent(call), items);
        return items;
    }

    private static @Nullable Boolean hasItem(Arguments call, boolean silent) {
        return evaluatePath(call, silent, JsonPathEvaluator::hasItem);
    }

    private static @Nullable Boolean testPath(Arguments call, boolean silent) {
        List<String> items = new ArrayList<>();
        collectItems(call, silent, items);
        String result = items.size() == 1 ? items.getFirst() : "";
        if (result.equals("true") || result.equals("false")) {
            return result.equals("true");
        } else if (!silent && !result.equals("null")) {
            throw new WharfException(SqlState.SINGLETON_SQL_JSON_ITEM_REQUIRED, "single boolean result is expected");
        }
        return null;
    }

    /** If {@code silent} suppresses an error, {@code items} has those before it. */
    private static void collectItems(Arguments call, boolean silent, List<String> items) {
        AtomicLong sizeBytes = new AtomicLong();
        var _ = evaluatePath(call, silent, (evaluator, root) -> {
            evaluator.evaluateNode(root, item -> {
                items.add(JsonText.formatJsonb(item));
                AllocationBudget.checkValueSize(sizeBytes.addAndGet(ValueSizes.estimateSizeBytes(items.getLast())));
            });
            return true;
        });
    }

    /** Returns null if {@code silent} has suppressed an error. */
    private static @Nullable Boolean evaluatePath(
            Arguments call, boolean silent, BiPredicate<JsonPathEvaluator, JsonPath.Node> evaluation) {
        JsonPath path = JsonPathParser.parsePath(call.getText(1));
        JsonNode variables = JsonText.parseJson(call.getText(2, "{}"));
        if (!variables.isObject()) {
            throw Results.createInvalidParameter("\"vars\" argument is not an object");
        }
        JsonNode document = JsonText.parseJson(call.getText(0));
        try {
            return evaluation.test(new JsonPathEvaluator(path.strict(), variables, document), path.root());
        } catch (WharfException error) {
            if (!silent || !error.getSqlState().isDataException()) {
                throw error;
            }
            return null;
        }
    }
}
