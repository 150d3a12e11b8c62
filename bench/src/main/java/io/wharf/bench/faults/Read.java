package io.wharf.bench.faults;

import io.wharf.bench.harness.Group;
import org.jspecify.annotations.Nullable;

/**
 * One read transaction, and its reply.
 *
 * @param visibleTime the snapshot must hold every commit that was acknowledged before this time
 * @param lastOwnWrite the session's last acknowledged write
 * @param snapshot null if the read failed with {@code error}
 */
record Read(
        long sessionId,
        Group group,
        long sendTime,
        long replyTime,
        long visibleTime,
        @Nullable Write lastOwnWrite,
        @Nullable Snapshot snapshot,
        String error) {}
