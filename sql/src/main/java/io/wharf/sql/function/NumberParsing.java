package io.wharf.sql.function;

import io.wharf.common.WharfException;
import io.wharf.data.SqlType;
import io.wharf.data.format.TextFormat;
import java.math.BigDecimal;
import java.time.ZoneOffset;

/** {@code to_number}. Each digit position of the pattern consumes one input character, whether it is a digit or not. */
final class NumberParsing {
    private final String text;
    private final NumberPattern pattern;
    private final StringBuilder integerDigits = new StringBuilder();
    private final StringBuilder fractionDigits = new StringBuilder();
    private String sign = "";
    private boolean isInFraction;
    private int index;

    private NumberParsing(String text, NumberPattern pattern) {
        this.text = text;
        this.pattern = pattern;
    }

    static BigDecimal parseNumber(String text, NumberPattern pattern) {
        if (pattern.hasKeyword("EEEE") || (pattern.hasKeyword("RN") && pattern.hasKeyword("9"))) {
            throw WharfException.createUnsupported("to_number with the pattern EEEE, or with both RN and digits,");
        }
        return new NumberParsing(text, pattern).readElements();
    }

    private BigDecimal readElements() {
        for (NumberPattern.Element element : pattern.getElements()) {
            if (index >= text.length()) {
                break;
            }
            switch (element.keyword()) {
                case "" -> element.text().codePoints().forEach(_ -> skipCharacter());
                case "9", "0", "." -> readPosition(!element.keyword().equals("."));
                case "," -> index += !pattern.hasKeyword("FM") && isAtAny(",") ? 1 : 0;
                case "L" -> skipNonNumeric(1);
                case "TH" -> skipNonNumeric(pattern.hasKeyword(".") || pattern.hasKeyword("RN") ? 0 : 2);
                case "MI" -> skipNonNumeric(acceptSign("-") ? 0 : 1);
                case "PL" -> skipNonNumeric(acceptSign("+") ? 0 : 1);
                case "SG" -> skipNonNumeric(acceptSign("+-") ? 0 : 1);
                case "RN" -> {
                    return BigDecimal.valueOf(RomanNumerals.parseNumeral(text.substring(index)));
                }
                default -> {}
            }
        }
        BigDecimal value = (BigDecimal) TextFormat.parseValue(
                sign + integerDigits + (fractionDigits.isEmpty() ? "" : "." + fractionDigits),
                SqlType.NUMERIC,
                ZoneOffset.UTC);
        if (value.signum() != 0 && value.precision() - value.scale() > pattern.getIntegerDigitCount()) {
            throw Results.createOverflow(SqlType.NUMERIC);
        }
        return pattern.hasKeyword("V")
                ? value.multiply(
                        NumericMath.computePower(BigDecimal.TEN, BigDecimal.valueOf(-pattern.getShiftDigitCount())))
                : value;
    }

    private void readPosition(boolean isDigitPosition) {
        index += isAtAny(" ") ? 1 : 0;
        if (isDigitPosition && sign.isEmpty() && !hasDigits()) {
            acceptSign(pattern.hasKeyword("PR") ? "+-<" : "+-");
        }
        boolean isNumeric = true;
        if (isAtAny("0123456789")) {
            if (isInFraction && fractionDigits.length() == pattern.getFractionDigitCount()) {
                index++;
                return;
            }
            (isInFraction ? fractionDigits : integerDigits).append(text.charAt(index));
        } else if (isAtAny(".") && pattern.hasKeyword(".") && !isInFraction) {
            isInFraction = true;
        } else if (index < text.length() && text.charAt(index) > 0x7F) {
            // PostgreSQL spends one position on each byte of the character.
            throw WharfException.createUnsupported("to_number with a non-ASCII character at a digit position")
                    .withHint("Match the character with L or with literal text in the pattern.");
        } else {
            isNumeric = false;
        }
        boolean expectsSign = sign.isEmpty() && hasDigits();
        boolean hasSignPosition = pattern.hasKeyword("MI") || pattern.hasKeyword("PL") || pattern.hasKeyword("SG");
        if (expectsSign && !isNumeric && hasSignPosition && acceptSign("+-")) {
            return;
        }
        index++;
        if (expectsSign && isNumeric && pattern.hasKeyword("S")) {
            acceptSign("+-");
        }
    }

    private boolean hasDigits() {
        return !integerDigits.isEmpty() || !fractionDigits.isEmpty();
    }

    private boolean acceptSign(String symbols) {
        if (!isAtAny(symbols)) {
            return false;
        }
        sign = text.charAt(index++) == '+' ? "+" : "-";
        return true;
    }

    private void skipNonNumeric(int maxCount) {
        for (int count = 0; count < maxCount && !isAtAny("0123456789.,+-"); count++) {
            skipCharacter();
        }
    }

    private void skipCharacter() {
        if (index < text.length()) {
            index = text.offsetByCodePoints(index, 1);
        }
    }

    private boolean isAtAny(String symbols) {
        return index < text.length() && symbols.indexOf(text.charAt(index)) >= 0;
    }
}
