package io.wharf.commit.log;

import io.wharf.catalog.JsonObjects;
import java.util.Map;
import java.util.function.UnaryOperator;

/** The stored progress of the declared retention of one database's tables. Its loss only delays the next deletes, so backups omit it. */
public final class RetentionRegistry {
    /**
     * One table. The times are microseconds since 1970, or 0.
     *
     * @param declaration identifies the declaration for which the other values hold
     * @param clockMicros the time from which the period is subtracted
     * @param clockLagMicros how far that was behind the clock of the cluster
     * @param cutoff the value of the column before which the last successful step deleted all rows, in text format; or empty
     * @param error the failure of the last step, or empty
     */
    public record Progress(
            String declaration,
            long clockMicros,
            long clockLagMicros,
            long stepMicros,
            String cutoff,
            long deletedRowCount,
            String error) {}

    /** {@code isRestored} is whether the database comes from a backup, and its declarations have yet to be disabled. */
    public record Content(boolean isRestored, Map<Long, Progress> progressByTableId) {
        public static final Content EMPTY = new Content(false, Map.of());
    }

    private final JsonObjects objects;
    private final String key;

    public RetentionRegistry(ManifestLog log) {
        objects = new JsonObjects(log.getStore());
        key = log.getRetentionKey();
    }

    public Content readContent() {
        return objects.readValue(key, Content.class).orElse(Content.EMPTY);
    }

    /** See {@link JsonObjects#updateValue}. */
    public Content updateContent(UnaryOperator<Content> update) {
        return objects.updateValue(key, Content.class, Content.EMPTY, update);
    }
}
