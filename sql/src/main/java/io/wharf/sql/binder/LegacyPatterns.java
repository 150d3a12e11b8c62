package io.wharf.sql.binder;

import java.util.ArrayDeque;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Rewrites the regular expression syntax that only the first releases accepted. A valid pattern stays as it is. */
final class LegacyPatterns {
    private static final int MAX_COUNT = 255;
    private static final int MAX_LEGACY_COUNT = 1000;
    private static final int MAX_EXPANDED_LENGTH = 100_000;
    private static final String ESCAPE = "\\\\(?:x\\p{XDigit}++|0[0-7]{0,2}|.)";
    private static final Pattern BRACED_ESCAPE =
            Pattern.compile("\\\\(?:x\\{0*(?<code>\\p{XDigit}{1,5})}|.)", Pattern.DOTALL);
    private static final Pattern FLAGS_AFTER_ANCHOR = Pattern.compile("^\\^(\\(\\?[is]++\\))");
    private static final Pattern BRACKET_ELEMENT =
            Pattern.compile("(?<class>\\[:\\w+:]|\\\\[dDsSwW])|" + ESCAPE + "|.", Pattern.DOTALL);
    private static final Pattern TOKEN = Pattern.compile(
            "(?<open>\\[\\^?+)(?<contents>]?+(?:\\[:\\w+:]|\\\\.|[^]])*+)]|\\{(?<min>\\d{1,9})(?:,(?<max>\\d{0,9}))?}(?<lazy>\\??)"
                    + "|(?<brace>\\{(?=\\d))|(?<assertion>(?:[$^]|\\\\[AZyY])(?=[*+?]))|" + ESCAPE + "|.",
            Pattern.DOTALL);

    private LegacyPatterns() {}

    static String convertPattern(String legacyPattern) {
        String pattern = BRACED_ESCAPE
                .matcher(FLAGS_AFTER_ANCHOR.matcher(legacyPattern).replaceFirst("$1^"))
                .replaceAll(LegacyPatterns::convertEscape);
        StringBuilder result = new StringBuilder();
        ArrayDeque<Integer> groupStarts = new ArrayDeque<>();
        int atomStart = 0;
        for (MatchResult token : TOKEN.matcher(pattern).results().toList()) {
            if (token.group("min") != null) {
                appendBound(result, atomStart, token);
                continue;
            }
            atomStart = token.group().equals(")") && !groupStarts.isEmpty() ? groupStarts.pop() : result.length();
            if (token.group().equals("(")) {
                groupStarts.push(atomStart);
            }
            if (token.group("open") != null) {
                result.append(token.group("open"))
                        .append(escapeHyphens(token.group("contents")))
                        .append(']');
            } else if (token.group("assertion") != null) {
                result.append("(?:").append(token.group()).append(')');
            } else {
                result.append(token.group("brace") == null ? token.group() : "\\{");
            }
        }
        return result.toString();
    }

    private static String convertEscape(MatchResult escape) {
        if (escape.group("code") == null) {
            return "$0";
        }
        int codePoint = Integer.parseInt(escape.group("code"), 16);
        return Matcher.quoteReplacement(Character.toString(codePoint).replaceFirst("\\p{Punct}", "\\\\$0"));
    }

    /** A hyphen after a class or a range was a literal character. */
    private static String escapeHyphens(String contents) {
        List<MatchResult> elements = BRACKET_ELEMENT.matcher(contents).results().toList();
        StringBuilder result = new StringBuilder();
        for (int index = 0; index < elements.size(); index++) {
            MatchResult element = elements.get(index);
            boolean isInner = index > 0 && index < elements.size() - 1;
            result.append(isInner && element.group().equals("-") ? "\\-" : element.group());
            if (element.group("class") == null
                    && index + 2 < elements.size()
                    && elements.get(index + 1).group().equals("-")) {
                index += 2;
                result.append('-').append(elements.get(index).group());
            }
        }
        return result.toString();
    }

    /** A large count is divided among copies of the atom that ends {@code result}, of which only the last captures. */
    private static void appendBound(StringBuilder result, int atomStart, MatchResult bound) {
        int minCount = Integer.parseInt(bound.group("min"));
        boolean isUnbounded = "".equals(bound.group("max"));
        int maxCount = bound.group("max") == null || isUnbounded ? minCount : Integer.parseInt(bound.group("max"));
        if (maxCount <= MAX_COUNT
                || maxCount > MAX_LEGACY_COUNT
                || minCount > maxCount
                || result.length() > MAX_EXPANDED_LENGTH) {
            result.append(bound.group());
            return;
        }
        String atom = result.substring(atomStart);
        String copy = TOKEN.matcher(atom)
                .replaceAll(token -> token.group().equals("(") && !atom.startsWith("?", token.end()) ? "(?:" : "$0");
        result.setLength(atomStart);
        // The copies are inserted last first, so that the capturing one has a required repetition if any has.
        for (boolean isLast = true; maxCount > 0; isLast = false, maxCount -= MAX_COUNT, minCount -= MAX_COUNT) {
            result.insert(
                    atomStart,
                    "%s{%d,%s}%s"
                            .formatted(
                                    isLast ? atom : copy,
                                    Math.clamp(minCount, 0, MAX_COUNT),
                                    isLast && isUnbounded ? "" : Integer.toString(Math.min(maxCount, MAX_COUNT)),
                                    bound.group("lazy")));
        }
    }
}
