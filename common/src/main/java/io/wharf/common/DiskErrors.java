package io.wharf.common;

import java.io.IOException;

/** Classifies the failures of local files. */
public final class DiskErrors {
    private DiskErrors() {}

    /** Java exposes ENOSPC only through its message. */
    public static boolean isDiskFull(IOException failure) {
        return String.valueOf(failure.getMessage()).contains("No space left on device");
    }

    public static SqlState selectState(IOException failure) {
        return isDiskFull(failure) ? SqlState.DISK_FULL : SqlState.IO_ERROR;
    }
}
