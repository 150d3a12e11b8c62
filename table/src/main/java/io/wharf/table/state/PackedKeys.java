package io.wharf.table.state;

import com.google.common.base.Strings;
import io.wharf.table.encoding.ByteReader;
import io.wharf.table.encoding.ByteWriter;
import io.wharf.table.proto.FileShapeRecord.KeyPattern;
import io.wharf.table.write.UploadScope;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Divides the key of an uploaded object into a pattern, which many files share, and its version and UUID. */
final class PackedKeys {
    private static final int UUID_LENGTH = 36;

    private PackedKeys() {}

    /** Writes the version and the UUID of {@code key}, and returns the rest. Returns null, and writes nothing, if it has another form. */
    static @Nullable KeyPattern tryWriteKey(String key, ByteWriter output) {
        int versionStart = key.lastIndexOf('/') + 1;
        int uuidStart = versionStart + UploadScope.VERSION_DIGITS + 1;
        long version = UploadScope.findKeyVersion(key).orElse(-1);
        if (version < 0 || key.length() < uuidStart + UUID_LENGTH) {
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
        if (!formatKey(pattern, version, uuid).equals(key)) {
            return null;
        }
        output.writeVarint(version);
        output.reserveBytes(2 * Long.BYTES)
                .putLong(uuid.getMostSignificantBits())
                .putLong(uuid.getLeastSignificantBits());
        return pattern;
    }

    static String readKey(KeyPattern pattern, ByteReader input) {
        return formatKey(
                pattern,
                input.readVarint(),
                new UUID(input.getBuffer().getLong(), input.getBuffer().getLong()));
    }

    private static String formatKey(KeyPattern pattern, long version, UUID uuid) {
        return pattern.getPrefix() + Strings.padStart(Long.toString(version), UploadScope.VERSION_DIGITS, '0') + "-"
                + uuid + pattern.getSuffix();
    }
}
