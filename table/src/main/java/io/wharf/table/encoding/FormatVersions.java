package io.wharf.table.encoding;

import io.wharf.common.SqlState;
import io.wharf.common.WharfException;

/** The versions of this module's stored formats. A reader refuses a version that it does not know. */
public final class FormatVersions {
    public static final int TRANSACTION_CHANGES = 5;
    public static final int CHECKPOINT = 4;
    public static final int CHECKPOINT_CHUNK = 2;
    public static final int INDEX_PART = 1;
    public static final int ROW_BATCH = 3;
    public static final int ROW_ID_SET = 1;
    public static final int STORED_SET = 2;
    public static final int KEY_INDEX = 1;
    public static final int OBJECT_TRAILER = 1;

    // Only a commit or checkpoint that needs cluster format version 7 has the latest version.
    public static final int LATEST_TRANSACTION_CHANGES = 6;
    public static final int LATEST_CHECKPOINT = 5;
    public static final int LATEST_CHECKPOINT_CHUNK = 3;

    private FormatVersions() {}

    /** Accepts each version from 1 to {@code supportedVersion}. */
    public static void checkVersion(String formatName, int version, int supportedVersion) {
        if (version < 1 || version > supportedVersion) {
            throw new WharfException(
                    SqlState.DATA_CORRUPTED,
                    "%s has format version %d, but this node supports versions 1 to %d"
                            .formatted(formatName, version, supportedVersion));
        }
    }
}
