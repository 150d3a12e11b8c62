package io.wharf.sql.function;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/** A validated pattern of {@code to_char} for numbers or of {@code to_number}, in the locale C. */
final class NumberPattern {
    /** {@code keyword} is in upper case, with D and G replaced by their symbols; it is empty for literal {@code text}. */
    record Element(String keyword, String text) {}

    private static final String KEYWORDS = "EEEE|FM|MI|PL|PR|RN|SG|SP|TH|[90,.BCDGLSV]";
    private static final Pattern ELEMENT = Pattern.compile(
            "(" + KEYWORDS + "|" + KEYWORDS.toLowerCase(Locale.ROOT) + ")|\"((?:\\\\.|[^\"])*+)\"?|\\\\(\")|.",
            Pattern.DOTALL);
    private static final Cache<String, NumberPattern> PATTERNS =
            CacheBuilder.newBuilder().maximumSize(256).build();

    private final List<Element> elements = new ArrayList<>();
    private final Set<String> keywords = new HashSet<>();
    private int integerDigitCount;
    private int fractionDigitCount;
    private int shiftDigitCount;
    private int firstZeroIndex = Integer.MAX_VALUE;
    private int zeroEndIndex;
    private int signIndex = -1;

    private NumberPattern(String pattern) {
        ELEMENT.matcher(pattern).results().map(NumberPattern::createElement).forEach(this::addElement);
    }

    static NumberPattern parsePattern(String pattern) {
        return PATTERNS.asMap().computeIfAbsent(pattern, NumberPattern::new);
    }

    List<Element> getElements() {
        return elements;
    }

    boolean hasKeyword(String keyword) {
        return keywords.contains(keyword);
    }

    /** Returns the number of digit positions before the decimal point, including those after V. */
    int getIntegerDigitCount() {
        return integerDigitCount + shiftDigitCount;
    }

    int getFractionDigitCount() {
        return fractionDigitCount;
    }

    /** Returns the power of 10 by which V multiplies the value. */
    int getShiftDigitCount() {
        return shiftDigitCount;
    }

    /** Returns the integer digit position from which zeros pad the value, or {@code Integer.MAX_VALUE}. */
    int getFirstZeroIndex() {
        return firstZeroIndex;
    }

    /** Returns the number of digit positions up to and including the last 0. */
    int getZeroEndIndex() {
        return zeroEndIndex;
    }

    /** Returns whether S precedes an integer digit position. */
    boolean hasLeadingSign() {
        return signIndex >= 0 && signIndex < getIntegerDigitCount();
    }

    private static Element createElement(MatchResult match) {
        if (match.group(1) != null) {
            String keyword = match.group().toUpperCase(Locale.ROOT);
            return new Element(keyword.equals("D") ? "." : keyword.equals("G") ? "," : keyword, match.group());
        }
        return new Element(
                "",
                match.group(2) != null
                        ? match.group(2).replaceAll("\\\\(.)", "$1")
                        : Objects.requireNonNullElse(match.group(3), match.group()));
    }

    private void addElement(Element element) {
        elements.add(element);
        String keyword = element.keyword();
        if (keyword.isEmpty()) {
            return;
        }
        rejectPredecessors(keyword, "EEEE");
        switch (keyword) {
            case "9", "0" -> addDigit(keyword);
            case "." -> rejectPredecessors(keyword, ".", "V", "RN");
            case "V" -> rejectPredecessors(keyword, ".", "RN");
            case "S" -> {
                rejectPredecessors(keyword, "S", "PL", "MI", "SG", "PR", "RN");
                signIndex = integerDigitCount;
            }
            case "MI", "PL", "SG" -> rejectPredecessors(keyword, "S", "RN");
            case "PR" -> rejectPredecessors(keyword, "S", "PL", "MI", "SG", "RN");
            case "RN" -> rejectPredecessors(keyword, "RN", "0", ".", "B", "S", "PL", "MI", "SG", "PR", "V");
            case "EEEE" -> rejectPredecessors(keyword, "RN", "FM", "B", "S", "PL", "MI", "SG", "PR", "V");
            default -> {}
        }
        keywords.add(keyword);
    }

    private void addDigit(String keyword) {
        rejectPredecessors(keyword, "PR");
        boolean isZero = keyword.equals("0");
        if (hasKeyword(".")) {
            fractionDigitCount++;
        } else if (isZero) {
            firstZeroIndex = Math.min(firstZeroIndex, integerDigitCount++);
        } else if (hasKeyword("V")) {
            shiftDigitCount++;
        } else {
            integerDigitCount++;
        }
        if (isZero) {
            rejectPredecessors(keyword, "RN");
            zeroEndIndex = integerDigitCount + fractionDigitCount;
        }
    }

    private void rejectPredecessors(String keyword, String... predecessors) {
        for (String predecessor : predecessors) {
            if (hasKeyword(predecessor)) {
                throw new WharfException(
                        SqlState.SYNTAX_ERROR,
                        "\"%s\" cannot follow \"%s\" in a number pattern".formatted(keyword, predecessor));
            }
        }
    }
}
