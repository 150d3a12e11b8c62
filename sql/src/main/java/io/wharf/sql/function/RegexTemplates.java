package io.wharf.sql.function;

import com.google.common.base.Ascii;
import com.google.common.collect.Iterables;
import io.wharf.common.WharfException;
import io.wharf.data.TypeKind;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Prints the calls with a constant pattern for which DuckDB's RE2 gives PostgreSQL's result. */
final class RegexTemplates {
    /** DuckDB cannot interrupt a match, whose time is proportional to the program's size at worst. */
    private static final int MAX_NATIVE_PROGRAM_SIZE = 1000;

    /** Bounds the growth of a text, which DuckDB's memory limit does not cover. */
    private static final int MAX_REPLACEMENT_LENGTH = 32;

    private static final Pattern GROUP_REFERENCE = Pattern.compile("\\\\([1-9])");

    private static final Pattern LITERAL = Pattern.compile("[\\w:/=,;-]");

    private RegexTemplates() {}

    static @Nullable String findMatchTemplate(CallSite site, String flags, boolean expectsMatch) {
        RegularExpressions.Compiled compiled = findNativePattern(site, flags);
        // The capturing group keeps DuckDB from rewriting the pattern as LIKE, which anchors it at an empty group.
        return compiled == null
                ? null
                : (expectsMatch ? "" : "NOT ") + "regexp_matches({0}, "
                        + printText("(" + compiled.whole().pattern() + ")") + ")";
    }

    /** Accepts a {@code regexp_replace} without flags whose replacement has no other escapes than references to existing groups. */
    static @Nullable String findReplaceTemplate(CallSite site) {
        String replacement = site.findText(2);
        RegularExpressions.Compiled compiled = findNativePattern(site, "");
        if (compiled == null
                || replacement == null
                || site.argumentTypes().size() > 3
                || !isGreedySequence(compiled.root())
                || replacement.length() > MAX_REPLACEMENT_LENGTH
                || GROUP_REFERENCE.matcher(replacement).replaceAll("").contains("\\")
                || GROUP_REFERENCE
                        .matcher(replacement)
                        .results()
                        .anyMatch(reference -> Integer.parseInt(reference.group(1))
                                > compiled.whole().groupCount())) {
            return null;
        }
        return "regexp_replace({0}, " + printText(compiled.whole().pattern()) + ", " + printText(replacement) + ")";
    }

    private static RegularExpressions.@Nullable Compiled findNativePattern(CallSite site, String flags) {
        String pattern = site.findText(1);
        if (pattern == null || site.getType(0).kind() == TypeKind.CHAR) {
            return null;
        }
        try {
            RegularExpressions.Compiled compiled = RegularExpressions.compilePattern(pattern, flags);
            return (compiled.hasWordBoundary() || compiled.programSize() > MAX_NATIVE_PROGRAM_SIZE) ? null : compiled;
        } catch (WharfException reportedByJavaForm) {
            return null;
        }
    }

    /** Hexadecimal keeps the user's text apart from the template's own syntax. */
    private static String printText(String text) {
        return "decode(unhex('" + HexFormat.of().formatHex(text.getBytes(StandardCharsets.UTF_8)) + "'))";
    }

    /**
     * RE2 lets each part take the longest text, from the left, whereas PostgreSQL first maximizes the match and each group. In a
     * sequence of repeated characters, one match maximizes the ends of all parts at once.
     */
    private static boolean isGreedySequence(RegexNode root) {
        return isCharacterRun(root) || hasAnchoredOption(listParts(root));
    }

    /** Returns whether one optional string, which starts at a fixed position and precedes a group, interrupts a match of the whole text. */
    private static boolean hasAnchoredOption(List<RegexNode> parts) {
        int optionIndex = Iterables.indexOf(parts, RegexTemplates::isOptionalString);
        return optionIndex > 0
                && parts.getFirst().equals(new RegexNode.Atom("^", true))
                && parts.getLast().equals(new RegexNode.Atom("$", true))
                && parts.get(optionIndex + 1) instanceof RegexNode.Capture
                && IntStream.range(0, optionIndex)
                        .allMatch(index -> hasFixedEnd(parts.get(index), parts.get(index + 1)))
                && parts.stream().skip(optionIndex + 1L).allMatch(RegexTemplates::isCharacterRun);
    }

    private static boolean hasFixedEnd(RegexNode part, RegexNode nextPart) {
        return part instanceof RegexNode.Atom
                || (isCharacterRun(part)
                        && part instanceof RegexNode.Repetition(RegexNode.Atom repeated, var _, var _, var _)
                        && nextPart instanceof RegexNode.Atom next
                        && LITERAL.matcher(repeated.pattern()).matches()
                        && LITERAL.matcher(next.pattern()).matches()
                        && !Ascii.equalsIgnoreCase(repeated.pattern(), next.pattern()));
    }

    private static List<RegexNode> listParts(RegexNode node) {
        return node instanceof RegexNode.Sequence sequence
                ? sequence.parts().stream()
                        .flatMap(part -> listParts(part).stream())
                        .toList()
                : List.of(node);
    }

    private static boolean isCharacterRun(RegexNode node) {
        return switch (node) {
            case RegexNode.Atom _ -> true;
            case RegexNode.Alternation _ -> false;
            case RegexNode.Capture capture -> isCharacterRun(capture.body());
            case RegexNode.Sequence sequence -> sequence.parts().stream().allMatch(RegexTemplates::isCharacterRun);
            case RegexNode.Repetition repetition ->
                repetition.body() instanceof RegexNode.Atom
                        && !repetition.traits().prefersShortest();
        };
    }

    private static boolean isOptionalString(RegexNode node) {
        return node instanceof RegexNode.Repetition repetition
                && repetition.maxCount() == 1
                && !repetition.traits().prefersShortest()
                && repetition.body() instanceof RegexNode.Sequence
                && listParts(repetition.body()).stream().allMatch(RegexNode.Atom.class::isInstance);
    }
}
