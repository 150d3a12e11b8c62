package io.wharf.sql.function;

import com.google.common.base.CharMatcher;
import io.wharf.common.AllocationBudget;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.CastContext;
import io.wharf.data.Casts;
import io.wharf.data.SqlType;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.function.IntUnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The functions of text. Positions count code points, and letter case follows Unicode's one-to-one mappings. */
final class StringFunctions {
    private StringFunctions() {}

    static void defineAll(Registry registry) {
        defineMeasures(registry);
        defineSubstrings(registry);
        defineEdits(registry);
        registry.define("||(text, text) -> text")
                .withFailureRule(FailureRule.LEAKPROOF)
                .withSql("{0} || {1}")
                .withJava(call -> call.getText(0) + call.getText(1));
        registry.define("||(anynonarray, text) -> text", "||(text, anynonarray) -> text")
                .withFailureRule(FailureRule.LEAKPROOF)
                .withTimeZone()
                .withSqlRule(site -> hasNativeText(site) ? "CAST({0} AS VARCHAR) || CAST({1} AS VARCHAR)" : null)
                .withJava(call -> castToText(call, 0) + castToText(call, 1));
        registry.define("concat(any...) -> text")
                .withFailureRule(FailureRule.LEAKPROOF)
                .withTimeZone()
                .withNullArguments()
                .withSqlRule(site -> hasNativeText(site) ? "concat({*})" : null)
                .withJava(call -> joinArguments(call, "", 0));
        registry.define("concat_ws(text, any...) -> text")
                .withTimeZone()
                .withNullArguments()
                .withJava(call -> call.findValue(0) == null ? null : joinArguments(call, call.getText(0), 1));
        registry.define("lower(text) -> text")
                .withFailureRule(FailureRule.LEAKPROOF)
                .withSql("lower({0})")
                .withJava(call -> convertToLowerCase(call.getText(0)));
        registry.define("upper(text) -> text")
                .withFailureRule(FailureRule.LEAKPROOF)
                .withSql("upper({0})", "contains({0}, chr(223))")
                .withJava(call -> mapCodePoints(call.getText(0), Character::toUpperCase));
        registry.define("initcap(text) -> text").withJava(call -> capitalizeWords(call.getText(0)));
        registry.define("ascii(text) -> int4")
                .withJava(
                        call -> call.getText(0).isEmpty() ? 0 : call.getText(0).codePointAt(0));
        registry.define("chr(int4) -> text").withJava(call -> convertCodePoint(call.getInt(0)));
        registry.define("to_hex(int4) -> text").withJava(call -> Integer.toHexString(call.getInt(0)));
        registry.define("to_hex(int8) -> text").withJava(call -> Long.toHexString(call.getLong(0)));
    }

    static String convertToLowerCase(String text) {
        return mapCodePoints(text, Character::toLowerCase);
    }

    static int countCodePoints(String text) {
        return text.codePointCount(0, text.length());
    }

    /** Returns the code points from the 0-based {@code start} up to {@code end}; both are clamped to the text. */
    static String sliceText(String text, long start, long end) {
        int length = countCodePoints(text);
        int first = Math.clamp(start, 0, length);
        int startIndex = text.offsetByCodePoints(0, first);
        return text.substring(startIndex, text.offsetByCodePoints(startIndex, Math.clamp(end, first, length) - first));
    }

    /** Returns the 0-based end of {@code substring(value, start, length)}. */
    static long computeSubstringEnd(Arguments call) {
        if (call.getInt(2, 0) < 0) {
            throw new WharfException(SqlState.SUBSTRING_ERROR, "negative substring length not allowed");
        }
        return call.size() == 2 ? Long.MAX_VALUE : call.getLong(1) - 1 + call.getLong(2);
    }

    /** An empty {@code delimiter} does not split. */
    static List<String> splitText(String text, String delimiter) {
        List<String> fields = new ArrayList<>();
        int start = 0;
        int end = delimiter.isEmpty() ? -1 : TextSearch.findSubstring(text, delimiter, 0);
        while (end >= 0) {
            Results.addElement(fields, text.substring(start, end));
            start = end + delimiter.length();
            end = TextSearch.findSubstring(text, delimiter, start);
        }
        fields.add(text.substring(start));
        return fields;
    }

    private static void defineMeasures(Registry registry) {
        registry.define("length, char_length, character_length(text) -> int4")
                .withFailureRule(FailureRule.LEAKPROOF)
                .withSql("length({0})")
                .withJava(call -> countCodePoints(call.getText(0)));
        registry.define("octet_length(T) -> int4 for T in text, bpchar")
                .withFailureRule(FailureRule.LEAKPROOF)
                .withJava(call -> call.formatValue(0).getBytes(StandardCharsets.UTF_8).length);
        registry.define("wharf_trim_bpchar(T) -> bpchar for T in text, bpchar")
                .withFailureRule(FailureRule.LEAKPROOF)
                .withSql("rtrim({0}, ' ')")
                .withJava(call -> CharMatcher.is(' ').trimTrailingFrom(call.getText(0)));
        registry.define("wharf_keep_bpchar(T) -> bpchar for T in text, bpchar")
                .withFailureRule(FailureRule.LEAKPROOF)
                .withJava(call -> call.formatValue(0));
        registry.define("wharf_check_bpchar(T) -> bpchar for T in text, bpchar").withJava(call -> {
            if (call.formatValue(0).endsWith(" ")) {
                throw WharfException.createUnsupported("this use of the trailing spaces of nullif(varchar, char)")
                        .withHint("Cast the char(n) argument or the result to text.");
            }
            return call.getText(0);
        });
        registry.define("bit_length(text) -> int4")
                .withJava(call -> (long) Byte.SIZE * call.getText(0).getBytes(StandardCharsets.UTF_8).length);
        registry.define("position, strpos(text, text) -> int4")
                .withFailureRule(FailureRule.LEAKPROOF)
                .withSql("strpos({0}, {1})")
                .withJava(call -> {
                    int index = TextSearch.findSubstring(call.getText(0), call.getText(1), 0);
                    return index < 0 ? 0 : call.getText(0).codePointCount(0, index) + 1;
                });
        registry.define("starts_with, ^@(text, text) -> bool")
                .withFailureRule(FailureRule.LEAKPROOF)
                .withSql("starts_with({0}, {1})")
                .withJava(call -> call.getText(0).startsWith(call.getText(1)));
    }

    private static void defineSubstrings(Registry registry) {
        registry.define("substring, substr(text, int4, int4?) -> text")
                .withFailureRule(FailureRule.POSITIVE_INTEGERS)
                .withSqlRule(site -> Definition.guardTemplate(
                        "substring({*})", site.argumentTypes().size() == 2 ? "{1} < 1" : "{1} < 1 OR {2} < 0"))
                .withJava(call -> sliceText(call.getText(0), call.getLong(1) - 1, computeSubstringEnd(call)));
        registry.define("left(text, int4) -> text")
                .withFailureRule(FailureRule.LEAKPROOF)
                .withSql("left({0}, {1})", "{1} < 0")
                .withJava(call -> sliceText(
                        call.getText(0),
                        0,
                        call.getLong(1) + (call.getLong(1) < 0 ? countCodePoints(call.getText(0)) : 0)));
        registry.define("right(text, int4) -> text")
                .withFailureRule(FailureRule.LEAKPROOF)
                .withSql("right({0}, {1})", "{1} < 0")
                .withJava(call -> sliceText(
                        call.getText(0),
                        (call.getLong(1) < 0 ? 0 : countCodePoints(call.getText(0))) - call.getLong(1),
                        Long.MAX_VALUE));
        registry.define("split_part(text, text, int4) -> text")
                .withFailureRule(FailureRule.POSITIVE_INTEGERS)
                .withSql(
                        "split_part({0}, {1}, {2})", "{2} < 1 OR {1} = '' OR {0} IS NULL OR {1} IS NULL OR {2} IS NULL")
                .withJava(StringFunctions::selectField);
        defineTrim(registry, "btrim", "trim", true, true);
        defineTrim(registry, "ltrim", "ltrim", true, false);
        defineTrim(registry, "rtrim", "rtrim", false, true);
    }

    private static void defineEdits(Registry registry) {
        registry.define("replace(text, text, text) -> text")
                .withSql("replace({0}, {1}, {2})")
                .withJava(call -> {
                    List<String> fields = splitText(call.getText(0), call.getText(1));
                    Results.checkGeneratedLength((fields.size() - 1L)
                            * Math.max(
                                    0,
                                    call.getText(2).length() - call.getText(1).length()));
                    return String.join(call.getText(2), fields);
                });
        registry.define("repeat(text, int4) -> text").withJava(call -> {
            Results.checkGeneratedLength(call.getText(0).length() * Math.max(0, call.getLong(1)));
            return repeatText(call.getText(0), Math.max(0, call.getInt(1)));
        });
        registry.define("reverse(text) -> text")
                .withJava(call -> new StringBuilder(call.getText(0)).reverse().toString());
        registry.define("lpad(text, int4, text?) -> text")
                .withJava(call -> createPadding(call) + sliceText(call.getText(0), 0, call.getLong(1)));
        registry.define("rpad(text, int4, text?) -> text")
                .withJava(call -> sliceText(call.getText(0), 0, call.getLong(1)) + createPadding(call));
        registry.define("translate(text, text, text) -> text")
                .withSql("translate({0}, {1}, {2})")
                .withJava(StringFunctions::translateCharacters);
        registry.define("overlay(text, text, int4, int4?) -> text").withJava(call -> {
            if (call.getLong(2) < 1) {
                throw new WharfException(SqlState.SUBSTRING_ERROR, "negative substring length not allowed");
            }
            long endPosition = checkPosition(call.getLong(2) + call.getInt(3, countCodePoints(call.getText(1))));
            return sliceText(call.getText(0), 0, call.getLong(2) - 1)
                    + call.getText(1)
                    + sliceText(call.getText(0), endPosition - 1, Long.MAX_VALUE);
        });
    }

    private static void defineTrim(
            Registry registry, String name, String nativeName, boolean trimsStart, boolean trimsEnd) {
        registry.define(name + "(text, text?) -> text")
                .withFailureRule(FailureRule.LEAKPROOF)
                .withSqlRule(site -> nativeName + (site.argumentTypes().size() == 1 ? "({0}, ' ')" : "({0}, {1})"))
                .withJava(call -> trimText(call.getText(0), call.getText(1, " "), trimsStart, trimsEnd));
    }

    private static String trimText(String text, String characters, boolean trimsStart, boolean trimsEnd) {
        IntUnaryOperator findIndex = indexCodePoints(characters);
        int start = 0;
        int end = text.length();
        while (trimsStart && start < end && findIndex.applyAsInt(text.codePointAt(start)) >= 0) {
            start = text.offsetByCodePoints(start, 1);
        }
        while (trimsEnd && start < end && findIndex.applyAsInt(text.codePointBefore(end)) >= 0) {
            end = text.offsetByCodePoints(end, -1);
        }
        return text.substring(start, end);
    }

    /** Returns a function for the first index of a code point among those of {@code characters}, or -1. */
    private static IntUnaryOperator indexCodePoints(String characters) {
        Int2IntOpenHashMap indexes = new Int2IntOpenHashMap(1);
        indexes.defaultReturnValue(-1);
        for (int offset = 0, index = 0;
                offset < characters.length();
                offset = characters.offsetByCodePoints(offset, 1)) {
            indexes.putIfAbsent(characters.codePointAt(offset), index++);
        }
        return indexes;
    }

    /** Returns whether DuckDB prints every argument as PostgreSQL does. */
    private static boolean hasNativeText(CallSite site) {
        return site.argumentTypes().stream().allMatch(type -> switch (type.kind()) {
            case TEXT, VARCHAR, NAME, SMALLINT, INTEGER, BIGINT, UUID -> true;
            default -> false;
        });
    }

    static String castToText(Arguments call, int index) {
        return String.valueOf(Casts.castValue(
                call.getValue(index), call.getType(index), SqlType.TEXT, CastContext.EXPLICIT, call.getTimeZone()));
    }

    private static String joinArguments(Arguments call, String separator, int firstIndex) {
        AllocationBudget.checkValueSize((long) separator.length() * call.size());
        return IntStream.range(firstIndex, call.size())
                .filter(index -> call.findValue(index) != null)
                .mapToObj(call::formatValue)
                .collect(Collectors.joining(separator));
    }

    private static String mapCodePoints(String text, IntUnaryOperator mapper) {
        StringBuilder result = new StringBuilder(text.length());
        for (int index = 0; index < text.length(); index = text.offsetByCodePoints(index, 1)) {
            result.appendCodePoint(mapper.applyAsInt(text.codePointAt(index)));
        }
        return result.toString();
    }

    private static String capitalizeWords(String text) {
        StringBuilder result = new StringBuilder(text.length());
        boolean isInWord = false;
        for (int codePoint : text.codePoints().toArray()) {
            result.appendCodePoint(isInWord ? Character.toLowerCase(codePoint) : Character.toUpperCase(codePoint));
            isInWord = Character.isLetterOrDigit(codePoint);
        }
        return result.toString();
    }

    private static String convertCodePoint(int codePoint) {
        if (codePoint < 0) {
            throw Results.createInvalidParameter("character number must be positive");
        }
        if (codePoint == 0
                || !Character.isValidCodePoint(codePoint)
                || Character.getType(codePoint) == Character.SURROGATE) {
            throw new WharfException(
                    SqlState.PROGRAM_LIMIT_EXCEEDED, "requested character not valid for encoding: " + codePoint);
        }
        return Character.toString(codePoint);
    }

    private static String selectField(Arguments call) {
        long position = call.getLong(2);
        if (position == 0) {
            throw Results.createInvalidParameter("field position must not be zero");
        }
        List<String> fields = splitText(call.getText(0), call.getText(1));
        long index = position > 0 ? position - 1 : fields.size() + position;
        return index >= 0 && index < fields.size() ? fields.get((int) index) : "";
    }

    private static String createPadding(Arguments call) {
        String fill = call.getText(2, " ");
        int length = Results.checkGeneratedLength(Math.max(0, call.getLong(1) - countCodePoints(call.getText(0))));
        return fill.isEmpty()
                ? ""
                : sliceText(repeatText(fill, Math.ceilDiv(length, countCodePoints(fill))), 0, length);
    }

    private static String repeatText(String text, int count) {
        AllocationBudget.checkValueSize((long) text.getBytes(StandardCharsets.UTF_8).length * count);
        return text.repeat(count);
    }

    private static String translateCharacters(Arguments call) {
        IntUnaryOperator findIndex = indexCodePoints(call.getText(1));
        int[] targets = call.getText(2).codePoints().toArray();
        StringBuilder result = new StringBuilder();
        call.getText(0).codePoints().forEach(codePoint -> {
            int index = findIndex.applyAsInt(codePoint);
            if (index < 0) {
                result.appendCodePoint(codePoint);
            } else if (index < targets.length) {
                result.appendCodePoint(targets[index]);
            }
        });
        return result.toString();
    }

    private static long checkPosition(long position) {
        if (position > Integer.MAX_VALUE) {
            throw Results.createOverflow(SqlType.INTEGER);
        }
        return position;
    }
}
