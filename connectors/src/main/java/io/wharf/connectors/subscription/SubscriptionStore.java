package io.wharf.connectors.subscription;

import com.fasterxml.jackson.annotation.JsonAutoDetect;
import com.fasterxml.jackson.annotation.PropertyAccessor;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.RelationDefinition;
import io.wharf.data.SchemaCatalog;
import io.wharf.data.format.JsonText;
import io.wharf.sql.system.SystemCatalog;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/** The subscriptions of one database. They are rows of ordinary tables, so that a position commits with the rows that it stands for. */
record SubscriptionStore(LocalSession session) {
    private static final ObjectMapper MAPPER = new ObjectMapper()
            .setVisibility(PropertyAccessor.GETTER, JsonAutoDetect.Visibility.NONE)
            .setVisibility(PropertyAccessor.FIELD, JsonAutoDetect.Visibility.ANY);

    private static final String ID_OPTION_PREFIX = "local_id/";
    private static final int HISTORY_INDEX = 8;

    /** {@code revision} changes with each change of the definition. */
    record Entry(long id, long revision, Subscription definition) {}

    /** Every transaction that commits before {@code position} is applied. The times are those of the last batch, or 0. */
    record Progress(
            long position,
            long sourceMicros,
            long applyMicros,
            String lastError,
            long applyErrorCount,
            long copyErrorCount,
            @Nullable StreamHistory history) {}

    static Optional<RelationDefinition> findDefinitionTable(SchemaCatalog catalog) {
        return catalog.findRelation(SystemCatalog.STATE_SCHEMA, "subscriptions");
    }

    boolean hasTables() {
        return Objects.equals(
                session.executeSql("SELECT to_regclass('pg_wharf.subscriptions') IS NOT NULL")
                        .getFirst()
                        .getFirst(),
                true);
    }

    /** Adds what earlier releases did not store, in a form that they ignore. */
    void upgradeTables() {
        if (session.peekCatalog().findRelation(SystemCatalog.STATE_SCHEMA, "subscription_progress").stream()
                .anyMatch(table -> table.columns().size() == HISTORY_INDEX)) {
            session.executeSql("ALTER TABLE pg_wharf.subscription_progress ADD COLUMN IF NOT EXISTS history text");
        }
        for (Entry entry : listEntries()) {
            Subscription definition = entry.definition();
            if (definition.hasUnresolvedTable()) {
                commitDefinition(
                        entry,
                        definition.withTables(
                                TableMapping.resolveLocalIds(definition.tables(), session.peekCatalog())));
            }
        }
    }

    void createTables() {
        session.executeSql("CREATE SCHEMA IF NOT EXISTS pg_wharf");
        session.executeSql(
                "CREATE TABLE IF NOT EXISTS pg_wharf.subscriptions (name text PRIMARY KEY, id bigint, revision bigint, definition text)");
        session.executeSql("""
                CREATE TABLE IF NOT EXISTS pg_wharf.subscription_progress (
                    id bigint PRIMARY KEY, revision bigint, position bigint, source_micros bigint, apply_micros bigint,
                    last_error text, apply_error_count bigint, copy_error_count bigint, history text)""");
    }

    List<Entry> listEntries() {
        return session.executeSql("SELECT id, revision, definition FROM pg_wharf.subscriptions ORDER BY name").stream()
                .map(row -> new Entry(getLong(row, 0), getLong(row, 1), decodeDefinition(String.valueOf(row.get(2)))))
                .toList();
    }

    Optional<Progress> findProgress(long id) {
        return session.executeSql("SELECT * FROM pg_wharf.subscription_progress WHERE id = $1", id).stream()
                .map(row -> new Progress(
                        getLong(row, 2),
                        getLong(row, 3),
                        getLong(row, 4),
                        String.valueOf(row.get(5)),
                        getLong(row, 6),
                        getLong(row, 7),
                        row.size() > HISTORY_INDEX && row.get(HISTORY_INDEX) instanceof String json
                                ? MAPPER.convertValue(JsonText.parseJson(json), StreamHistory.class)
                                : null))
                .findAny();
    }

    /** Like the other changes of definitions, it needs a transaction block. */
    void addSubscription(Subscription definition, long position) {
        long id = ThreadLocalRandom.current().nextLong(Long.MAX_VALUE);
        session.executeSql(
                "INSERT INTO pg_wharf.subscriptions VALUES ($1::text, $2::bigint, 0, $3::text)",
                definition.name(),
                id,
                encodeDefinition(definition));
        session.executeSql(
                "INSERT INTO pg_wharf.subscription_progress VALUES ($1::bigint, 0, $2::bigint, 0, 0, '', 0, 0)",
                id,
                position);
    }

    /** It also changes the row of the progress, and so conflicts with a worker of the old definition. */
    @CanIgnoreReturnValue
    Entry replaceDefinition(Entry entry, Subscription definition) {
        requireRow(session.executeSql(
                "UPDATE pg_wharf.subscription_progress SET revision = revision + 1 WHERE id = $1 AND revision = $2 RETURNING id",
                entry.id(),
                entry.revision()));
        session.executeSql(
                "UPDATE pg_wharf.subscriptions SET revision = revision + 1, name = $2, definition = $3 WHERE id = $1",
                entry.id(),
                definition.name(),
                encodeDefinition(definition));
        return new Entry(entry.id(), entry.revision() + 1, definition);
    }

    /** Replaces the definition in a transaction of its own. */
    void commitDefinition(Entry entry, Subscription definition) {
        session.executeSql("BEGIN");
        replaceDefinition(entry, definition);
        session.executeSql("COMMIT");
    }

    void removeSubscription(long id) {
        session.executeSql("DELETE FROM pg_wharf.subscription_progress WHERE id = $1", id);
        session.executeSql("DELETE FROM pg_wharf.subscriptions WHERE id = $1", id);
    }

    /** A compare-and-swap, so that of two workers that apply the same transactions, only one commits. */
    void advancePosition(Entry entry, long oldPosition, StreamHistory history, long sourceMicros, boolean clearsError) {
        requireRow(session.executeSql(
                """
                UPDATE pg_wharf.subscription_progress SET position = $4, source_micros = $5, apply_micros = $6, history = $7%s
                WHERE id = $1 AND revision = $2 AND position = $3 RETURNING id""".formatted(clearsError ? ", last_error = ''" : ""),
                entry.id(),
                entry.revision(),
                oldPosition,
                history.position(),
                sourceMicros,
                readClockMicros(),
                MAPPER.valueToTree(history).toString()));
    }

    void recordError(Entry entry, String message) {
        long copyErrorCount = entry.definition().listUncopiedTables().isEmpty() ? 0 : 1;
        session.executeSql("""
                UPDATE pg_wharf.subscription_progress
                SET last_error = $3, apply_error_count = apply_error_count + 1 - $4, copy_error_count = copy_error_count + $4
                WHERE id = $1 AND revision = $2""", entry.id(), entry.revision(), message, copyErrorCount);
    }

    static long readClockMicros() {
        return ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());
    }

    private static void requireRow(List<?> rows) {
        if (rows.isEmpty()) {
            throw new WharfException(SqlState.SERIALIZATION_FAILURE, "the subscription was changed concurrently");
        }
    }

    static long getLong(List<@Nullable Object> row, int index) {
        return (Long) Objects.requireNonNull(row.get(index));
    }

    /** Earlier releases refuse an unknown field but preserve an unknown option, so the local ids are stored as options. */
    private static String encodeDefinition(Subscription definition) {
        ObjectNode json = MAPPER.valueToTree(definition);
        for (JsonNode table : json.withArrayProperty("tables")) {
            json.withObjectProperty("options")
                    .put(
                            formatIdOption(table),
                            ((ObjectNode) table).remove("localId").asText());
        }
        return json.toString();
    }

    private static Subscription decodeDefinition(String text) {
        ObjectNode json = (ObjectNode) JsonText.parseJson(text);
        ObjectNode options = json.withObjectProperty("options");
        for (JsonNode table : json.withArrayProperty("tables")) {
            ((ObjectNode) table)
                    .put("localId", options.path(formatIdOption(table)).asLong(Subscription.UNRESOLVED_ID));
        }
        options.properties().removeIf(option -> option.getKey().startsWith(ID_OPTION_PREFIX));
        return MAPPER.convertValue(json, Subscription.class);
    }

    /** The option no longer applies once an earlier release has copied or replaced the table. */
    private static String formatIdOption(JsonNode table) {
        return ID_OPTION_PREFIX + table.path("publisherOid").asText() + "/"
                + table.path("copyPosition").asText();
    }
}
