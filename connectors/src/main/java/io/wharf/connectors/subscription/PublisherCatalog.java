package io.wharf.connectors.subscription;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.sql.SQLException;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads the publisher's current state while the replication connection streams. It connects at its first use. One thread at a time uses it. */
final class PublisherCatalog implements AutoCloseable {
    private final Subscription subscription;
    private @Nullable Publisher publisher;

    PublisherCatalog(Subscription subscription) {
        this.subscription = subscription;
    }

    /** Returns the names of the tables that have one of {@code oids} or, in any schema, one of {@code names}. */
    Map<Integer, TableName> listTableNames(Collection<Integer> oids, Collection<TableName> names) {
        Map<Integer, TableName> namesByOid = new HashMap<>();
        runSql(
                        """
                        SELECT c.oid, nspname, relname FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
                        WHERE relkind IN ('r', 'p') AND (c.oid = ANY (?::oid[]) OR relname = ANY (?::name[]))""",
                        oids.stream().map(Integer::toUnsignedString).collect(Collectors.joining(",", "{", "}")),
                        formatNameArray(names.stream().map(TableName::name)))
                .forEach(row ->
                        namesByOid.put(Integer.parseUnsignedInt(row.get(0)), new TableName(row.get(1), row.get(2))));
        return namesByOid;
    }

    static String formatNameArray(Stream<String> names) {
        return names.map(name -> '"' + name.replaceAll("[\"\\\\]", "\\\\$0") + '"')
                .collect(Collectors.joining(",", "{", "}"));
    }

    boolean isPartitioned(int oid) {
        return !runSql("SELECT 1 FROM pg_class WHERE oid = ?::oid AND relkind = 'p'", Integer.toUnsignedString(oid))
                .isEmpty();
    }

    long readFlushPosition() {
        return Publisher.parsePosition(runSql(
                        "SELECT CASE WHEN pg_is_in_recovery() THEN pg_last_wal_replay_lsn() ELSE pg_current_wal_flush_lsn() END")
                .getFirst()
                .getFirst());
    }

    /** Returns a position after each visible commit, flushed or not. It is never just after a page header, where no record may end. */
    long readInsertPosition() {
        return Publisher.parsePosition(runSql("""
                        SELECT CASE WHEN page_offset <= 40 THEN lsn - page_offset ELSE lsn END
                        FROM (SELECT CASE WHEN pg_is_in_recovery() THEN pg_last_wal_replay_lsn() ELSE pg_current_wal_insert_lsn() END OFFSET 0) p (lsn),
                            mod(lsn - '0/0', current_setting('wal_block_size')::int) page_offset""").getFirst().getFirst());
    }

    @CanIgnoreReturnValue
    List<List<String>> runSql(String sql, String... parameters) {
        try {
            if (publisher == null) {
                publisher = new Publisher(subscription, false);
            }
            return publisher.runSql(sql, parameters);
        } catch (SQLException error) {
            close();
            throw SubscriptionCommands.translateError(error);
        }
    }

    @Override
    public void close() {
        if (publisher != null) {
            publisher.close();
            publisher = null;
        }
    }
}
