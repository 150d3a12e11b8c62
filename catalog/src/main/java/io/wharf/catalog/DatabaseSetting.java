package io.wharf.catalog;

import java.time.Duration;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * One {@code ALTER DATABASE ... SET}, which commits with the {@link AccessPolicy}.
 *
 * @param ownerGroup null if the statement changes the retention instead
 * @param retentionSeconds null resets the retention
 */
public record DatabaseSetting(
        String id,
        String databaseId,
        @Nullable String ownerGroup,
        @Nullable Long retentionSeconds) {
    public static DatabaseSetting createOwnerGroup(String databaseId, String groupName) {
        return new DatabaseSetting(UUID.randomUUID().toString(), databaseId, groupName, null);
    }

    public static DatabaseSetting createRetention(String databaseId, @Nullable Duration retention) {
        return new DatabaseSetting(
                UUID.randomUUID().toString(), databaseId, null, retention == null ? null : retention.toSeconds());
    }

    public @Nullable Duration getRetention() {
        return retentionSeconds == null ? null : Duration.ofSeconds(retentionSeconds);
    }
}
