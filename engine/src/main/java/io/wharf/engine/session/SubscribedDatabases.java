package io.wharf.engine.session;

import io.wharf.commit.Database;
import io.wharf.commit.PinnedSnapshot;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.sql.system.SystemCatalog;
import io.wharf.table.DatabaseSnapshot;
import java.util.function.Consumer;

/** Keeps DROP DATABASE from leaving a replication slot, for which its publisher would retain all later WAL. */
final class SubscribedDatabases {
    private SubscribedDatabases() {}

    /** Throws 55006 if {@code database} has a subscription. One that is damaged or too large to read must stay droppable, and gets a notice. */
    static void requireNoSubscription(Database database, Consumer<String> noticeConsumer) {
        long subscriptionCount;
        try (PinnedSnapshot pin = database.acquireSnapshot(0, true)) {
            subscriptionCount = countSubscriptions(pin.getState());
        } catch (WharfException e) {
            if (e.getSqlState() == SqlState.QUERY_CANCELED) {
                throw e;
            }
            noticeConsumer.accept(
                    "database \"%s\" cannot be read, so the replication slots of any subscriptions remain on their publishers: %s"
                            .formatted(database.getName(), e.getMessage()));
            return;
        }
        if (subscriptionCount > 0) {
            throw new WharfException(
                            SqlState.OBJECT_IN_USE,
                            "database \"%s\" is being used by logical replication subscription"
                                    .formatted(database.getName()))
                    .withDetail("Its number of subscriptions is %d.".formatted(subscriptionCount))
                    .withHint("Run DROP SUBSCRIPTION in it, which also drops the publisher's replication slot.");
        }
    }

    private static long countSubscriptions(DatabaseSnapshot snapshot) {
        return snapshot.getCatalog().findRelation(SystemCatalog.STATE_SCHEMA, "subscriptions").stream()
                .mapToLong(table -> snapshot.getTable(table.id()).measureSize().liveRowCount())
                .sum();
    }
}
