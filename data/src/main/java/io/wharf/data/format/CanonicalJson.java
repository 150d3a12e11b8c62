package io.wharf.data.format;

import io.wharf.data.vector.Indexes;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;

/**
 * Converts the JSON that programs usually write to the normal form of jsonb, from bytes and without a tree. Any other text,
 * valid or not, is left to {@link JsonText}: an exponent, a negated zero, a Unicode escape, an escape in a key, a repeated key.
 */
final class CanonicalJson {
    private static final int MAX_DEPTH = 16;
    private static final int MAX_NUMBER_LENGTH = 40;

    private static final int INITIAL_MEMBER_CAPACITY = 8;

    private final byte[] bytes;
    private final int end;
    private final byte[] output;
    private int index;
    private int outputIndex;

    /** For each member of the open objects, the output offsets of its start and of its key's end. */
    private int[] memberOffsets = new int[2 * INITIAL_MEMBER_CAPACITY];

    private int memberCount;

    private CanonicalJson(byte[] bytes, int start, int end, byte[] output, int outputOffset) {
        this.bytes = bytes;
        this.index = start;
        this.end = end;
        this.output = output;
        this.outputIndex = outputOffset;
    }

    /** Each added space follows a comma or a colon, and so at least two bytes of the text. */
    static int computeMaxLength(int textLength) {
        return textLength + textLength / 2;
    }

    /**
     * Writes the normal form of the valid UTF-8 in {@code [start, end)} at {@code outputOffset}, where {@code output} has
     * {@link #computeMaxLength} bytes. Returns its length, or -1 if the spelling is not canonical.
     */
    static int normalizeJson(byte[] bytes, int start, int end, byte[] output, int outputOffset) {
        CanonicalJson parser = new CanonicalJson(bytes, start, end, output, outputOffset);
        return parser.copyValue(0) && parser.peekToken() == 0 && parser.index == end
                ? parser.outputIndex - outputOffset
                : -1;
    }

    private boolean copyValue(int depth) {
        return switch (peekToken()) {
            case '{' -> depth < MAX_DEPTH && copyObject(depth + 1);
            case '[' -> depth < MAX_DEPTH && copyArray(depth + 1);
            case '"' -> copyString(true);
            case 't' -> copyKeyword("true");
            case 'f' -> copyKeyword("false");
            case 'n' -> copyKeyword("null");
            default -> copyNumber();
        };
    }

    private boolean copyObject(int depth) {
        copyByte();
        if (copyPunctuation('}')) {
            return true;
        }
        int firstMember = memberCount;
        boolean isSorted = true;
        do {
            int start = outputIndex;
            if (peekToken() != '"' || !copyString(false)) {
                return false;
            }
            int member = addMember(start);
            isSorted = isSorted && (member == firstMember || compareKeys(member - 1, member) < 0);
            if (!copySeparator(':') || !copyValue(depth)) {
                return false;
            }
        } while (copySeparator(','));
        boolean hasDistinctKeys = isSorted || sortMembers(firstMember);
        memberCount = firstMember;
        return hasDistinctKeys && copyPunctuation('}');
    }

    private int addMember(int start) {
        if (2 * memberCount == memberOffsets.length) {
            memberOffsets = Arrays.copyOf(memberOffsets, 2 * memberOffsets.length);
        }
        memberOffsets[2 * memberCount] = start;
        memberOffsets[2 * memberCount + 1] = outputIndex;
        return memberCount++;
    }

    /** Returns false if a key is repeated. */
    private boolean sortMembers(int firstMember) {
        int[] members = Indexes.createRange(firstMember, memberCount);
        IntArrays.quickSort(members, this::compareKeys);
        for (int rank = 1; rank < members.length; rank++) {
            if (compareKeys(members[rank - 1], members[rank]) == 0) {
                return false;
            }
        }
        int start = memberOffsets[2 * firstMember];
        byte[] unsorted = Arrays.copyOfRange(output, start, outputIndex);
        outputIndex = start;
        for (int member : members) {
            if (outputIndex > start) {
                output[outputIndex++] = ',';
                output[outputIndex++] = ' ';
            }
            int memberStart = memberOffsets[2 * member] - start;
            int memberEnd =
                    member == memberCount - 1 ? unsorted.length : memberOffsets[2 * member + 2] - start - ", ".length();
            System.arraycopy(unsorted, memberStart, output, outputIndex, memberEnd - memberStart);
            outputIndex += memberEnd - memberStart;
        }
        return true;
    }

    private int compareKeys(int leftMember, int rightMember) {
        int leftStart = memberOffsets[2 * leftMember];
        int leftEnd = memberOffsets[2 * leftMember + 1];
        int rightStart = memberOffsets[2 * rightMember];
        int rightEnd = memberOffsets[2 * rightMember + 1];
        int order = (leftEnd - leftStart) - (rightEnd - rightStart);
        return order != 0 ? order : Arrays.compareUnsigned(output, leftStart, leftEnd, output, rightStart, rightEnd);
    }

    private boolean copyArray(int depth) {
        copyByte();
        if (copyPunctuation(']')) {
            return true;
        }
        do {
            if (!copyValue(depth)) {
                return false;
            }
        } while (copySeparator(','));
        return copyPunctuation(']');
    }

    private boolean copyString(boolean allowsEscapes) {
        int start = index;
        for (int offset = start + 1; offset < end; offset++) {
            int next = bytes[offset] & 0xFF;
            if (next == '"') {
                index = offset + 1;
                copyBytesFrom(start);
                return true;
            }
            if (next < ' '
                    || (next == '\\'
                            && (!allowsEscapes
                                    || ++offset == end
                                    || JsonText.ESCAPE_LETTERS.indexOf(bytes[offset]) < 0))) {
                break;
            }
        }
        return false;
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
        copyBytesFrom(start);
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
            copyByte();
        }
        return true;
    }

    private boolean copySeparator(char expected) {
        if (!copyPunctuation(expected)) {
            return false;
        }
        output[outputIndex++] = ' ';
        index += peekByte() == ' ' ? 1 : 0;
        return true;
    }

    private boolean copyPunctuation(char expected) {
        if (peekToken() != expected) {
            return false;
        }
        copyByte();
        return true;
    }

    private void copyByte() {
        output[outputIndex++] = bytes[index++];
    }

    private void copyBytesFrom(int start) {
        System.arraycopy(bytes, start, output, outputIndex, index - start);
        outputIndex += index - start;
    }

    /** Skips white space, and returns the next byte. */
    private int peekToken() {
        int next = peekByte();
        while (next <= ' ' && (next == ' ' || next == '\n' || next == '\t' || next == '\r')) {
            index++;
            next = peekByte();
        }
        return next;
    }

    /** Returns 0 at the end. */
    private int peekByte() {
        return index < end ? bytes[index] & 0xFF : 0;
    }
}
