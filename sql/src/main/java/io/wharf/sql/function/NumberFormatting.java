package io.wharf.sql.function;

import com.google.common.base.Strings;
import io.wharf.common.WharfException;
import io.wharf.data.Numerics;
import io.wharf.data.SqlType;
import io.wharf.data.format.TextFormat;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** {@code to_char} of a number, and {@code to_number}, for patterns of digits, separators, one sign and literal text. */
final class NumberFormatting {
    private static final String LITERAL = "((?:\"[^\"]*\"|[^\\p{Alnum},.\"])*)";
    private static final Pattern PATTERN = Pattern.compile(
            "(FM)?" + LITERAL
                    + "(S)?(?<integer>[90,G]*)(?:(?<point>[.D])(?<fraction>[90]*))?(?<sign>S|MI)?(?<ordinal>TH)?"
                    + LITERAL + "(?<fill>FM)?",
            Pattern.CASE_INSENSITIVE);
    private static final int FLOAT_DIGITS = 15;
    private static final int PREFIX_GROUP = 2;
    private static final int LEADING_SIGN_GROUP = 3;
    private static final int SUFFIX_GROUP = 9;

    private NumberFormatting() {}

    static void defineAll(Registry registry) {
        registry.define("to_char(T, text) -> text for T in int4, int8, numeric, float8")
                .withJava(call -> formatNumber(call.getValue(0), call.getText(1)));
        registry.define("to_number(text, text) -> numeric")
                .withJava(call -> parseNumber(call.getText(0), call.getText(1)));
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

    private static Matcher parsePattern(String pattern) {
        Matcher matcher = PATTERN.matcher(pattern);
        if (!matcher.matches()) {
            throw WharfException.createUnsupported("the number pattern \"" + pattern + "\"");
        }
        return matcher;
    }

    private static String formatNumber(Object number, String pattern) {
        Matcher parts = parsePattern(pattern);
        boolean padded = parts.group(1) == null && parts.group("fill") == null;
        String integerPattern = parts.group("integer");
        String fractionPattern = Strings.nullToEmpty(parts.group("fraction"));
        if (countDigits(integerPattern) + fractionPattern.length() == 0) {
            return pattern.replace("\"", "");
        }
        int maxScale = number instanceof Double
                ? Math.max(0, FLOAT_DIGITS - roundNumber(number, 0).precision())
                : Integer.MAX_VALUE;
        BigDecimal value = roundNumber(number, Math.min(fractionPattern.length(), maxScale));
        String digits = Strings.padStart(value.unscaledValue().abs().toString(), value.scale(), '0');
        String integerDigits = digits.substring(0, digits.length() - value.scale());
        String fractionDigits = digits.substring(integerDigits.length());
        if (integerDigits.length() > countDigits(integerPattern)) {
            integerDigits = "#".repeat(countDigits(integerPattern));
            fractionDigits = "#".repeat(value.scale());
        }
        while (!padded
                && fractionDigits.endsWith("0")
                && fractionDigits.length() > fractionPattern.lastIndexOf('0') + 1) {
            fractionDigits = fractionDigits.substring(0, fractionDigits.length() - 1);
        }
        String integerText = fillIntegerPattern(
                integerPattern, integerDigits.isEmpty() && fractionDigits.isEmpty() ? "0" : integerDigits);
        String body = integerText.stripLeading() + (parts.group("point") == null ? "" : "." + fractionDigits);
        String padding = padded
                ? " ".repeat(integerText.length() - integerText.stripLeading().length())
                : "";
        return parts.group(PREFIX_GROUP).replace("\"", "")
                + padding
                + addSign(body, value.signum() < 0, parts, padded)
                + formatOrdinalSuffix(
                        value.longValue(),
                        value.signum() < 0 || value.scale() > 0 ? "" : Strings.nullToEmpty(parts.group("ordinal")))
                + parts.group(SUFFIX_GROUP).replace("\"", "");
    }

    private static BigDecimal roundNumber(Object number, int scale) {
        if (number instanceof Double value && !Double.isFinite(value)) {
            throw Numerics.createNonFiniteError();
        }
        return number instanceof Double value
                ? new BigDecimal(value).setScale(scale, RoundingMode.HALF_EVEN)
                : new BigDecimal(number.toString()).setScale(scale, RoundingMode.HALF_UP);
    }

    private static int countDigits(String pattern) {
        return (int) pattern.chars().filter(Character::isDigit).count();
    }

    /** Leading positions are blank, except from the first 0 of the pattern onwards. */
    private static String fillIntegerPattern(String pattern, String digits) {
        int zeroIndex = pattern.indexOf('0');
        String zeroPadded =
                Strings.padStart(digits, zeroIndex < 0 ? 0 : countDigits(pattern.substring(zeroIndex)), '0');
        int remainingCount = zeroPadded.length();
        char[] result = new char[pattern.length()];
        for (int index = result.length - 1; index >= 0; index--) {
            if (remainingCount == 0) {
                result[index] = ' ';
            } else {
                result[index] = Character.isDigit(pattern.charAt(index)) ? zeroPadded.charAt(--remainingCount) : ',';
            }
        }
        return new String(result);
    }

    private static String addSign(String body, boolean isNegative, Matcher parts, boolean padded) {
        String trailingSign = parts.group("sign");
        boolean showsPlus = parts.group(LEADING_SIGN_GROUP) != null || "S".equalsIgnoreCase(trailingSign);
        String sign = isNegative ? "-" : showsPlus ? "+" : padded ? " " : "";
        return trailingSign == null ? sign + body : body + sign;
    }

    /** Reads at most as many integer and fractional digits as the pattern has, and skips other characters. */
    private static BigDecimal parseNumber(String text, String pattern) {
        Matcher parts = parsePattern(pattern.replaceFirst("^[Ll]", "\\$"));
        String[] fields = text.replaceAll("[^0-9.]", "").split("\\.", -1);
        String fraction = fields.length > 1 && parts.group("point") != null ? fields[1] : "";
        String digits = StringFunctions.sliceText(fields[0], 0, countDigits(parts.group("integer")));
        fraction = StringFunctions.sliceText(
                fraction, 0, Strings.nullToEmpty(parts.group("fraction")).length());
        if (digits.length() < fields[0].length()) {
            throw WharfException.createUnsupported("to_number with more digits than its pattern");
        }
        return (BigDecimal) TextFormat.parseValue(
                (text.contains("-") ? "-" : "") + digits + (fraction.isEmpty() ? "" : "." + fraction),
                SqlType.NUMERIC,
                ZoneOffset.UTC);
    }
}
