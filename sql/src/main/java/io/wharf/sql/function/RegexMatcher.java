package io.wharf.sql.function;

import com.google.re2j.Matcher;
import com.google.re2j.Pattern;
import io.wharf.common.CancellationPoints;
import io.wharf.common.WharfException;
import java.nio.CharBuffer;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Finds the successive matches in one text: the longest, or the shortest if the first quantifier is lazy. */
final class RegexMatcher {
    record Match(int start, int end) {}

    private static final int INSTRUCTIONS_PER_STEP = 64;
    private static final int MAX_UNINTERRUPTED_STEP_COUNT = 1024;

    private final RegularExpressions.Compiled pattern;
    private final String text;
    private final String searchedText;
    private int searchOffset;
    private @Nullable Match match;
    private @Nullable Match @Nullable [] captures;

    RegexMatcher(RegularExpressions.Compiled pattern, String text) {
        this.pattern = pattern;
        this.text = text;
        this.searchedText = pattern.hasWordBoundary() ? maskLetters(text, pattern.allowsMasking()) : text;
    }

    /** RE2's word boundaries know only ASCII letters, so an underscore stands in for each other letter. */
    private static String maskLetters(String text, boolean allowsMasking) {
        StringBuilder masked = new StringBuilder(text.length());
        text.codePoints().forEach(codePoint -> {
            boolean needsMask = codePoint > Byte.MAX_VALUE && Character.isAlphabetic(codePoint);
            if (needsMask && !(allowsMasking && Character.isBmpCodePoint(codePoint))) {
                throw WharfException.createUnsupported(
                        "a word boundary in this regular expression, on text with non-ASCII letters,");
            }
            masked.appendCodePoint(needsMask ? '_' : codePoint);
        });
        return masked.toString();
    }

    /** RE2 may run every instruction for each character. A short match reads {@code input} directly, which is faster. */
    private CharSequence makeCancellable(CharSequence input) {
        long maxStepCount = (long) input.length() * pattern.programSize() / INSTRUCTIONS_PER_STEP;
        if (maxStepCount > MAX_UNINTERRUPTED_STEP_COUNT) {
            return new CancellableText(input, Math.ceilDiv(pattern.programSize(), INSTRUCTIONS_PER_STEP));
        }
        CancellationPoints.reportSteps(maxStepCount);
        return input;
    }

    boolean hasMatch() {
        return pattern.whole().matcher(makeCancellable(searchedText)).find();
    }

    void setSearchOffset(int offset) {
        searchOffset = offset;
    }

    boolean findNext() {
        match = searchOffset > text.length() ? null : findMatch(searchOffset);
        captures = null;
        if (match != null) {
            int end = match.end;
            searchOffset = end > getStart() ? end : end == text.length() ? end + 1 : text.offsetByCodePoints(end, 1);
        }
        return match != null;
    }

    int getStart() {
        return Objects.requireNonNull(match).start;
    }

    int getEnd() {
        return Objects.requireNonNull(match).end;
    }

    int getGroupCount() {
        return pattern.whole().groupCount();
    }

    /** Returns the text of capture {@code number}, or of the whole match for 0. */
    @Nullable
    String getGroup(int number) {
        Match group = findGroup(number);
        return group == null ? null : text.substring(group.start, group.end);
    }

    /** Returns the offsets of {@link #getGroup}. */
    @Nullable
    Match findGroup(int number) {
        if (number == 0) {
            return match;
        }
        if (captures == null) {
            captures = RegexCaptures.findCaptures(pattern, text, searchedText, getStart(), getEnd());
        }
        return captures[number];
    }

    private @Nullable Match findMatch(int offset) {
        Matcher matcher = pattern.whole().matcher(makeCancellable(searchedText));
        if (!matcher.find(offset)) {
            return null;
        }
        Match found = new Match(matcher.start(), matcher.end());
        return pattern.withNextCharacter() == null ? found : shortenMatch(pattern.withNextCharacter(), found);
    }

    /** Searches for the earliest end by bisection. The first probe usually shows that {@code match} has it already. */
    private Match shortenMatch(Pattern withNextCharacter, Match match) {
        int start = match.start;
        Match shortest = match;
        int lowerBound = start;
        for (int limit = match.end; lowerBound < shortest.end; limit = (lowerBound + shortest.end + 1) >>> 1) {
            int prefixLength = Character.isHighSurrogate(text.charAt(limit - 1)) ? limit + 1 : limit;
            Matcher probe = withNextCharacter.matcher(makeCancellable(CharBuffer.wrap(searchedText, 0, prefixLength)));
            if (probe.find(start) && probe.start() == start) {
                shortest = new Match(start, text.offsetByCodePoints(probe.end(), -1));
            } else {
                lowerBound = limit;
            }
        }
        return shortest;
    }
}
