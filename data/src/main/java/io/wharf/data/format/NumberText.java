package io.wharf.data.format;

import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.Numerics;
import io.wharf.data.SqlType;
import io.wharf.data.TypeKind;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The text format of booleans and numbers. */
final class NumberText {
    private static final Pattern INTEGER = Pattern.compile(
            "([+-]?)(?:(\\d++(?:_\\d++)*+)|0[xX]((?:_?\\p{XDigit}++)++)|0[oO]((?:_?[0-7]++)++)|0[bB]((?:_?[01]++)++))");
    private static final int[] RADIXES = {10, 16, 8, 2};
    private static final Pattern DECIMAL = Pattern.compile(
            "[+-]?(\\d++(?:_\\d++)*+(?:\\.(?:\\d++(?:_\\d++)*+)?)?|\\.\\d++(?:_\\d++)*+)(?:[eE][+-]?\\d++(?:_\\d++)*+)?");
    private static final Pattern NON_FINITE =
            Pattern.compile("([+-]?)(?:(nan)|inf|infinity)", Pattern.CASE_INSENSITIVE);
    private static final int MAX_NUMERIC_INTEGER_DIGITS = 131_072;

    private NumberText() {}

    static boolean parseBoolean(String text) {
        String word = TextFormat.WHITE_SPACE.trimFrom(text).toLowerCase(Locale.ROOT);
        if (!word.isEmpty()) {
            if ("true".startsWith(word) || "yes".startsWith(word) || word.equals("on") || word.equals("1")) {
                return true;
            }
            if ("false".startsWith(word)
                    || "no".startsWith(word)
                    || word.equals("off")
                    || word.equals("of")
                    || word.equals("0")) {
                return false;
            }
        }
        throw TextFormat.createSyntaxError(TypeKind.BOOLEAN, text);
    }

    static long parseInteger(String text, TypeKind kind) {
        BigInteger value = findInteger(TextFormat.WHITE_SPACE.trimFrom(text));
        if (value == null) {
            throw TextFormat.createSyntaxError(kind, text);
        }
        if (kind == TypeKind.OID && value.bitLength() < Integer.SIZE) {
            return Integer.toUnsignedLong(value.intValue());
        }
        if (value.bitLength() >= Long.SIZE || !Numerics.isInRange(value.longValue(), kind)) {
            throw new WharfException(
                    SqlState.NUMERIC_VALUE_OUT_OF_RANGE,
                    "value \"" + text + "\" is out of range for type " + kind.getDisplayName());
        }
        return value.longValue();
    }

    static BigDecimal parseNumeric(String text) {
        String trimmed = TextFormat.WHITE_SPACE.trimFrom(text);
        if (!DECIMAL.matcher(trimmed).matches()) {
            BigInteger integer = findInteger(trimmed);
            if (integer != null) {
                return new BigDecimal(integer);
            }
            throw NON_FINITE.matcher(trimmed).matches()
                    ? Numerics.createNonFiniteError()
                    : TextFormat.createSyntaxError(TypeKind.NUMERIC, text);
        }
        checkLength(trimmed);
        try {
            return checkNumericRange(new BigDecimal(trimmed.replace("_", "")));
        } catch (NumberFormatException exponentOverflow) {
            throw createNumericOverflow();
        }
    }

    static BigDecimal checkNumericRange(BigDecimal value) {
        if (value.scale() > SqlType.MAX_NUMERIC_SCALE
                || (long) value.precision() - value.scale() > MAX_NUMERIC_INTEGER_DIGITS) {
            throw createNumericOverflow();
        }
        return value;
    }

    static double parseFloat(String text, TypeKind kind) {
        String trimmed = TextFormat.WHITE_SPACE.trimFrom(text);
        Matcher decimal = DECIMAL.matcher(trimmed);
        if (!decimal.matches() || trimmed.indexOf('_') >= 0) {
            Matcher nonFinite = NON_FINITE.matcher(trimmed);
            if (!nonFinite.matches()) {
                throw TextFormat.createSyntaxError(kind, text);
            }
            return nonFinite.group(2) != null ? Double.NaN : Double.parseDouble(nonFinite.group(1) + "Infinity");
        }
        double value = kind == TypeKind.REAL ? Float.parseFloat(trimmed) : Double.parseDouble(trimmed);
        if (Double.isInfinite(value) || (value == 0 && decimal.group(1).chars().anyMatch(digit -> digit > '0'))) {
            throw new WharfException(
                    SqlState.NUMERIC_VALUE_OUT_OF_RANGE,
                    "\"" + text + "\" is out of range for type " + kind.getDisplayName());
        }
        return value;
    }

    static void writeInteger(long value, OutputBuffer output) {
        if (value == Long.MIN_VALUE) {
            output.writeText(Long.toString(value));
        } else {
            writeShortNumeric(value, 0, output);
        }
    }

    static void writeShortNumeric(long unscaledValue, int scale, OutputBuffer output) {
        if (unscaledValue < 0) {
            output.writeByte('-');
        }
        long magnitude = Math.abs(unscaledValue);
        if (scale == 0) {
            output.writeDigits(magnitude, 1);
            return;
        }
        long unit = Math.powExact(10L, scale);
        output.writeDigits(magnitude / unit, 1);
        output.writeByte('.');
        output.writeDigits(magnitude % unit, scale);
    }

    /** Returns the shortest text that reads back as {@code value}. */
    static String formatFloat(double value, TypeKind kind) {
        if (!Double.isFinite(value)) {
            return Double.toString(value);
        }
        if (Math.abs(value) >= 1e-3 && Math.abs(value) < 1e6) {
            // Java also uses plain notation in this range.
            String text = kind == TypeKind.REAL ? Float.toString((float) value) : Double.toString(value);
            return text.endsWith(".0") ? text.substring(0, text.length() - 2) : text;
        }
        String sign = Math.copySign(1, value) < 0 ? "-" : "";
        BigDecimal decimal =
                findShortestDecimal(Math.abs(value), kind == TypeKind.REAL).stripTrailingZeros();
        int exponent = decimal.precision() - decimal.scale() - 1;
        if (exponent >= -4 && exponent < (kind == TypeKind.REAL ? 6 : 15)) {
            return sign + decimal.toPlainString();
        }
        return sign
                + decimal.scaleByPowerOfTen(-exponent).toPlainString()
                + (exponent < 0 ? "e-" : "e+")
                + (Math.abs(exponent) < 10 ? "0" : "")
                + Math.abs(exponent);
    }

    /**
     * Java's shortest form differs from PostgreSQL's for subnormal values, where it has at least two digits, and for
     * large ones, where it may lie exactly halfway to the adjacent float. Those take the exact search.
     */
    private static BigDecimal findShortestDecimal(double value, boolean real) {
        if (value == 0
                || (real
                        ? value >= Float.MIN_NORMAL && value < 0x1p24
                        : value >= Double.MIN_NORMAL && value < 0x1p53)) {
            return new BigDecimal(real ? Float.toString((float) value) : Double.toString(value));
        }
        BigDecimal exact = new BigDecimal(value);
        BigDecimal gapAbove = new BigDecimal(real ? Math.ulp((float) value) : Math.ulp(value));
        BigDecimal gapBelow =
                exact.subtract(new BigDecimal(real ? Math.nextDown((float) value) : Math.nextDown(value)));
        for (int digitCount = 1; ; digitCount++) {
            BigDecimal candidate = exact.round(new MathContext(digitCount, RoundingMode.HALF_EVEN));
            BigDecimal doubledError = candidate.subtract(exact).multiply(BigDecimal.TWO);
            if (doubledError.abs().compareTo(doubledError.signum() > 0 ? gapAbove : gapBelow) < 0) {
                return candidate;
            }
        }
    }

    private static @Nullable BigInteger findInteger(String text) {
        Matcher matcher = INTEGER.matcher(text);
        if (!matcher.matches()) {
            return null;
        }
        checkLength(text);
        int radixIndex = 0;
        while (matcher.group(radixIndex + 2) == null) {
            radixIndex++;
        }
        return new BigInteger(matcher.group(1) + matcher.group(radixIndex + 2).replace("_", ""), RADIXES[radixIndex]);
    }

    /** Parsing takes time quadratic in the length. */
    private static void checkLength(String text) {
        if (text.length() > MAX_NUMERIC_INTEGER_DIGITS + SqlType.MAX_NUMERIC_SCALE) {
            throw createNumericOverflow();
        }
    }

    private static WharfException createNumericOverflow() {
        return new WharfException(SqlState.NUMERIC_VALUE_OUT_OF_RANGE, "value overflows numeric format");
    }
}
