package io.wharf.common;

import java.nio.file.Path;

/** The free space that a compute node's caches leave on their disk. */
public final class DiskReserve {
    /** A storage node on the same disk refuses writes below this. */
    private static final long MIN_RESERVED_BYTES = 1L << 30;

    private DiskReserve() {}

    /**
     * Returns the usable space of the disk of {@code directory} minus the reserve, which may be negative. The reserve is
     * the minimum plus {@code marginBytes}, and at most {@code maxReservedBytes}.
     */
    public static long measureUnreservedBytes(Path directory, long marginBytes, long maxReservedBytes) {
        return directory.toFile().getUsableSpace() - Math.min(MIN_RESERVED_BYTES + marginBytes, maxReservedBytes);
    }
}
