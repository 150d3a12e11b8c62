package io.wharf.connectors.subscription;

import com.google.common.base.Splitter;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The definition of a subscription, which is stored as JSON.
 *
 * @param clusterId the cluster that enabled it. The restored copy of a cluster must not consume the original's slot
 * @param options the parameters of CREATE SUBSCRIPTION that last, and state that earlier releases must preserve without knowing it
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

    /** The local id of a table that an earlier release has stored. */
    static final long UNRESOLVED_ID = 0;
    /** The local id of such a table if it no longer existed. */
    static final long MISSING_ID = -1;

    /** Records that the publisher has lost applied changes, which may not show once its log has grown again. */
    static final String REVERTED_OPTION = "publisher_reverted";

    private static final String SWITCHES_OPTION = "publication_switches";
    private static final String PASSED_SWITCH_OPTION = "passed_switch_position";
    private static final String SUPERSEDED_OPTION = "superseded_tables";

    /** The initial copy of the table has the transactions that commit before {@code copyPosition}, which is {@link #UNCOPIED} until then. */
    record Table(TableName name, int publisherOid, long copyPosition, long localId) {
        Table withCopyPosition(long position) {
            return new Table(name, publisherOid, position, localId);
        }

        Table withLocalId(long id) {
            return new Table(name, publisherOid, copyPosition, id);
        }
    }

    boolean hasOption(String optionName) {
        return Boolean.parseBoolean(options.get(optionName));
    }

    boolean runsIn(String currentClusterId) {
        return hasOption("enabled") && clusterId.equals(currentClusterId);
    }

    String getSlotName() {
        return options.getOrDefault("slot_name", NO_SLOT);
    }

    List<Table> listUncopiedTables() {
        return tables.stream().filter(table -> table.copyPosition() == UNCOPIED).toList();
    }

    boolean hasUnresolvedTable() {
        return tables.stream().anyMatch(table -> table.localId() == UNRESOLVED_ID);
    }

    /** Returns the position from which the tables need all changes, or 0 for any. Earlier releases stored no position with the first copy. */
    long getAppliedPosition(long storedPosition) {
        return storedPosition != 0
                ? storedPosition
                : tables.stream()
                        .mapToLong(Table::copyPosition)
                        .filter(position -> position > 0)
                        .min()
                        .orElse(0);
    }

    /** Returns the changes of publications that the stream has not reached, oldest first. */
    List<PublicationSwitch> listSwitches() {
        return Splitter.on(' ')
                .omitEmptyStrings()
                .splitToStream(options.getOrDefault(SWITCHES_OPTION, ""))
                .map(PublicationSwitch::parseText)
                .toList();
    }

    private Subscription withSwitches(List<PublicationSwitch> switches) {
        return withOptions(Map.of(
                SWITCHES_OPTION,
                switches.stream().map(PublicationSwitch::formatText).collect(Collectors.joining(" "))));
    }

    Subscription withAddedSwitch(PublicationSwitch addedSwitch) {
        return withSwitches(
                Stream.concat(listSwitches().stream(), Stream.of(addedSwitch)).toList());
    }

    /** Returns the position of the last switch that the stream has passed, or 0 if that is unknown. The slot may still be before it. */
    long getPassedSwitchPosition() {
        return Long.parseLong(options.getOrDefault(PASSED_SWITCH_OPTION, "0"));
    }

    Subscription withPassedSwitchPosition(long position) {
        return withOptions(Map.of(PASSED_SWITCH_OPTION, Long.toString(position)));
    }

    Subscription withoutFirstSwitch() {
        List<PublicationSwitch> switches = listSwitches();
        return switches.size() > 1 ? withSwitches(switches.subList(1, switches.size())) : withoutSwitches();
    }

    /** Returns the definition for a stream that has passed all switches. */
    Subscription withoutSwitches() {
        return withSwitches(List.of()).withTables(listPublishedTables(), List.of());
    }

    /** Returns the tables without the superseded ones. */
    List<Table> listPublishedTables() {
        List<String> supersededOids = Splitter.on(' ').splitToList(options.getOrDefault(SUPERSEDED_OPTION, ""));
        return tables.stream()
                .filter(table -> !supersededOids.contains(Integer.toString(table.publisherOid())))
                .toList();
    }

    /** The rows of {@code supersededTables} are now published through their partitions or parent. They apply until the last switch. */
    Subscription withTables(List<Table> publishedTables, List<Table> supersededTables) {
        return withTables(Stream.concat(publishedTables.stream(), supersededTables.stream())
                        .toList())
                .withOptions(Map.of(
                        SUPERSEDED_OPTION,
                        supersededTables.stream()
                                .map(table -> Integer.toString(table.publisherOid()))
                                .collect(Collectors.joining(" "))));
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
