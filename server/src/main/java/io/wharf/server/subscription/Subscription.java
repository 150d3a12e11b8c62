package io.wharf.server.subscription;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The definition of a subscription, which is stored as JSON.
 *
 * @param clusterId the cluster that enabled it. The restored copy of a cluster must not consume the original's slot
 * @param options the parameters of CREATE SUBSCRIPTION that last
 */
record Subscription(
        String name,
        String ownerName,
        String connection,
        List<String> publicationNames,
        String clusterId,
        Map<String, String> options,
        List<Table> tables) {
    static final String NO_SLOT = "none";
    static final long UNCOPIED = -1;

    /** The initial copy of the table has the transactions that commit before {@code copyPosition}, which is {@link #UNCOPIED} until then. */
    record Table(TableName name, int publisherOid, long copyPosition) {}

    boolean hasOption(String optionName) {
        return Boolean.parseBoolean(options.get(optionName));
    }

    boolean runsIn(String currentClusterId) {
        return hasOption("enabled") && clusterId.equals(currentClusterId);
    }

    String getSlotName() {
        return options.getOrDefault("slot_name", NO_SLOT);
    }

    List<TableName> listUncopiedTables() {
        return tables.stream()
                .filter(table -> table.copyPosition() == UNCOPIED)
                .map(Table::name)
                .toList();
    }

    Subscription withTables(List<Table> newTables) {
        return new Subscription(name, ownerName, connection, publicationNames, clusterId, options, newTables);
    }

    Subscription withOptions(Map<String, String> changedOptions) {
        Map<String, String> newOptions = new TreeMap<>(options);
        newOptions.putAll(changedOptions);
        return new Subscription(name, ownerName, connection, publicationNames, clusterId, newOptions, tables);
    }

    /** Omits the connection string, which has a password. */
    @Override
    public String toString() {
        return name;
    }
}
