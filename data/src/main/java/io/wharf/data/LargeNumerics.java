package io.wharf.data;

import com.google.common.base.CharMatcher;
import com.google.common.base.Strings;
import java.math.BigDecimal;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Encodes the numerics beyond the range of {@code numeric(38, 20)} as texts of the same order. The code of a negative number sorts before
 * any text of digits, and that of a positive one after it.
 */
public final class LargeNumerics {
    public static final int MAX_INTEGER_DIGITS = 1000;

    /** The greatest {@code numeric(38, 20)}. */
    public static final BigDecimal LIMIT = new BigDecimal("999999999999999999.99999999999999999999");

    private static final int LIMIT_INTEGER_DIGITS = LIMIT.precision() - LIMIT.scale();
    private static final int LENGTH_DIGITS = 4;

    private LargeNumerics() {}

    /** The negated {@link #LIMIT} counts as large, so that it sorts after the numbers below it. */
    public static boolean isLarge(BigDecimal numeric) {
        long integerDigits = (long) numeric.precision() - numeric.scale();
        return integerDigits == LIMIT_INTEGER_DIGITS
                ? numeric.negate().compareTo(LIMIT) >= 0
                : integerDigits > LIMIT_INTEGER_DIGITS && numeric.signum() != 0;
    }

    /** Returns whether {@code boxedValue}, or one of its elements, is a large numeric. */
    public static boolean containsLarge(@Nullable Object boxedValue) {
        return boxedValue instanceof List<?> elements
                ? elements.stream().anyMatch(LargeNumerics::containsLarge)
                : boxedValue instanceof BigDecimal numeric && isLarge(numeric);
    }

    /** The code has the number of integer digits and the significant digits. For a negative number they are complemented, and followed by a greater character. */
    public static String encodeNumeric(BigDecimal numeric) {
        String digits = Strings.padStart(Integer.toString(numeric.precision() - numeric.scale()), LENGTH_DIGITS, '0')
                + CharMatcher.is('0')
                        .trimTrailingFrom(numeric.unscaledValue().abs().toString());
        return numeric.signum() > 0 ? "p" + digits : "-" + complementDigits(digits) + "~";
    }

    public static boolean isCode(String text) {
        return !text.isEmpty() && !Character.isDigit(text.charAt(0));
    }

    public static BigDecimal decodeNumeric(String code) {
        boolean isNegative = code.startsWith("-");
        String digits = isNegative ? complementDigits(code.substring(1, code.length() - 1)) : code.substring(1);
        return new BigDecimal(
                (isNegative ? "-." : ".") + digits.substring(LENGTH_DIGITS) + "e" + digits.substring(0, LENGTH_DIGITS));
    }

    private static String complementDigits(String digits) {
        char[] complement = new char[digits.length()];
        for (int index = 0; index < complement.length; index++) {
            complement[index] = (char) ('0' + '9' - digits.charAt(index));
        }
        return new String(complement);
    }
}
