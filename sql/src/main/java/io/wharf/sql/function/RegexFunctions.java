package io.wharf.sql.function;

import io.wharf.common.AllocationBudget;
import io.wharf.common.WharfException;
import io.wharf.data.ValueSizes;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The operators and functions of regular expressions. */
final class RegexFunctions {
    private RegexFunctions() {}

    static void defineAll(Registry registry, Registry setColumns) {
        defineOperator(registry, "~", "", true);
        defineOperator(registry, "~*", "i", true);
        defineOperator(registry, "!~", "", false);
        defineOperator(registry, "!~*", "i", false);
        registry.define("regexp_like(text, text, text?) -> bool")
                .withJava(call -> createMatcher(call, rejectGlobalFlag(call, 2)).hasMatch());
        registry.define("substring(text, text) -> text").withJava(call -> {
            RegexMatcher matcher = createMatcher(call, "");
            return matcher.findNext() ? listGroups(matcher).getFirst() : null;
        });
        registry.define("substring(text, text, text) -> text").withJava(call -> {
            String regex =
                    LikeFunctions.convertSimilarPattern(call.getText(1), LikeFunctions.parseEscape(call.getText(2)));
            RegexMatcher matcher = new RegexMatcher(RegularExpressions.compilePattern(regex, ""), call.getText(0));
            return matcher.findNext() ? listGroups(matcher).getFirst() : null;
        });
        registry.define("regexp_match(text, text, text?) -> text[]").withJava(call -> {
            RegexMatcher matcher = createMatcher(call, rejectGlobalFlag(call, 2));
            return matcher.findNext() ? listGroups(matcher) : null;
        });
        registry.define("regexp_count(text, text, int4?, text?) -> int4").withJava(call -> {
            RegexMatcher matcher = startSearch(call, 3);
            int matchCount = 0;
            while (matcher.findNext()) {
                matchCount++;
            }
            return matchCount;
        });
        registry.define("regexp_substr(text, text, int4?, int4?, text?, int4?) -> text")
                .withJava(call -> {
                    RegexMatcher.Match match = findOccurrence(call, 4);
                    return match == null ? null : call.getText(0).substring(match.start(), match.end());
                });
        registry.define("regexp_instr(text, text, int4?, int4?, int4?, text?, int4?) -> int4")
                .withJava(call -> {
                    int endOption = call.getInt(4, 0);
                    if (endOption != 0 && endOption != 1) {
                        throw createParameterError(endOption, "endoption");
                    }
                    RegexMatcher.Match match = findOccurrence(call, 5);
                    return match == null
                            ? 0
                            : call.getText(0).codePointCount(0, endOption == 0 ? match.start() : match.end()) + 1;
                });
        registry.define("regexp_replace(text, text, text, text?) -> text")
                .withSqlRule(RegexTemplates::findReplaceTemplate)
                .withJava(RegexFunctions::replaceMatches);
        registry.define("regexp_split_to_array(text, text, text?) -> text[]").withJava(RegexFunctions::splitText);
        setColumns.define("regexp_split_to_table(text, text, text?) -> text[]").withJava(RegexFunctions::splitText);
        setColumns.define("regexp_matches(text, text, text?) -> text[][]").withJava(call -> {
            String flags = call.getText(2, "");
            RegexMatcher matcher = createMatcher(call, flags);
            List<List<@Nullable String>> matches = new ArrayList<>();
            long sizeBytes = 0;
            while ((matches.isEmpty() || flags.contains("g")) && matcher.findNext()) {
                matches.add(listGroups(matcher));
                sizeBytes += ValueSizes.estimateSizeBytes(matches.getLast());
                AllocationBudget.checkValueSize(sizeBytes);
            }
            return matches;
        });
    }

    private static void defineOperator(Registry registry, String symbol, String flags, boolean expectsMatch) {
        registry.define(symbol + "(T, text) -> bool for T in text, bpchar")
                // Only a valid constant pattern has a template.
                .withFailureRules(site -> RegexTemplates.findMatchTemplate(site, flags, expectsMatch) == null
                        ? FailureRule.FALLIBLE
                        : FailureRule.LEAKPROOF)
                .withSqlRule(site -> RegexTemplates.findMatchTemplate(site, flags, expectsMatch))
                .withJava(call -> createMatcher(call, flags).hasMatch() == expectsMatch);
    }

    private static RegexMatcher createMatcher(Arguments call, String flags) {
        return new RegexMatcher(RegularExpressions.compilePattern(call.getText(1), flags), call.formatValue(0));
    }

    private static String rejectGlobalFlag(Arguments call, int flagsIndex) {
        String flags = call.getText(flagsIndex, "");
        if (flags.contains("g")) {
            throw Results.createInvalidParameter("this function does not support the \"global\" option");
        }
        return flags;
    }

    private static int checkPositive(int value, String parameterName) {
        if (value < 1) {
            throw createParameterError(value, parameterName);
        }
        return value;
    }

    private static WharfException createParameterError(int value, String parameterName) {
        return Results.createInvalidParameter("invalid value for parameter \"" + parameterName + "\": " + value);
    }

    /** Returns the captured groups, or the whole match if the pattern has none. */
    private static List<@Nullable String> listGroups(RegexMatcher matcher) {
        return IntStream.rangeClosed(Math.min(1, matcher.getGroupCount()), matcher.getGroupCount())
                .mapToObj(matcher::getGroup)
                .toList();
    }

    /** Returns a matcher at the 1-based position in argument 2. */
    private static RegexMatcher startSearch(Arguments call, int flagsIndex) {
        RegexMatcher matcher = createMatcher(call, rejectGlobalFlag(call, flagsIndex));
        int start = checkPositive(call.getInt(2, 1), "start") - 1;
        String text = call.getText(0);
        matcher.setSearchOffset(
                start <= StringFunctions.countCodePoints(text) ? text.offsetByCodePoints(0, start) : Integer.MAX_VALUE);
        return matcher;
    }

    /** Returns the match that argument 3 counts, or its capture that the argument after the flags names. */
    private static RegexMatcher.@Nullable Match findOccurrence(Arguments call, int flagsIndex) {
        int occurrence = checkPositive(call.getInt(3, 1), "n");
        int groupNumber = call.getInt(flagsIndex + 1, 0);
        if (groupNumber < 0) {
            throw createParameterError(groupNumber, "subexpr");
        }
        RegexMatcher matcher = startSearch(call, flagsIndex);
        for (int matchCount = 0; matchCount < occurrence; matchCount++) {
            if (!matcher.findNext()) {
                return null;
            }
        }
        // In a pattern without captures, number 1 is the whole match.
        return groupNumber > Math.max(1, matcher.getGroupCount())
                ? null
                : matcher.findGroup(Math.min(groupNumber, matcher.getGroupCount()));
    }

    private static String replaceMatches(Arguments call) {
        String text = call.getText(0);
        String flags = call.getText(3, "");
        RegexMatcher matcher = createMatcher(call, flags);
        StringBuilder result = new StringBuilder();
        int copiedEnd = 0;
        for (boolean found = matcher.findNext(); found; found = flags.contains("g") && matcher.findNext()) {
            appendReplacement(result.append(text, copiedEnd, matcher.getStart()), call.getText(2), matcher);
            Results.checkGeneratedLength(result.length());
            copiedEnd = matcher.getEnd();
        }
        return result.append(text, copiedEnd, text.length()).toString();
    }

    private static void appendReplacement(StringBuilder result, String replacement, RegexMatcher matcher) {
        int index = 0;
        while (index < replacement.length()) {
            char symbol = replacement.charAt(index++);
            int group = symbol == '\\' && index < replacement.length()
                    ? "&123456789".indexOf(replacement.charAt(index))
                    : -1;
            if (group >= 0) {
                result.append(
                        group <= matcher.getGroupCount()
                                ? Objects.requireNonNullElse(matcher.getGroup(group), "")
                                : "");
                Results.checkGeneratedLength(result.length());
            } else {
                result.append(symbol);
            }
            index += group >= 0 || (symbol == '\\' && replacement.startsWith("\\", index)) ? 1 : 0;
        }
    }

    /** An empty match at either end of the text, or right after another match, does not split. */
    private static List<String> splitText(Arguments call) {
        String text = call.getText(0);
        RegexMatcher matcher = createMatcher(call, rejectGlobalFlag(call, 2));
        List<String> fields = new ArrayList<>();
        int fieldStart = 0;
        while (matcher.findNext()) {
            if (matcher.getEnd() > fieldStart && matcher.getStart() < text.length()) {
                Results.addElement(fields, text.substring(fieldStart, matcher.getStart()));
                fieldStart = matcher.getEnd();
            }
        }
        fields.add(text.substring(fieldStart));
        return fields;
    }
}
