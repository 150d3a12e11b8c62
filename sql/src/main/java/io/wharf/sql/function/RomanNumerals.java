package io.wharf.sql.function;

import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import java.util.List;
import java.util.Locale;

/** Converts between the integers from 1 to 3999 and Roman numerals in standard form. */
final class RomanNumerals {
    static final int MAX_LENGTH = 15;

    private static final int MAX_VALUE = 3999;
    private static final List<String> SYMBOLS =
            List.of("M", "CM", "D", "CD", "C", "XC", "L", "XL", "X", "IX", "V", "IV", "I");
    private static final List<Integer> VALUES = List.of(1000, 900, 500, 400, 100, 90, 50, 40, 10, 9, 5, 4, 1);

    private RomanNumerals() {}

    /** Returns number signs if {@code value} is out of range. */
    static String formatNumeral(int value) {
        if (value < 1 || value > MAX_VALUE) {
            return "#".repeat(MAX_LENGTH);
        }
        StringBuilder numeral = new StringBuilder();
        int remainder = value;
        for (int index = 0; index < SYMBOLS.size(); index++) {
            numeral.repeat(SYMBOLS.get(index), remainder / VALUES.get(index));
            remainder %= VALUES.get(index);
        }
        return numeral.toString();
    }

    /** Parses the numeral at the start of {@code text}, after any spaces. */
    static int parseNumeral(String text) {
        String numeral = text.toUpperCase(Locale.ROOT).replaceFirst("(?s)\\s*([IVXLCDM]{0,15}).*", "$1");
        int value = 0;
        int offset = 0;
        for (int index = 0; index < SYMBOLS.size(); index++) {
            while (numeral.startsWith(SYMBOLS.get(index), offset)) {
                value += VALUES.get(index);
                offset += SYMBOLS.get(index).length();
            }
        }
        if (!formatNumeral(value).equals(numeral)) {
            throw new WharfException(SqlState.INVALID_TEXT_REPRESENTATION, "invalid Roman numeral \"" + text + "\"");
        }
        return value;
    }
}
