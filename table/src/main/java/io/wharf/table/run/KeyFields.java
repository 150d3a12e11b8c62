package io.wharf.table.run;

import io.wharf.data.SqlType;
import io.wharf.data.VectorKind;
import io.wharf.data.vector.VectorBuilder;

/** Parses the keys of a {@link KeyWriter}. Each field starts with a tag, from which its length follows. */
public final class KeyFields {
    /** A key of at least this length is stored as its prefix of this length, a flag byte, and its SHA-256. */
    public static final int PREFIX_BYTES = 479;

    public static final int MAX_KEY_BYTES = PREFIX_BYTES + 1 + 32;

    static final int STRING_TAG = 0x02;
    static final int UUID_TAG = 0x03;

    /** An integer of n bytes has this tag plus n, or minus 1 minus n if it is negative. */
    static final int ZERO_TAG = 0x20;

    public static final int NULL_TAG = 0xFD;

    /** The whole key of a row for which an expression of the index fails. */
    static final int FAILURE_TAG = 0xFE;

    static final int ESCAPE = 1;

    private static final int UUID_BYTES = 16;

    private KeyFields() {}

    /** Returns whether {@link #decodeField} restores values of {@code type}. Other types lose the difference between equal values. */
    public static boolean isDecodable(SqlType type) {
        return type.getVectorKind() == VectorKind.LONG || type.getVectorKind() == VectorKind.BYTES;
    }

    /** Returns the offset after {@code fieldCount} fields from {@code offset}, or {@code end} if the key ends before that. */
    public static int skipFields(byte[] key, int offset, int end, int fieldCount) {
        int position = offset;
        for (int field = 0; field < fieldCount && position < end; field++) {
            int tag = Byte.toUnsignedInt(key[position++]);
            if (tag == STRING_TAG) {
                while (position < end && key[position] != 0) {
                    position++;
                }
                position++;
            } else if (tag < NULL_TAG) {
                position += tag == UUID_TAG ? UUID_BYTES : countIntegerBytes(tag);
            }
        }
        return Math.min(position, end);
    }

    /** Returns the length of the prefix of a stored key that is equal exactly if its first {@code fieldCount} fields are. */
    public static int measureIdentity(byte[] key, int keyLength, int fieldCount) {
        int length = skipFields(key, 0, keyLength, fieldCount);
        return length < PREFIX_BYTES ? length : keyLength;
    }

    public static boolean isFailure(byte[] key) {
        return key[0] == (byte) FAILURE_TAG;
    }

    /** Returns whether one of the {@code fieldCount} keys in an entry of a unique index is NULL. */
    public static boolean hasNull(byte[] key, int keyLength, int fieldCount) {
        if (keyLength == MAX_KEY_BYTES) {
            return key[PREFIX_BYTES] != 0;
        }
        for (int field = 0, offset = 0; field < fieldCount; field++, offset = skipFields(key, offset, keyLength, 1)) {
            if (key[offset] == (byte) NULL_TAG) {
                return true;
            }
        }
        return false;
    }

    /** Returns the length of a prefix of a stored key that orders it by at most its first {@code fieldCount} fields. */
    public static int measureOrder(byte[] key, int keyLength, int fieldCount) {
        return skipFields(key, 0, Math.min(keyLength, PREFIX_BYTES), fieldCount);
    }

    /** Appends the value of the complete field at {@code offset} to {@code output}. */
    public static void decodeField(byte[] key, int offset, VectorBuilder output) {
        int tag = Byte.toUnsignedInt(key[offset]);
        switch (tag) {
            case NULL_TAG -> output.appendNull();
            case UUID_TAG -> output.appendBytes(key, offset + 1, UUID_BYTES);
            case STRING_TAG -> {
                byte[] value = new byte[skipFields(key, offset, key.length, 1) - offset];
                int length = 0;
                for (int position = offset + 1; key[position] != 0; position++) {
                    value[length++] = key[position] == ESCAPE ? (byte) (key[++position] - 1) : key[position];
                }
                output.appendBytes(value, 0, length);
            }
            default -> {
                long value = tag < ZERO_TAG ? -1 : 0;
                for (int index = 1; index <= countIntegerBytes(tag); index++) {
                    value = value << Byte.SIZE | Byte.toUnsignedLong(key[offset + index]);
                }
                output.appendLong(value);
            }
        }
    }

    private static int countIntegerBytes(int tag) {
        return tag < ZERO_TAG ? ZERO_TAG - 1 - tag : tag - ZERO_TAG;
    }
}
