package io.wharf.sql.function;

import com.google.common.base.CharMatcher;
import com.google.common.primitives.Ints;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.TypeKind;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.List;
import java.util.Locale;

/** {@code to_char} of a number. */
final class NumberFormatting {
    private static final int REAL_DIGITS = 6;
    private static final int DOUBLE_DIGITS = 15;

    private final NumberPattern pattern;
    /** The rounded absolute value, with its decimal point. */
    private final String digits;

    private final boolean isNegative;
    private final int scale;
    /** The number of leading digit positions that {@code digits} does not fill. */
    private final int paddingCount;
    /** FM omits the zeros of {@code digits} from this index on. */
    private final int significantLength;
    /** Empty with FM, otherwise a space. */
    private final String blank;

    private final StringBuilder output = new StringBuilder();
    private boolean needsLeadingSign;
    private boolean isAfterDigit;
    private int position;

    private NumberFormatting(NumberPattern pattern, String magnitude, int scale, boolean isNegative) {
        int integerLength = magnitude.contains(".") ? magnitude.indexOf('.') : magnitude.length();
        this.pattern = pattern;
        this.scale = scale;
        this.isNegative = isNegative;
        this.digits = integerLength > pattern.getIntegerDigitCount()
                ? "#".repeat(pattern.getIntegerDigitCount()) + "." + "#".repeat(scale)
                : magnitude;
        this.paddingCount = Math.max(0, pattern.getIntegerDigitCount() - integerLength);
        this.blank = pattern.hasKeyword("FM") ? "" : " ";
        this.significantLength = blank.isEmpty() && digits.contains(".")
                ? Math.max(
                        CharMatcher.is('0').trimTrailingFrom(digits).length(),
                        pattern.getZeroEndIndex() - paddingCount + 1)
                : Integer.MAX_VALUE;
        this.needsLeadingSign = !pattern.hasKeyword("MI") && !pattern.hasKeyword("SG");
    }

    static void defineAll(Registry registry) {
        registry.define("to_char(T, text) -> text for T in int4, int8, numeric, float4, float8")
                .withJava(call -> formatNumber(
                        (Number) call.getValue(0),
                        call.getType(0).kind(),
                        NumberPattern.parsePattern(call.getText(1))));
        registry.define("to_number(text, text) -> numeric")
                .withFailureRule(FailureRule.PARTIAL)
                .withJava(call -> call.getText(1).isEmpty()
                        ? null
                        : NumberParsing.parseNumber(call.getText(0), NumberPattern.parsePattern(call.getText(1))));
    }

    /** Returns ST, ND, RD or TH in the letter case of {@code keyword}, or nothing if that is empty. */
    static String formatOrdinalSuffix(long value, String keyword) {
        if (keyword.isEmpty()) {
            return "";
        }
        long lastDigit = Math.abs(value) % 100 / 10 == 1 ? 0 : Math.abs(value) % 10;
        String suffix = lastDigit < 1 || lastDigit > 3
                ? "TH"
                : List.of("ST", "ND", "RD").get((int) lastDigit - 1);
        return keyword.equals("TH") ? suffix : suffix.toLowerCase(Locale.ROOT);
    }

    private static String formatNumber(Number number, TypeKind kind, NumberPattern pattern) {
        if (pattern.hasKeyword("EEEE")) {
            return formatScientific(number, kind, pattern);
        }
        int scale = pattern.getFractionDigitCount();
        if (!(number instanceof Double)) {
            BigDecimal value = convertExactly(number)
                    .movePointRight(pattern.getShiftDigitCount())
                    .setScale(scale, RoundingMode.HALF_UP);
            return new NumberFormatting(pattern, value.abs().toPlainString(), scale, value.signum() < 0)
                    .writeElements(value.doubleValue());
        }
        double factor = Math.pow(10, pattern.getShiftDigitCount());
        double value =
                kind == TypeKind.REAL ? (double) (number.floatValue() * (float) factor) : number.doubleValue() * factor;
        int maxDigitCount = kind == TypeKind.REAL ? REAL_DIGITS : DOUBLE_DIGITS;
        scale = Math.min(
                scale, Math.max(0, maxDigitCount - formatMagnitude(value, 0).length()));
        return new NumberFormatting(pattern, formatMagnitude(value, scale), scale, Double.compare(value, 0) < 0)
                .writeElements(Math.rint(value));
    }

    private static BigDecimal convertExactly(Number number) {
        return number instanceof Double value ? new BigDecimal(value) : new BigDecimal(number.toString());
    }

    private static String formatMagnitude(double value, int scale) {
        return Double.isFinite(value)
                ? new BigDecimal(value)
                        .abs()
                        .setScale(scale, RoundingMode.HALF_EVEN)
                        .toPlainString()
                : Double.toString(Math.abs(value));
    }

    private static String formatScientific(Number number, TypeKind kind, NumberPattern pattern) {
        int scale = pattern.getFractionDigitCount();
        if (number instanceof Double value && !Double.isFinite(value)) {
            return " " + "#".repeat(pattern.getIntegerDigitCount()) + "." + "#".repeat(scale + "e+00".length());
        }
        // PostgreSQL takes the exponent of an exact value before rounding, so that its significand can be 10.
        boolean isExact = kind == TypeKind.NUMERIC || kind == TypeKind.BIGINT;
        BigDecimal magnitude = convertExactly(number)
                .abs(isExact ? MathContext.UNLIMITED : new MathContext(scale + 1, RoundingMode.HALF_EVEN));
        int exponent = magnitude.signum() == 0 ? 0 : magnitude.precision() - magnitude.scale() - 1;
        return (Double.compare(number.doubleValue(), 0) < 0 ? "-" : " ")
                + magnitude
                        .movePointLeft(exponent)
                        .setScale(scale, RoundingMode.HALF_UP)
                        .toPlainString()
                + String.format(Locale.ROOT, "e%+03d", exponent);
    }

    private String writeElements(double roundedValue) {
        for (NumberPattern.Element element : pattern.getElements()) {
            switch (element.keyword()) {
                case "" -> output.append(element.text());
                case "9", "0", "." -> {
                    if (!pattern.hasKeyword("RN")
                            && !writePosition(element.keyword().equals("0"))) {
                        return output.toString();
                    }
                }
                case "," -> output.append(isAfterDigit ? "," : blank);
                case "L" -> output.append(' ');
                case "MI" -> output.append(isNegative ? "-" : blank);
                case "PL" -> output.append(isNegative ? blank : "+");
                case "SG" -> output.append(getSign());
                case "TH" -> writeOrdinalSuffix(element.text());
                case "RN" -> {
                    String numeral = RomanNumerals.formatNumeral((int) roundedValue);
                    output.repeat(blank, RomanNumerals.MAX_LENGTH - numeral.length())
                            .append(element.text().equals("RN") ? numeral : numeral.toLowerCase(Locale.ROOT));
                }
                default -> {}
            }
        }
        return output.toString();
    }

    /** Returns false if the position is beyond the precision of a floating-point value, where PostgreSQL's output ends. */
    private boolean writePosition(boolean keepsZero) {
        int digitIndex = position - paddingCount;
        boolean isLoneZero =
                digitIndex <= 0 && digits.startsWith("0.") && pattern.getFirstZeroIndex() == Integer.MAX_VALUE;
        boolean omitsZero = isLoneZero && significantLength > "0.".length();
        boolean isBlank = omitsZero || (digitIndex < 0 && position < pattern.getFirstZeroIndex());
        if (needsLeadingSign && !isBlank) {
            writeLeadingSign();
        }
        isAfterDigit = false;
        if (isBlank) {
            output.append(blank);
        } else if (digitIndex < significantLength || keepsZero) {
            if (digitIndex >= digits.length()) {
                return false;
            }
            char symbol = digitIndex < 0 ? '0' : digits.charAt(digitIndex);
            output.append(symbol);
            isAfterDigit = symbol != '.' && !isLoneZero;
        }
        if (++position == pattern.getIntegerDigitCount() + (pattern.hasKeyword(".") ? 1 : 0) + scale) {
            writeTrailingSign();
        }
        return true;
    }

    private void writeLeadingSign() {
        if (pattern.hasKeyword("S")) {
            output.append(pattern.hasLeadingSign() ? getSign() : "");
        } else {
            output.append(!isNegative ? blank : pattern.hasKeyword("PR") ? "<" : "-");
        }
        needsLeadingSign = false;
    }

    private void writeTrailingSign() {
        if (pattern.hasKeyword("PR")) {
            output.append(isNegative ? ">" : blank);
        } else if (pattern.hasKeyword("S") && !pattern.hasLeadingSign()) {
            output.append(getSign());
        }
    }

    private void writeOrdinalSuffix(String keyword) {
        if (isNegative || digits.startsWith("#") || pattern.hasKeyword(".") || pattern.hasKeyword("RN")) {
            return;
        }
        Integer lastDigits = Ints.tryParse(digits.substring(Math.max(0, digits.length() - 2)));
        if (lastDigits == null) {
            throw new WharfException(SqlState.INVALID_TEXT_REPRESENTATION, "\"" + digits + "\" is not a number");
        }
        output.append(formatOrdinalSuffix(lastDigits, keyword));
    }

    private String getSign() {
        return isNegative ? "-" : "+";
    }
}
