package io.wharf.sql.function;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.SqlType;
import io.wharf.data.format.TextFormat;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The functions to which the binder lowers JSON records and table samples. */
final class RowFunctions {
    private RowFunctions() {}

    static void defineAll(Registry registry) {
        registry.define("wharf_json_fields(T, text[], text[]) -> text[] for T in json, jsonb")
                .withFailureRule(FailureRule.PARTIAL)
                .withJava(RowFunctions::extractFields);
        registry.define("wharf_sample_fraction(float4) -> float8")
                .withNullArguments()
                .withJava(call -> {
                    if (call.findValue(0) instanceof Double percentage && percentage >= 0 && percentage <= 100) {
                        return percentage / 100;
                    }
                    throw new WharfException(
                            SqlState.INVALID_TABLESAMPLE_ARGUMENT, "sample percentage must be between 0 and 100");
                });
        registry.define("wharf_sample_hash(any...) -> float8")
                .withNullArguments()
                .withJava(RowFunctions::hashArguments);
    }

    /** Returns the members that the second argument names, as input texts for the types that the third names. */
    private static List<@Nullable String> extractFields(Arguments call) {
        Map<String, String> members = new HashMap<>();
        JsonValues.listChildren(call.getText(0), "object").forEach(child -> members.put(child.key(), child.json()));
        List<@Nullable String> fields = new ArrayList<>();
        for (Object name : call.getList(1)) {
            fields.add(formatField(members.get(name), (String) call.getList(2).get(fields.size())));
        }
        return fields;
    }

    private static @Nullable String formatField(@Nullable String json, String typeName) {
        if (json == null || JsonValues.hasType(json, "null")) {
            return null;
        } else if (!typeName.endsWith("[]") || JsonValues.hasType(json, "string")) {
            return typeName.equals("json") || typeName.equals("jsonb") ? json : JsonValues.convertToText(json);
        } else if (!JsonValues.hasType(json, "array")) {
            throw new WharfException(
                    SqlState.INVALID_TEXT_REPRESENTATION, "expected a JSON array for type " + typeName);
        }
        List<@Nullable String> elements = new ArrayList<>();
        for (JsonValues.Child child : JsonValues.listChildren(json)) {
            if (JsonValues.hasType(child.json(), "array")) {
                throw WharfException.createUnsupported("a multidimensional array");
            }
            elements.add(formatField(child.json(), typeName.replace("[]", "")));
        }
        return TextFormat.formatValue(elements, SqlType.createArray(SqlType.TEXT), ZoneOffset.UTC);
    }

    /** Returns a number in [0, 1) that depends only on the arguments, the first of which is the seed. */
    private static double hashArguments(Arguments call) {
        if (call.findValue(0) == null) {
            throw new WharfException(
                    SqlState.INVALID_TABLESAMPLE_REPEAT, "TABLESAMPLE REPEATABLE parameter cannot be null");
        }
        Hasher hasher = Hashing.murmur3_128().newHasher();
        for (int index = 0; index < call.size(); index++) {
            hasher.putUnencodedChars(
                            JsonValues.convertToJson(call.findValue(index), call.getType(index), ZoneOffset.UTC))
                    .putChar(',');
        }
        return (hasher.hash().asLong() >>> 11) * 0x1.0p-53;
    }
}
