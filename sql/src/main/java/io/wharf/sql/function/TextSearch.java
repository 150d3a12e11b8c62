package io.wharf.sql.function;

/** Finds a substring in linear time. A function call cannot be cancelled, and {@link String#indexOf} is quadratic at worst. */
final class TextSearch {
    /** Up to this length, the JDK's vectorized search is faster than Knuth-Morris-Pratt. */
    private static final int MAX_SHORT_LENGTH = 32;

    private TextSearch() {}

    /** Like {@link String#indexOf(String, int)}. */
    static int findSubstring(String text, String substring, int startIndex) {
        if (substring.length() <= MAX_SHORT_LENGTH || substring.length() >= text.length() - startIndex) {
            return text.indexOf(substring, startIndex);
        }
        int[] borderLengths = new int[substring.length()];
        for (int index = 1; index < borderLengths.length; index++) {
            borderLengths[index] =
                    extendMatch(substring, borderLengths, borderLengths[index - 1], substring.charAt(index));
        }
        int matchLength = 0;
        for (int index = startIndex; index < text.length(); index++) {
            matchLength = extendMatch(substring, borderLengths, matchLength, text.charAt(index));
            if (matchLength == substring.length()) {
                return index + 1 - matchLength;
            }
        }
        return -1;
    }

    /** Returns the length of the longest prefix of {@code substring} that ends with {@code next} after a match of {@code matchLength}. */
    private static int extendMatch(String substring, int[] borderLengths, int matchLength, char next) {
        int length = matchLength;
        while (length > 0 && substring.charAt(length) != next) {
            length = borderLengths[length - 1];
        }
        return substring.charAt(length) == next ? length + 1 : 0;
    }
}
