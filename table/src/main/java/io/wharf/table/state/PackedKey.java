package io.wharf.table.state;

import com.google.common.base.Strings;
import io.wharf.table.encoding.ByteReader;
import io.wharf.table.encoding.ByteWriter;
import io.wharf.table.proto.FileShapeRecord.KeyPattern;
import io.wharf.table.write.UploadScope;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** An object key as a pattern, which many keys share, with its version and UUID. A key of another form is all prefix, with a negative version. */
record PackedKey(KeyPattern pattern, long version, long uuidHigh, long uuidLow) {
    private static final int UUID_LENGTH = 36;

    static PackedKey packKey(String key) {
        PackedKey parsed = tryParseKey(key);
        return parsed != null && parsed.formatKey().equals(key)
                ? parsed
                : new PackedKey(KeyPattern.newBuilder().setPrefix(key).build(), -1, 0, 0);
    }

    private static @Nullable PackedKey tryParseKey(String key) {
        int versionStart = key.lastIndexOf('/') + 1;
        int uuidStart = versionStart + UploadScope.VERSION_DIGITS + 1;
        if (key.length() < uuidStart + UUID_LENGTH) {
            return null;
        }
        UUID uuid;
        try {
            uuid = UUID.fromString(key.substring(uuidStart, uuidStart + UUID_LENGTH));
        } catch (IllegalArgumentException _) {
            return null;
        }
        KeyPattern pattern = KeyPattern.newBuilder()
                .setPrefix(key.substring(0, versionStart))
                .setSuffix(key.substring(uuidStart + UUID_LENGTH))
                .build();
        return new PackedKey(
                pattern,
                UploadScope.findKeyVersion(key).orElse(-1),
                uuid.getMostSignificantBits(),
                uuid.getLeastSignificantBits());
    }

    static PackedKey readKey(KeyPattern pattern, ByteReader input) {
        return new PackedKey(
                pattern,
                input.readVarint(),
                input.getBuffer().getLong(),
                input.getBuffer().getLong());
    }

    /** Writes the version and the UUID. Returns false, and writes nothing, if the key has none. */
    boolean tryWriteKey(ByteWriter output) {
        if (version >= 0) {
            output.writeVarint(version);
            output.reserveBytes(2 * Long.BYTES).putLong(uuidHigh).putLong(uuidLow);
        }
        return version >= 0;
    }

    String formatKey() {
        return version < 0
                ? pattern.getPrefix()
                : pattern.getPrefix() + Strings.padStart(Long.toString(version), UploadScope.VERSION_DIGITS, '0') + "-"
                        + new UUID(uuidHigh, uuidLow) + pattern.getSuffix();
    }
}
