package io.wharf.connectors.subscription;

import io.wharf.commit.Database;
import io.wharf.data.Interval;
import io.wharf.data.SchemaCatalog;
import io.wharf.sql.system.ObjectIdentifiers;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The rows that the system tables have for one subscription. */
record SubscriptionViews(SubscriptionStore.Entry entry, SubscriptionStore.Progress progress, boolean showsSecrets) {
    /** A subscription that keeps up commits at least every 10 s. */
    private static final long MAX_COMMIT_INTERVAL_MICROS = 12_000_000;

    /** Returns the columns of all system tables that have one row for a subscription. */
    Map<String, Object> describeSubscription(Database database, String clusterId) {
        Subscription subscription = entry.definition();
        Map<String, Object> row = new HashMap<>(Map.of(
                "oid",
                getOid(),
                "subdbid",
                ObjectIdentifiers.hashName(database.getId()),
                "datname",
                database.getName(),
                "subname",
                subscription.name(),
                "subowner",
                ObjectIdentifiers.hashName(subscription.ownerName()),
                "subenabled",
                subscription.runsIn(clusterId),
                "subdisableonerr",
                subscription.hasOption("disable_on_error"),
                "subpublications",
                subscription.publicationNames()));
        row.put("subsynccommit", "off");
        row.putAll(describeProgress());
        if (showsSecrets) {
            row.put("subconninfo", subscription.connection());
        }
        if (!subscription.getSlotName().equals(Subscription.NO_SLOT)) {
            row.put("subslotname", subscription.getSlotName());
        }
        return row;
    }

    List<Map<String, Object>> describeTables(SchemaCatalog catalog) {
        ObjectIdentifiers oids = new ObjectIdentifiers(catalog);
        List<Map<String, Object>> rows = new ArrayList<>();
        for (Subscription.Table table :
                TableMapping.resolveLocalIds(entry.definition().tables(), catalog)) {
            catalog.findRelation(table.localId()).ifPresent(relation -> {
                rows.add(new HashMap<>(Map.of(
                        "srsubid",
                        getOid(),
                        "srrelid",
                        oids.getRelationOid(relation),
                        "srsubstate",
                        table.copyPosition() == Subscription.UNCOPIED ? "d" : "r")));
                if (table.copyPosition() > 0) {
                    rows.getLast().put("srsublsn", Publisher.formatPosition(table.copyPosition()));
                }
            });
        }
        return rows;
    }

    private Map<String, Object> describeProgress() {
        String position = Publisher.formatPosition(progress.position());
        Map<String, Object> row = new HashMap<>(Map.of(
                "subid",
                getOid(),
                "subname",
                entry.definition().name(),
                "received_lsn",
                position,
                "latest_end_lsn",
                position,
                "apply_error_count",
                progress.applyErrorCount(),
                "sync_error_count",
                progress.copyErrorCount()));
        if (progress.applyMicros() > 0 && progress.sourceMicros() > 0) {
            long nowMicros = SubscriptionStore.readClockMicros();
            boolean isStalled =
                    !progress.lastError().isEmpty() || nowMicros - progress.applyMicros() > MAX_COMMIT_INTERVAL_MICROS;
            row.putAll(Map.of(
                    "last_msg_send_time",
                    progress.sourceMicros(),
                    "last_msg_receipt_time",
                    progress.applyMicros(),
                    "latest_end_time",
                    progress.applyMicros(),
                    "apply_lag",
                    new Interval(
                            0,
                            0,
                            Math.max(0, (isStalled ? nowMicros : progress.applyMicros()) - progress.sourceMicros()))));
        }
        if (!progress.lastError().isEmpty()) {
            row.put("last_error", showsSecrets ? progress.lastError() : "<insufficient privilege>");
        }
        return row;
    }

    private long getOid() {
        return ObjectIdentifiers.hashName("subscription/" + entry.id());
    }
}
