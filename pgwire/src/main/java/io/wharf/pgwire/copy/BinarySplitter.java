package io.wharf.pgwire.copy;

import io.wharf.common.WharfException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;

/** Splits the binary format: a header, then rows of a field count and length-prefixed fields, then a count of -1. */
final class BinarySplitter extends RowSplitter {
    static final String SIGNATURE = "PGCOPY\n\377\r\n\0";

    private static final int HEADER_LENGTH = SIGNATURE.length() + 2 * Integer.BYTES;

    private boolean headerRead;

    BinarySplitter(int columnCount) {
        super(columnCount);
    }

    /** The first call reads the header as a row without fields. */
    @Override
    int splitRow(byte[] bytes, int start, int limit, boolean endOfInput) {
        ByteBuffer input = ByteBuffer.wrap(bytes, start, limit - start);
        fieldCount = 0;
        int end = headerRead ? splitFields(input) : skipHeader(input);
        if (end == END_OF_DATA && input.hasRemaining()) {
            throw createFormatError("received copy data after EOF marker");
        }
        return end;
    }

    /** Includes the rest of the range after a malformed row or the end marker, for {@link #splitRow} to report. */
    @Override
    RowSpan findCompleteRows(byte[] bytes, int start, int limit) {
        BinarySplitter scanner = new BinarySplitter(fieldOffsets.length);
        scanner.headerRead = headerRead;
        int end = start;
        int rowCount = 0;
        try {
            for (int next; (next = scanner.splitRow(bytes, end, limit, false)) != INCOMPLETE; end = next) {
                if (next == END_OF_DATA) {
                    return new RowSpan(limit, rowCount);
                }
                rowCount++;
            }
            return new RowSpan(end, rowCount);
        } catch (WharfException _) {
            return new RowSpan(limit, rowCount);
        }
    }

    @Override
    RowSplitter createSuccessor() {
        BinarySplitter successor = new BinarySplitter(fieldOffsets.length);
        successor.headerRead = true;
        return successor;
    }

    private int skipHeader(ByteBuffer input) {
        if (input.remaining() < HEADER_LENGTH) {
            return INCOMPLETE;
        }
        byte[] signature = new byte[SIGNATURE.length()];
        input.get(signature);
        int criticalFlags = input.getInt() >>> Short.SIZE;
        int extensionLength = input.getInt();
        if (!new String(signature, StandardCharsets.ISO_8859_1).equals(SIGNATURE)
                || criticalFlags != 0
                || extensionLength < 0) {
            throw createFormatError("COPY file signature or header not recognized");
        }
        headerRead = extensionLength <= input.remaining();
        return headerRead ? input.position() + extensionLength : INCOMPLETE;
    }

    private int splitFields(ByteBuffer input) {
        if (input.remaining() < Short.BYTES) {
            return INCOMPLETE;
        }
        int declaredCount = input.getShort();
        if (declaredCount == -1) {
            return END_OF_DATA;
        }
        if (declaredCount != fieldOffsets.length) {
            throw createFormatError("row field count is " + declaredCount + ", expected " + fieldOffsets.length);
        }
        while (fieldCount < declaredCount) {
            if (input.remaining() < Integer.BYTES) {
                return INCOMPLETE;
            }
            int length = input.getInt();
            if (length < NULL_LENGTH) {
                throw createFormatError("invalid field size " + length);
            }
            if (length > input.remaining()) {
                return INCOMPLETE;
            }
            addField(input.position(), length);
            input.position(input.position() + Math.max(length, 0));
        }
        return input.position();
    }
}
