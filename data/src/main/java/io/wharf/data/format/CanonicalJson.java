package io.wharf.data.format;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Converts the JSON that programs usually write to the normal form of jsonb, from bytes and without a tree. Any other text,
 * valid or not, is left to {@link JsonText}: an exponent, a negated zero, a Unicode escape, an escape in a key, a repeated key.
 */
final class CanonicalJson {
    private static final int MAX_DEPTH = 16;
    private static final int MAX_NUMBER_LENGTH = 40;

    /** Offsets in the output of one {@code "key": value}. */
    private record Member(int start, int keyEnd, int end) {}

    private final byte[] bytes;
    private final int end;
    private final OutputBuffer output;
    private int index;

    private CanonicalJson(byte[] bytes, int start, int end) {
        this.bytes = bytes;
        this.index = start;
        this.end = end;
        this.output = new OutputBuffer(end - start + 32);
    }

    /** Returns the normal form of the valid UTF-8 in {@code [start, end)}, or null if its spelling is not canonical. */
    static @Nullable OutputBuffer normalizeJson(byte[] bytes, int start, int end) {
        CanonicalJson parser = new CanonicalJson(bytes, start, end);
        return parser.copyValue(0) && parser.index == end ? parser.output : null;
    }

    private boolean copyValue(int depth) {
        skipWhitespace();
        boolean copied = switch (peekByte()) {
            case '{' -> depth < MAX_DEPTH && copyObject(depth + 1);
            case '[' -> depth < MAX_DEPTH && copyArray(depth + 1);
            case '"' -> copyString(true);
            case 't' -> copyKeyword("true");
            case 'f' -> copyKeyword("false");
            case 'n' -> copyKeyword("null");
            default -> copyNumber();
        };
        skipWhitespace();
        return copied;
    }

    private boolean copyObject(int depth) {
        output.writeByte(bytes[index++]);
        if (copyPunctuation('}')) {
            return true;
        }
        List<Member> members = new ArrayList<>();
        do {
            int start = output.size();
            skipWhitespace();
            if (peekByte() != '"' || !copyString(false)) {
                return false;
            }
            int keyEnd = output.size();
            if (!copyPunctuation(':') || !copyValue(depth)) {
                return false;
            }
            members.add(new Member(start, keyEnd, output.size()));
        } while (copyPunctuation(','));
        return (areKeysAscending(members) || sortMembers(members)) && copyPunctuation('}');
    }

    /** Returns false if a key is repeated. */
    private boolean sortMembers(List<Member> members) {
        int start = members.getFirst().start;
        members.sort(this::compareKeys);
        if (!areKeysAscending(members)) {
            return false;
        }
        byte[] unsorted = Arrays.copyOfRange(output.getBytes(), start, output.size());
        output.truncate(start);
        for (Member member : members) {
            if (output.size() > start) {
                output.writeByte(',');
                output.writeByte(' ');
            }
            output.writeBytes(unsorted, member.start - start, member.end - member.start);
        }
        return true;
    }

    private boolean areKeysAscending(List<Member> members) {
        for (int memberIndex = 1; memberIndex < members.size(); memberIndex++) {
            if (compareKeys(members.get(memberIndex - 1), members.get(memberIndex)) >= 0) {
                return false;
            }
        }
        return true;
    }

    private int compareKeys(Member left, Member right) {
        int order = Integer.compare(left.keyEnd - left.start, right.keyEnd - right.start);
        return order != 0
                ? order
                : Arrays.compareUnsigned(
                        output.getBytes(), left.start, left.keyEnd, output.getBytes(), right.start, right.keyEnd);
    }

    private boolean copyArray(int depth) {
        output.writeByte(bytes[index++]);
        if (copyPunctuation(']')) {
            return true;
        }
        do {
            if (!copyValue(depth)) {
                return false;
            }
        } while (copyPunctuation(','));
        return copyPunctuation(']');
    }

    private boolean copyString(boolean allowsEscapes) {
        int start = index++;
        for (int next = peekByte(); next != '"'; next = peekByte()) {
            index++;
            if (next == '\\' && allowsEscapes && JsonText.ESCAPE_LETTERS.indexOf(peekByte()) >= 0) {
                index++;
            } else if (next < ' ' || next == '\\') {
                return false;
            }
        }
        output.writeBytes(bytes, start, ++index - start);
        return true;
    }

    private boolean copyNumber() {
        int start = index;
        index += peekByte() == '-' ? 1 : 0;
        int firstDigitIndex = index;
        boolean nonZero = skipDigits();
        if (index == firstDigitIndex || (bytes[firstDigitIndex] == '0' && index > firstDigitIndex + 1)) {
            return false;
        }
        if (peekByte() == '.') {
            index++;
            nonZero |= skipDigits();
        }
        output.writeBytes(bytes, start, index - start);
        return bytes[index - 1] != '.' && index - start <= MAX_NUMBER_LENGTH && (nonZero || start == firstDigitIndex);
    }

    /** Returns whether a digit is not 0. */
    private boolean skipDigits() {
        boolean nonZero = false;
        for (int next = peekByte(); next >= '0' && next <= '9'; next = peekByte()) {
            nonZero |= next != '0';
            index++;
        }
        return nonZero;
    }

    private boolean copyKeyword(String keyword) {
        for (int offset = 0; offset < keyword.length(); offset++) {
            if (peekByte() != keyword.charAt(offset)) {
                return false;
            }
            output.writeByte(bytes[index++]);
        }
        return true;
    }

    private boolean copyPunctuation(char expected) {
        skipWhitespace();
        if (peekByte() != expected) {
            return false;
        }
        output.writeByte(bytes[index++]);
        if (expected == ',' || expected == ':') {
            output.writeByte(' ');
        }
        return true;
    }

    private void skipWhitespace() {
        for (int next = peekByte(); next == ' ' || next == '\n' || next == '\t' || next == '\r'; next = peekByte()) {
            index++;
        }
    }

    /** Returns 0 at the end. */
    private int peekByte() {
        return index < end ? bytes[index] & 0xFF : 0;
    }
}
