package io.wharf.sql.function;

import com.google.re2j.Pattern;
import java.util.BitSet;
import java.util.function.Function;
import java.util.stream.IntStream;

/** Tests a {@link RegexNode.Atom} at one offset of a text. */
@FunctionalInterface
interface RegexAtom {
    boolean matchesAt(String text, int offset);

    /** {@code compilePattern} compiles a pattern with the flags of the whole expression. */
    static RegexAtom compileAtom(RegexNode.Atom atom, Function<String, Pattern> compilePattern) {
        Pattern pattern = compilePattern.apply(atom.pattern());
        if (atom.isAssertion()) {
            Pattern withPreviousCharacter = compilePattern.apply("(?s:.)" + atom.pattern());
            return (text, offset) -> {
                int start = offset == 0 ? 0 : text.offsetByCodePoints(offset, -1);
                int end = offset == text.length() ? offset : text.offsetByCodePoints(offset, 1);
                return (offset == 0 ? pattern : withPreviousCharacter)
                        .matcher(text.substring(start, end))
                        .lookingAt();
            };
        }
        BitSet asciiMatches = new BitSet();
        IntStream.rangeClosed(0, Byte.MAX_VALUE)
                .filter(codePoint -> pattern.matches(Character.toString(codePoint)))
                .forEach(asciiMatches::set);
        return (text, offset) -> {
            int codePoint = text.codePointAt(offset);
            return codePoint <= Byte.MAX_VALUE
                    ? asciiMatches.get(codePoint)
                    : pattern.matches(Character.toString(codePoint));
        };
    }
}
