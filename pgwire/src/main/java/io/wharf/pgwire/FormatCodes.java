package io.wharf.pgwire;

import io.wharf.common.SqlState;
import io.wharf.common.WharfException;

/** Says which parameters or result columns of a Bind message are binary. One code applies to all of them. */
final class FormatCodes {
    static final FormatCodes ALL_TEXT = new FormatCodes(new boolean[] {false});

    private final boolean[] binaryFlags;

    private FormatCodes(boolean[] binaryFlags) {
        this.binaryFlags = binaryFlags;
    }

    /** Reads the codes for {@code valueCount} values. */
    static FormatCodes readCodes(MessageReader reader, int valueCount, String valueName) {
        boolean[] binaryFlags = new boolean[reader.readUnsignedShort()];
        if (binaryFlags.length > 1 && binaryFlags.length != valueCount) {
            throw MessageReader.createViolation("bind message has %d formats but the statement has %d %s"
                    .formatted(binaryFlags.length, valueCount, valueName));
        }
        for (int index = 0; index < binaryFlags.length; index++) {
            int code = reader.readUnsignedShort();
            if (code > 1) {
                throw new WharfException(SqlState.INVALID_PARAMETER_VALUE, "unsupported format code: " + code);
            }
            binaryFlags[index] = code == 1;
        }
        return binaryFlags.length == 0 ? ALL_TEXT : new FormatCodes(binaryFlags);
    }

    boolean isBinary(int index) {
        return binaryFlags[binaryFlags.length == 1 ? 0 : index];
    }
}
