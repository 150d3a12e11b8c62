package io.wharf.connectors.subscription;

import com.google.common.collect.Maps;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.SchemaCatalog;
import io.wharf.data.TableDefinition;
import io.wharf.data.TableVariant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Pairs each table of the publisher with one local table, by their ids. Names only tell that one side has replaced or renamed its table. */
final class TableMapping {
    private static final String REFRESH_HINT = "Run ALTER SUBSCRIPTION ... REFRESH PUBLICATION.";

    /** Both sides have renamed the table {@code oid} since a change. */
    private record Rename(int oid, TableName oldName, TableName newName) {}

    private final Map<Integer, Subscription.Table> tablesByOid;
    private final LocalSession session;
    private final PublisherCatalog publisher;
    private final Set<Rename> verifiedRenames = new HashSet<>();
    private final Map<Integer, List<Subscription.Table>> overlappingTablesByOid = new HashMap<>();

    TableMapping(List<Subscription.Table> tables, LocalSession session, PublisherCatalog publisher) {
        this.tablesByOid = Maps.uniqueIndex(tables, Subscription.Table::publisherOid);
        this.session = session;
        this.publisher = publisher;
    }

    static Optional<TableDefinition> findTable(SchemaCatalog catalog, TableName name) {
        return catalog.findRelation(name.schemaName(), name.name())
                .filter(TableDefinition.class::isInstance)
                .map(TableDefinition.class::cast);
    }

    /** Gives an id to each table that an earlier release has stored by its name alone. */
    static List<Subscription.Table> resolveLocalIds(List<Subscription.Table> tables, SchemaCatalog catalog) {
        return tables.stream()
                .map(table -> table.localId() != Subscription.UNRESOLVED_ID
                        ? table
                        : table.withLocalId(findTable(catalog, table.name())
                                .map(TableDefinition::id)
                                .orElse(Subscription.MISSING_ID)))
                .toList();
    }

    /**
     * Returns the table that replaces {@code oldTables}' entries for the publisher's table {@code oid} and for {@code local}. A table that
     * one side has replaced is copied again, and so must be empty. So must a partition that may have rows from the default partition.
     */
    static Subscription.Table refreshTable(
            List<Subscription.Table> oldTables,
            int oid,
            TableDefinition local,
            SchemaCatalog catalog,
            boolean copiesData,
            Predicate<TableName> hasRows) {
        TableName name = TableName.of(local);
        Optional<Subscription.Table> sameSource =
                oldTables.stream().filter(old -> old.publisherOid() == oid).findAny();
        if (sameSource.isPresent() && (sameSource.get().localId() == local.id() || !copiesData)) {
            return new Subscription.Table(name, oid, sameSource.get().copyPosition(), local.id());
        }
        if (copiesData
                && oldTables.stream()
                        .anyMatch(old -> old.copyPosition() != Subscription.UNCOPIED
                                && (old.publisherOid() == oid
                                        || old.localId() == local.id()
                                        || old.name().equals(name)))
                && hasRows.test(name)) {
            throw new WharfException(
                            SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                            "table %s must be copied again, because it was replaced in Wharf or on the publisher, but is not empty"
                                    .formatted(name.formatSql()))
                    .withHint(
                            "Delete its rows first. If they equal the publisher's, refresh WITH (copy_data = false).");
        }
        if (copiesData && hasCopiedDefaultPartition(oldTables, local, catalog) && hasRows.test(name)) {
            throw new WharfException(
                            SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                            "partition %s must be copied, but is not empty, and may have taken over rows of the subscribed default partition"
                                    .formatted(name.formatSql()))
                    .withHint("Delete its rows first. The copy restores those that the publisher's partition has.");
        }
        return new Subscription.Table(name, oid, copiesData ? Subscription.UNCOPIED : 0, local.id());
    }

    /** Returns whether {@code local} is a partition, and {@code tables} have copied the default partition of its parent. */
    private static boolean hasCopiedDefaultPartition(
            List<Subscription.Table> tables, TableDefinition local, SchemaCatalog catalog) {
        return local.variant() instanceof TableVariant.Partition partition
                && catalog.listPartitions(partition.parentId()).stream()
                        .filter(sibling -> sibling.variant() instanceof TableVariant.Partition bounds
                                && bounds.values().isEmpty())
                        .anyMatch(sibling -> tables.stream()
                                .anyMatch(table -> table.localId() == sibling.id()
                                        && table.copyPosition() != Subscription.UNCOPIED));
    }

    /** Returns those of {@code oldTables} whose rows {@code newTables} continue without a copy, through their partitions or parent. */
    static List<Subscription.Table> listSupersededTables(
            List<Subscription.Table> oldTables, List<Subscription.Table> newTables, SchemaCatalog catalog) {
        List<Subscription.Table> supersededTables = new ArrayList<>();
        for (Subscription.Table old : oldTables) {
            if (old.copyPosition() == Subscription.UNCOPIED
                    || newTables.stream()
                            .anyMatch(table ->
                                    table.publisherOid() == old.publisherOid() || table.localId() == old.localId())) {
                continue;
            }
            List<Subscription.Table> successors = listOverlappingTables(old, newTables, catalog);
            long uncopiedCount = successors.stream()
                    .filter(table -> table.copyPosition() == Subscription.UNCOPIED)
                    .count();
            if (uncopiedCount == successors.size()) {
                continue;
            } else if (uncopiedCount > 0) {
                throw new WharfException(
                                SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                                "cannot copy some partitions of %s while changes of the whole table are not applied"
                                        .formatted(old.name().formatSql()))
                        .withHint("Refresh once the subscription has applied its backlog.");
            }
            supersededTables.add(old);
        }
        return supersededTables;
    }

    /** Returns those of {@code tables} that are, in Wharf, the parent or a partition of {@code table}. */
    private static List<Subscription.Table> listOverlappingTables(
            Subscription.Table table, Collection<Subscription.Table> tables, SchemaCatalog catalog) {
        long storageId = getStorageId(table, catalog);
        return tables.stream()
                .filter(other -> other.localId() != table.localId()
                        && (storageId == table.localId() ? getStorageId(other, catalog) : other.localId()) == storageId)
                .toList();
    }

    private static long getStorageId(Subscription.Table table, SchemaCatalog catalog) {
        return catalog.findRelation(table.localId()).orElse(null) instanceof TableDefinition local
                ? catalog.getStorageTable(local).id()
                : table.localId();
    }

    /** Returns the other subscribed tables whose changes can be to the rows of the publisher's table {@code oid}. */
    List<Subscription.Table> listOverlappingTables(int oid) {
        return overlappingTablesByOid.computeIfAbsent(
                oid,
                _ -> listOverlappingTables(
                        Objects.requireNonNull(tablesByOid.get(oid)), tablesByOid.values(), session.peekCatalog()));
    }

    /** Returns the partitions that may have taken over rows of {@code local}, if that is a default partition, and that no published change reaches. */
    List<TableDefinition> listUnsubscribedSiblings(TableDefinition local) {
        if (!(local.variant() instanceof TableVariant.Partition partition)
                || !partition.values().isEmpty()) {
            return List.of();
        }
        Set<Long> subscribedIds =
                tablesByOid.values().stream().map(Subscription.Table::localId).collect(Collectors.toSet());
        return subscribedIds.contains(partition.parentId())
                ? List.of()
                : session.peekCatalog().listPartitions(partition.parentId()).stream()
                        .filter(sibling -> !subscribedIds.contains(sibling.id()))
                        .toList();
    }

    /** Returns the local table of the publisher's table {@code oid}, which had {@code publishedName} at the time of a change. */
    TableDefinition resolveTable(int oid, TableName publishedName) {
        Subscription.Table table = Objects.requireNonNull(tablesByOid.get(oid));
        if (!(session.peekCatalog().findRelation(table.localId()).orElse(null) instanceof TableDefinition local)) {
            throw new WharfException(
                            SqlState.UNDEFINED_TABLE,
                            "the subscribed table %s was dropped in Wharf"
                                    .formatted(table.name().formatSql()))
                    .withHint("Create it if it is missing. " + REFRESH_HINT);
        }
        TableName name = TableName.of(local);
        Rename rename = new Rename(oid, publishedName, name);
        if (!name.equals(publishedName) && !verifiedRenames.contains(rename)) {
            if (!name.equals(publisher.listTableNames(List.of(oid), List.of()).get(oid))) {
                throw new WharfException(
                                SqlState.UNDEFINED_TABLE,
                                "table %s is named %s on the publisher"
                                        .formatted(name.formatSql(), publishedName.formatSql()))
                        .withHint(
                                "Rename it, or create a table with that name and run ALTER SUBSCRIPTION ... REFRESH PUBLICATION.");
            }
            verifiedRenames.add(rename);
        }
        return local;
    }

    boolean isSubscribedName(TableName name) {
        return findTable(session.peekCatalog(), name)
                .filter(local -> tablesByOid.values().stream().anyMatch(table -> table.localId() == local.id()))
                .isPresent();
    }

    /** Throws if both sides have a table of one name, of which only one is subscribed or which are not paired. No change may reveal that. */
    void checkReplacements() {
        SchemaCatalog catalog = session.peekCatalog();
        List<TableName> localNames = new ArrayList<>();
        Map<Long, Integer> oidsByLocalId = new HashMap<>();
        tablesByOid.forEach((oid, table) -> catalog.findRelation(table.localId())
                .ifPresent(local -> {
                    localNames.add(TableName.of(local));
                    oidsByLocalId.put(local.id(), oid);
                }));
        Set<Integer> oids = tablesByOid.keySet();
        verifiedRenames.clear();
        publisher
                .listTableNames(oids, localNames)
                .forEach((oid, name) -> findTable(catalog, name).ifPresent(local -> {
                    Integer pairedOid = oidsByLocalId.get(local.id());
                    if (pairedOid == null ? oids.contains(oid) : !pairedOid.equals(oid)) {
                        throw new WharfException(
                                        SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                                        "table %s was replaced in Wharf or on the publisher"
                                                .formatted(name.formatSql()))
                                .withHint(REFRESH_HINT);
                    }
                }));
    }
}
