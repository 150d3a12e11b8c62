package io.wharf.connectors.subscription;

import io.wharf.data.SchemaCatalog;
import io.wharf.data.TableDefinition;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Applies batches of changes in the open transaction of a session. */
record SubscriptionApplier(
        LocalSession session, TableMapping mapping, PublisherCatalog publisher, FetchedValues fetchedValues) {
    /** If {@code isolatesFetchedRows}, each row with fetched values has a statement and a savepoint of its own; see {@link #addFetchedRow}. */
    void applyChanges(List<ChangeDecoder.Message> messages, boolean isolatesFetchedRows) {
        Map<Integer, TableChanges> changesByOid = new LinkedHashMap<>();
        for (ChangeDecoder.Message message : messages) {
            if (message instanceof ChangeDecoder.RowChange change) {
                addChange(getChanges(changesByOid, change.relation()), change, isolatesFetchedRows);
            } else if (message instanceof ChangeDecoder.Truncation(List<ChangeDecoder.Relation> relations)) {
                for (ChangeDecoder.Relation relation : relations) {
                    applyOverlappingChanges(changesByOid, relation.oid());
                    changesByOid.remove(relation.oid());
                    fetchedValues.removeTable(relation.oid());
                }
                truncateTables(relations.stream()
                        .map(relation -> mapping.resolveTable(relation.oid(), relation.name()))
                        .toList());
            } else if (message instanceof ChangeDecoder.UnsubscribedChange(ChangeDecoder.Relation relation)
                    && mapping.isSubscribedName(relation.name())) {
                mapping.checkReplacements();
            }
        }
        changesByOid.values().forEach(TableChanges::applyChanges);
    }

    private void addChange(TableChanges changes, ChangeDecoder.RowChange change, boolean isolatesFetchedRows) {
        if (fetchedValues.retainRow(change)) {
            addFetchedRow(changes, change, isolatesFetchedRows && fetchedValues.hasFetchedValues(change));
            return;
        }
        List<@Nullable String> oldRow = change.oldRow();
        List<@Nullable String> newRow = change.newRow();
        // A row that has the key of an omitted row is a local one.
        boolean deletesOldRow = oldRow != null && !fetchedValues.isOmitted(change.relation(), oldRow);
        boolean lacksOldValues = oldRow == null || fetchedValues.removeRow(change.relation(), oldRow);
        if (!lacksOldValues) {
            changes.addChange(change);
            return;
        }
        if (deletesOldRow) {
            changes.addChange(change.withRows(oldRow, null));
        }
        if (newRow == null) {
            return;
        }
        if (newRow.contains(ChangeDecoder.UNCHANGED)) {
            // The size of a batch does not include fetched values, so at most one row has them.
            changes.applyChanges();
            fetchedValues
                    .completeRow(change)
                    .ifPresent(row -> addFetchedRow(changes, change.withRows(null, row), isolatesFetchedRows));
        } else {
            changes.addChange(oldRow == null ? change : change.withRows(null, newRow));
        }
    }

    /** A later value with the other columns of {@code change} can violate a constraint. If {@code isIsolated}, that only omits the row until its next change. */
    private void addFetchedRow(TableChanges changes, ChangeDecoder.RowChange change, boolean isIsolated) {
        if (!isIsolated) {
            changes.addChange(change);
            return;
        }
        changes.tryChange(change).ifPresent(violation -> {
            fetchedValues.rejectRow(change, violation);
            if (change.oldRow() != null) {
                changes.addChange(change.withRows(change.oldRow(), null));
            }
        });
    }

    private TableChanges getChanges(Map<Integer, TableChanges> changesByOid, ChangeDecoder.Relation relation) {
        TableChanges changes = changesByOid.get(relation.oid());
        if (changes == null || !changes.getRelation().equals(relation)) {
            Optional.ofNullable(changes).ifPresent(TableChanges::applyChanges);
            applyOverlappingChanges(changesByOid, relation.oid());
            TableDefinition local = mapping.resolveTable(relation.oid(), relation.name());
            changes = new TableChanges(session, publisher, relation, local, mapping.listUnsubscribedSiblings(local));
            changesByOid.put(relation.oid(), changes);
        }
        return changes;
    }

    /** Keeps the order of the changes of a row that is published through both its partition and the parent. */
    private void applyOverlappingChanges(Map<Integer, TableChanges> changesByOid, int oid) {
        for (Subscription.Table table : mapping.listOverlappingTables(oid)) {
            Optional.ofNullable(changesByOid.remove(table.publisherOid())).ifPresent(TableChanges::applyChanges);
        }
    }

    /** TRUNCATE takes only whole tables together with all that refer to them. The rows of the others are deleted. */
    private void truncateTables(List<TableDefinition> tables) {
        SchemaCatalog catalog = session.peekCatalog();
        Set<Long> ids = tables.stream().map(TableDefinition::id).collect(Collectors.toSet());
        Set<TableDefinition> wholeTables = new HashSet<>();
        for (TableDefinition storage :
                tables.stream().map(catalog::getStorageTable).distinct().toList()) {
            if (ids.contains(storage.id())
                    || catalog.listPartitions(storage.id()).stream()
                            .allMatch(partition -> ids.contains(partition.id()))) {
                wholeTables.add(storage);
            }
        }
        for (boolean hasRemoved = true; hasRemoved; ) {
            hasRemoved = wholeTables.removeIf(table -> catalog.listReferences(table.id()).stream()
                    .anyMatch(reference -> !wholeTables.contains(reference.child())));
        }
        if (!wholeTables.isEmpty()) {
            session.leaveOwner();
            session.executeSql("TRUNCATE "
                    + wholeTables.stream()
                            .map(table -> TableName.of(table).formatSql())
                            .collect(Collectors.joining(", ")));
        }
        for (TableDefinition table : tables) {
            if (!wholeTables.contains(catalog.getStorageTable(table))) {
                session.assumeOwner(table);
                session.executeSql("DELETE FROM " + TableName.of(table).formatSql());
            }
        }
    }
}
