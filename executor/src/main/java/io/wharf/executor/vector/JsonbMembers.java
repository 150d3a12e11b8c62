package io.wharf.executor.vector;

import io.wharf.data.SqlType;
import io.wharf.data.TypeKind;
import io.wharf.data.format.JsonText;
import io.wharf.data.vector.BytesVector;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.VectorBuilder;
import io.wharf.sql.function.ScalarFunction;
import java.nio.charset.StandardCharsets;
import java.util.List;

/** Evaluates {@code ->} and {@code ->>} with one key on the bytes of jsonb's normal form, {@code {"a": 1, "b": "x"}}. */
public final class JsonbMembers {
    private static final List<SqlType> ARGUMENT_TYPES = List.of(SqlType.JSONB, SqlType.TEXT);

    /** A colon or a comma, and a space. */
    private static final int SEPARATOR_LENGTH = 2;

    private JsonbMembers() {}

    public static boolean isAccessor(ScalarFunction function) {
        return function.name().startsWith("->") && function.argumentTypes().equals(ARGUMENT_TYPES);
    }

    /** Applies {@code accessor} to each of {@code documents} and {@code key}. */
    public static ColumnVector extractMembers(ScalarFunction accessor, BytesVector documents, String key) {
        StringBuilder quotedKey = new StringBuilder();
        JsonText.appendString(key, quotedKey);
        byte[] keyBytes = quotedKey.toString().getBytes(StandardCharsets.UTF_8);
        boolean returnsText = accessor.resultType().kind() == TypeKind.TEXT;
        byte[] bytes = documents.getBytes();
        int[] offsets = documents.getOffsets();
        VectorBuilder members = new VectorBuilder(accessor.resultType(), documents.size());
        for (int index = 0; index < documents.size(); index++) {
            int start = documents.isNull(index) ? -1 : findValue(bytes, offsets[index], offsets[index + 1], keyBytes);
            if (start < 0 || (returnsText && bytes[start] == 'n')) {
                members.appendNull();
            } else if (returnsText && bytes[start] == '"') {
                appendUnquoted(bytes, start, members);
            } else {
                members.appendBytes(bytes, start, skipValue(bytes, start) - start);
            }
        }
        return members.build();
    }

    /** Returns the offset of the value of {@code quotedKey} in the document from {@code start} up to {@code end}, or -1. */
    private static int findValue(byte[] bytes, int start, int end, byte[] quotedKey) {
        if (bytes[start] != '{') {
            return -1;
        }
        for (int keyStart = start + 1; keyStart + quotedKey.length < end; ) {
            int matchedLength = 0;
            while (matchedLength < quotedKey.length && bytes[keyStart + matchedLength] == quotedKey[matchedLength]) {
                matchedLength++;
            }
            if (matchedLength == quotedKey.length) {
                return keyStart + matchedLength + SEPARATOR_LENGTH;
            }
            keyStart = skipValue(bytes, skipString(bytes, keyStart) + SEPARATOR_LENGTH) + SEPARATOR_LENGTH;
        }
        return -1;
    }

    private static void appendUnquoted(byte[] bytes, int start, VectorBuilder texts) {
        int offset = start + 1;
        while (bytes[offset] != '"' && bytes[offset] != '\\') {
            offset++;
        }
        if (bytes[offset] == '"') {
            texts.appendBytes(bytes, start + 1, offset - start - 1);
        } else {
            texts.appendValue(JsonText.parseJson(
                            new String(bytes, start, skipString(bytes, start) - start, StandardCharsets.UTF_8))
                    .textValue());
        }
    }

    private static int skipValue(byte[] bytes, int start) {
        int offset = start;
        for (int depth = 0; depth > 0 || (bytes[offset] != ',' && bytes[offset] != '}'); ) {
            byte character = bytes[offset];
            depth += character == '{' || character == '[' ? 1 : character == '}' || character == ']' ? -1 : 0;
            offset = character == '"' ? skipString(bytes, offset) : offset + 1;
        }
        return offset;
    }

    private static int skipString(byte[] bytes, int start) {
        int offset = start + 1;
        while (bytes[offset] != '"') {
            if (bytes[offset++] == '\\') {
                offset++;
            }
        }
        return offset + 1;
    }
}
