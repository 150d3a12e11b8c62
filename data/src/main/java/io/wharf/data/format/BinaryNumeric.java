package io.wharf.data.format;

import io.wharf.data.Numerics;
import io.wharf.data.SqlType;
import io.wharf.data.vector.DecimalSlots;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.nio.ByteBuffer;

/** The binary format of numeric: word count, weight, sign and scale, followed by base-10,000 words. */
final class BinaryNumeric {
    private static final int BASE = 10_000;
    private static final int DIGITS_PER_WORD = 4;
    private static final int NEGATIVE = 0x4000;
    private static final int NON_FINITE = 0xC000;
    private static final int MAX_SCALE = 0x3FFF;
    private static final int MAX_WORDS_IN_LONG = 4;
    private static final int HEADER_BYTES = 4 * Short.BYTES;

    private BinaryNumeric() {}

    static BigDecimal readNumeric(ByteBuffer input) {
        int wordCount = input.getChar();
        int weight = input.getShort();
        int sign = input.getChar();
        int scale = input.getChar();
        if (sign >= NON_FINITE) {
            throw Numerics.createNonFiniteError();
        }
        if ((sign != 0 && sign != NEGATIVE) || scale > MAX_SCALE) {
            throw BinaryFormat.createFormatError(SqlType.NUMERIC);
        }
        BigDecimal value = readWords(input, wordCount)
                .scaleByPowerOfTen((weight - wordCount + 1) * DIGITS_PER_WORD)
                .setScale(scale, RoundingMode.DOWN);
        return sign == NEGATIVE ? value.negate() : value;
    }

    /** Returns the value as one of {@link DecimalSlots}, or NO_SLOT if only {@link #readNumeric} can read or reject it. */
    static long parseSlot(byte[] bytes, int offset, int length) {
        int wordCount = (length - HEADER_BYTES) / Short.BYTES;
        if (length < HEADER_BYTES
                || wordCount > MAX_WORDS_IN_LONG
                || length != HEADER_BYTES + Short.BYTES * readWord(bytes, offset)) {
            return DecimalSlots.NO_SLOT;
        }
        int sign = readWord(bytes, offset + 2 * Short.BYTES);
        int scale = readWord(bytes, offset + 3 * Short.BYTES);
        // The words, read as an integer, times 10 to this power are the unscaled value.
        int exponent = ((short) readWord(bytes, offset + Short.BYTES) - wordCount + 1) * DIGITS_PER_WORD + scale;
        if ((sign & ~NEGATIVE) != 0
                || exponent <= -DIGITS_PER_WORD
                || wordCount * DIGITS_PER_WORD + exponent > SqlType.MAX_SHORT_NUMERIC_PRECISION) {
            return DecimalSlots.NO_SLOT;
        }
        long value = 0;
        for (int index = offset + HEADER_BYTES; index < offset + length; index += Short.BYTES) {
            int word = readWord(bytes, index);
            if (word >= BASE) {
                return DecimalSlots.NO_SLOT;
            }
            value = value * BASE + word;
        }
        value = exponent < 0 ? value / Numerics.getPowerOfTen(-exponent) : value * Numerics.getPowerOfTen(exponent);
        return DecimalSlots.encodeSlot(sign == NEGATIVE ? -value : value, scale);
    }

    private static int readWord(byte[] bytes, int offset) {
        return (bytes[offset] & 0xFF) << Byte.SIZE | (bytes[offset + 1] & 0xFF);
    }

    static void writeNumeric(BigDecimal value, OutputBuffer output) {
        int weight = Numerics.computeWeight(value);
        BigDecimal magnitude = value.abs().stripTrailingZeros();
        int fractionWordCount = Math.ceilDiv(magnitude.scale(), DIGITS_PER_WORD);
        int wordCount = value.signum() == 0 ? 0 : weight + 1 + fractionWordCount;
        writeHeader(wordCount, weight, value.signum() < 0, Math.max(0, value.scale()), output);
        String digits =
                magnitude.scaleByPowerOfTen(fractionWordCount * DIGITS_PER_WORD).toPlainString();
        for (int end = digits.length() - (wordCount - 1) * DIGITS_PER_WORD;
                end <= digits.length();
                end += DIGITS_PER_WORD) {
            output.writeShort(Integer.parseInt(digits, Math.max(0, end - DIGITS_PER_WORD), end, 10));
        }
    }

    static void writeShortNumeric(long unscaledValue, int scale, OutputBuffer output) {
        if (unscaledValue == 0 || Math.abs(unscaledValue) > Long.MAX_VALUE / BASE / BASE) {
            writeNumeric(BigDecimal.valueOf(unscaledValue, scale), output);
            return;
        }
        int fractionWordCount = Math.ceilDiv(scale, DIGITS_PER_WORD);
        long words = Math.abs(unscaledValue) * Math.powExact(10L, fractionWordCount * DIGITS_PER_WORD - scale);
        for (; words % BASE == 0; words /= BASE) {
            fractionWordCount--;
        }
        long packedWords = 0;
        int wordCount = 0;
        for (; words != 0; words /= BASE) {
            packedWords = packedWords << Short.SIZE | words % BASE;
            wordCount++;
        }
        writeHeader(wordCount, wordCount - 1 - fractionWordCount, unscaledValue < 0, scale, output);
        for (int index = 0; index < wordCount; index++) {
            output.writeShort((int) (packedWords >>> (index * Short.SIZE)));
        }
    }

    private static void writeHeader(int wordCount, int weight, boolean negative, int scale, OutputBuffer output) {
        output.writeShort(wordCount);
        output.writeShort(weight);
        output.writeShort(negative ? NEGATIVE : 0);
        output.writeShort(scale);
    }

    private static BigDecimal readWords(ByteBuffer input, int wordCount) {
        if (wordCount > MAX_WORDS_IN_LONG) {
            int lowWordCount = wordCount / 2;
            return readWords(input, wordCount - lowWordCount)
                    .scaleByPowerOfTen(lowWordCount * DIGITS_PER_WORD)
                    .add(readWords(input, lowWordCount));
        }
        long value = 0;
        for (int index = 0; index < wordCount; index++) {
            int word = input.getChar();
            if (word >= BASE) {
                throw BinaryFormat.createFormatError(SqlType.NUMERIC);
            }
            value = value * BASE + word;
        }
        return BigDecimal.valueOf(value);
    }
}
