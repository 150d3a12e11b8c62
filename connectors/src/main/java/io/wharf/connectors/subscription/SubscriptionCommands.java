package io.wharf.connectors.subscription;

import com.google.common.collect.Maps;
import com.google.common.util.concurrent.UncheckedExecutionException;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.wharf.common.Cancellation;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.SqlType;
import io.wharf.data.TableDefinition;
import io.wharf.data.format.TextFormat;
import io.wharf.sql.command.SubscriptionCommand;
import java.sql.SQLException;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;

/** Executes one CREATE, ALTER or DROP SUBSCRIPTION. */
final class SubscriptionCommands {
    /** They tune how PostgreSQL transfers and stores changes, and so have no effect here. */
    private static final Set<String> IGNORED_OPTIONS =
            Set.of("binary", "streaming", "synchronous_commit", "password_required");

    private static final Map<String, String> FIXED_OPTIONS =
            Map.of("two_phase", "false|off", "failover", "false|off", "run_as_owner", "false|off", "origin", "any");
    private static final int MAX_ATTEMPT_COUNT = 50;

    private final SubscriptionCommand command;
    private final LocalSession session;
    private final SubscriptionStore store;
    private final String clusterId;
    private final Cancellation cancellation;
    private final Map<String, String> options = new TreeMap<>();
    private final boolean connects;
    private final boolean copiesData;

    SubscriptionCommands(
            SubscriptionCommand command, LocalSession session, String clusterId, Cancellation cancellation) {
        this.cancellation = cancellation;
        this.command = command;
        this.session = session;
        this.store = new SubscriptionStore(session);
        this.clusterId = clusterId;
        command.options().forEach(this::addOption);
        this.connects = !Objects.equals(
                options.remove(command.action() == SubscriptionCommand.Action.CREATE ? "connect" : "refresh"), "false");
        this.copiesData = !Objects.equals(options.remove("copy_data"), "false");
    }

    static WharfException translateError(SQLException error) {
        SqlState state = Arrays.stream(SqlState.values())
                .filter(known ->
                        known.getCode().startsWith("42") && known.getCode().equals(error.getSQLState()))
                .findAny()
                .orElse(SqlState.CONNECTION_FAILURE);
        return new WharfException(state, "the request to the publisher failed: " + error.getMessage(), error);
    }

    private void addOption(String name, String value) {
        switch (name) {
            case "connect", "refresh", "create_slot", "enabled", "copy_data", "disable_on_error" ->
                options.put(name, String.valueOf(TextFormat.parseValue(value, SqlType.BOOLEAN, ZoneOffset.UTC)));
            case "slot_name" -> options.put(name, value);
            default -> {
                if (FIXED_OPTIONS.containsKey(name) && !value.matches(FIXED_OPTIONS.get(name))) {
                    throw WharfException.createUnsupported("the subscription parameter %s = %s".formatted(name, value));
                } else if (!FIXED_OPTIONS.containsKey(name) && !IGNORED_OPTIONS.contains(name)) {
                    throw new WharfException(
                            SqlState.SYNTAX_ERROR, "unrecognized subscription parameter: \"%s\"".formatted(name));
                }
            }
        }
    }

    /** The worker changes the definition too, after a copy or a switch, so the command may have to read it again. */
    void executeCommand(String userName, Consumer<String> notices) throws SQLException {
        for (int attemptCount = 1; ; attemptCount++) {
            try {
                executeAttempt(userName, notices);
                return;
            } catch (WharfException error) {
                if (error.getSqlState() != SqlState.SERIALIZATION_FAILURE
                        || command.action() == SubscriptionCommand.Action.CREATE
                        || attemptCount == MAX_ATTEMPT_COUNT) {
                    throw error;
                }
                session.executeSql("ROLLBACK");
                cancellation.throwIfCancelled();
            }
        }
    }

    private void executeAttempt(String userName, Consumer<String> notices) throws SQLException {
        boolean creates = command.action() == SubscriptionCommand.Action.CREATE;
        List<SubscriptionStore.Entry> entries = store.hasTables() ? store.listEntries() : List.of();
        Map<String, SubscriptionStore.Entry> entriesByName =
                Maps.uniqueIndex(entries, entry -> entry.definition().name());
        String newName = creates ? command.name() : selectArgument(SubscriptionCommand.Action.RENAME, "");
        SubscriptionStore.Entry entry = entriesByName.get(command.name());
        if (entriesByName.containsKey(newName)) {
            throw new WharfException(
                    SqlState.DUPLICATE_OBJECT, "subscription \"%s\" already exists".formatted(newName));
        } else if (creates) {
            createSubscription(userName, notices);
        } else if (entry == null && command.action() == SubscriptionCommand.Action.DROP_IF_EXISTS) {
            notices.accept("subscription \"%s\" does not exist, skipping".formatted(command.name()));
        } else if (entry == null) {
            throw new WharfException(
                    SqlState.UNDEFINED_OBJECT, "subscription \"%s\" does not exist".formatted(command.name()));
        } else if (command.action() == SubscriptionCommand.Action.DROP
                || command.action() == SubscriptionCommand.Action.DROP_IF_EXISTS) {
            dropSubscription(entry, notices);
        } else {
            Subscription altered = alterDefinition(entry);
            List<String> oldNames = entry.definition().publicationNames();
            boolean hasSameNames = Set.copyOf(oldNames).equals(Set.copyOf(altered.publicationNames()));
            if (!refreshesTables()) {
                Subscription switched = hasSameNames
                        ? altered
                        : altered.withAddedSwitch(new PublicationSwitch(PublicationSwitch.UNKNOWN_POSITION, oldNames));
                commitChange(() -> store.replaceDefinition(entry, switched));
                return;
            }
            try (Publisher publisher = connectPublisher(altered)) {
                List<Publisher.PublishedTable> tables = callCancellably(publisher, publisher::listTables);
                Subscription refreshed = refreshTables(altered, tables);
                boolean needsSwitch =
                        !hasSameNames || !refreshed.listPublishedTables().equals(refreshed.tables());
                // A snapshot waits for the open transactions, so none that commits after its position has changes from
                // before this statement.
                Subscription switched = needsSwitch
                        ? altered.withAddedSwitch(
                                new PublicationSwitch(callCancellably(publisher, publisher::beginSnapshot), oldNames))
                        : altered;
                commitChange(() -> store.replaceDefinition(entry, refreshTables(switched, tables)));
            }
        }
    }

    private void createSubscription(String userName, Consumer<String> notices) throws SQLException {
        if (!connects
                && (Boolean.parseBoolean(options.get("enabled")) || Boolean.parseBoolean(options.get("create_slot")))) {
            throw new WharfException(
                    SqlState.SYNTAX_ERROR, "connect = false excludes enabled = true and create_slot = true");
        }
        boolean createsSlot = !Objects.equals(options.remove("create_slot"), "false")
                && !Subscription.NO_SLOT.equals(options.get("slot_name"));
        Subscription subscription = checkDefinition(new Subscription(
                        command.name(),
                        userName,
                        command.argument(),
                        command.publicationNames(),
                        clusterId,
                        Map.of("enabled", Boolean.toString(connects), "slot_name", command.name()),
                        List.of())
                .withOptions(options));
        commitChange(store::createTables);
        if (!connects) {
            commitChange(() -> store.addSubscription(subscription, 0));
            notices.accept("the subscription has no tables until ALTER SUBSCRIPTION ... REFRESH PUBLICATION");
            return;
        }
        try (Publisher publisher = connectPublisher(subscription)) {
            Subscription refreshed = refreshTables(subscription, callCancellably(publisher, publisher::listTables));
            // A cancelled statement leaves only a temporary slot.
            long position =
                    createsSlot ? publisher.persistSlot(callCancellably(publisher, publisher::createTemporarySlot)) : 0;
            try {
                commitChange(() -> store.addSubscription(refreshed, position));
            } catch (WharfException error) {
                if (createsSlot && error.getSqlState() != SqlState.STATEMENT_COMPLETION_UNKNOWN) {
                    publisher.dropSlot();
                }
                throw error;
            }
        }
    }

    /** The slot goes first, because a slot without a subscription would keep the publisher's log forever. */
    private void dropSubscription(SubscriptionStore.Entry entry, Consumer<String> notices) {
        boolean hasSlot = !entry.definition().getSlotName().equals(Subscription.NO_SLOT);
        if (hasSlot && !entry.definition().clusterId().equals(clusterId)) {
            notices.accept(
                    "replication slot \"%s\" stays on the publisher, because another cluster has enabled the subscription"
                            .formatted(entry.definition().getSlotName()));
        } else if (hasSlot) {
            try (Publisher publisher = connectPublisher(entry.definition())) {
                commitChange(() ->
                        store.replaceDefinition(entry, entry.definition().withOptions(Map.of("enabled", "false"))));
                var _ = callCancellably(publisher, () -> {
                    dropSlot(publisher, entry);
                    return true;
                });
            } catch (SQLException error) {
                throw translateError(error)
                        .withHint(
                                "To keep the slot, run ALTER SUBSCRIPTION ... DISABLE and SET (slot_name = NONE) first.");
            }
        }
        commitChange(() -> store.removeSubscription(entry.id()));
    }

    /** A worker can connect again until its node has seen that the subscription is disabled. */
    private static void dropSlot(Publisher publisher, SubscriptionStore.Entry entry) throws SQLException {
        for (int attemptCount = 1; ; attemptCount++) {
            try {
                publisher.releaseSlot(entry);
                publisher.releaseSnapshots(entry);
                publisher.dropSlot();
                return;
            } catch (SQLException error) {
                if (!SqlState.OBJECT_IN_USE.getCode().equals(error.getSQLState())
                        || attemptCount == MAX_ATTEMPT_COUNT) {
                    throw error;
                }
            }
        }
    }

    private Subscription alterDefinition(SubscriptionStore.Entry entry) throws SQLException {
        boolean isRestored = !entry.definition().clusterId().equals(clusterId);
        Subscription old = isRestored ? entry.definition().withOptions(Map.of("enabled", "false")) : entry.definition();
        Set<String> publicationNames = new LinkedHashSet<>(
                command.action() == SubscriptionCommand.Action.SET_PUBLICATION ? List.of() : old.publicationNames());
        if (command.action() != SubscriptionCommand.Action.DROP_PUBLICATION) {
            publicationNames.addAll(command.publicationNames());
        } else if (!command.publicationNames().stream().allMatch(publicationNames::remove)
                || publicationNames.isEmpty()) {
            throw new WharfException(
                    SqlState.INVALID_OBJECT_DEFINITION,
                    "the subscription must have the dropped publications and one more, but has "
                            + old.publicationNames());
        }
        Subscription altered = checkDefinition(new Subscription(
                        selectArgument(SubscriptionCommand.Action.RENAME, old.name()),
                        selectArgument(SubscriptionCommand.Action.SET_OWNER, old.ownerName()),
                        selectArgument(SubscriptionCommand.Action.SET_CONNECTION, old.connection()),
                        List.copyOf(publicationNames),
                        Boolean.parseBoolean(options.get("enabled")) ? clusterId : old.clusterId(),
                        old.options(),
                        old.tables())
                .withOptions(options));
        if (isRestored && altered.clusterId().equals(clusterId)) {
            requireUnusedSlot(entry.id(), altered);
        }
        if (command.action() == SubscriptionCommand.Action.SET_CONNECTION) {
            return altered.withOptions(Map.of(Subscription.REVERTED_OPTION, "false"));
        }
        return altered;
    }

    private boolean refreshesTables() {
        return connects
                && (command.action() == SubscriptionCommand.Action.REFRESH_PUBLICATION
                        || !command.publicationNames().isEmpty());
    }

    /** A restored cluster takes over a slot only if it can continue there, and the original does not use it. */
    private void requireUnusedSlot(long id, Subscription subscription) throws SQLException {
        long position = subscription.getAppliedPosition(
                store.findProgress(id).orElseThrow().position());
        try (Publisher publisher = connectPublisher(subscription)) {
            if (callCancellably(publisher, () -> publisher.checkSlot(position)).isActive()) {
                throw new WharfException(
                                SqlState.OBJECT_IN_USE,
                                "replication slot \"%s\" is in use by another subscriber"
                                        .formatted(subscription.getSlotName()))
                        .withHint(
                                "Disable the subscription in the original cluster, or create it again with another slot_name.");
            }
        }
    }

    private interface Request<T> {
        T sendRequest() throws SQLException;
    }

    private Publisher connectPublisher(Subscription subscription) throws SQLException {
        try {
            return cancellation.runWithCancellableWaits(() -> Cancellation.callCancellably(
                    () -> {
                        try {
                            return new Publisher(subscription, true);
                        } catch (SQLException error) {
                            throw new UncheckedExecutionException(error);
                        }
                    },
                    Publisher::close));
        } catch (UncheckedExecutionException error) {
            throw (SQLException) Objects.requireNonNull(error.getCause());
        }
    }

    private <T> T callCancellably(Publisher publisher, Request<T> request) throws SQLException {
        T result;
        try (var _ = cancellation.addListener(publisher::cancelRequest)) {
            result = request.sendRequest();
        } catch (SQLException error) {
            cancellation.throwIfCancelled();
            throw error;
        }
        cancellation.throwIfCancelled();
        return result;
    }

    private String selectArgument(SubscriptionCommand.Action action, String otherwise) {
        return command.action() == action ? command.argument() : otherwise;
    }

    @CanIgnoreReturnValue
    private Subscription checkDefinition(Subscription subscription) throws SQLException {
        var _ = ConnectionStrings.createDataSource(subscription.connection());
        if (!subscription.getSlotName().matches("[a-z0-9_]{1,63}")) {
            throw new WharfException(
                    SqlState.INVALID_PARAMETER_VALUE,
                    "slot_name may have only lower-case letters, digits and underscores, but is \"%s\""
                            .formatted(subscription.getSlotName()));
        } else if (subscription.hasOption("enabled")
                && subscription.getSlotName().equals(Subscription.NO_SLOT)) {
            throw new WharfException(
                    SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, "an enabled subscription needs a slot_name");
        } else if (command.action() == SubscriptionCommand.Action.SET_OWNER
                && session.executeSql(
                                "SELECT 1 FROM pg_roles WHERE rolname = $1::text AND rolsuper", command.argument())
                        .isEmpty()) {
            throw new WharfException(
                    SqlState.INSUFFICIENT_PRIVILEGE, "the owner of a subscription must be a superuser");
        }
        return subscription;
    }

    private Subscription refreshTables(Subscription subscription, List<Publisher.PublishedTable> publishedTables) {
        List<Subscription.Table> oldTables = TableMapping.resolveLocalIds(subscription.tables(), session.peekCatalog());
        List<Subscription.Table> tables = new ArrayList<>();
        for (Publisher.PublishedTable table : publishedTables) {
            var _ = session.describeColumns(table.name(), table.columnNames());
            TableDefinition local = TableMapping.findTable(session.peekCatalog(), table.name())
                    .orElseThrow(() -> new WharfException(
                            SqlState.WRONG_OBJECT_TYPE,
                            "%s is not a table".formatted(table.name().formatSql())));
            tables.add(TableMapping.refreshTable(
                    oldTables,
                    table.oid(),
                    local,
                    session.peekCatalog(),
                    copiesData,
                    name -> !session.executeSql("SELECT 1 FROM %s LIMIT 1".formatted(name.formatSql()))
                            .isEmpty()));
        }
        return subscription.withTables(
                tables, TableMapping.listSupersededTables(oldTables, tables, session.peekCatalog()));
    }

    /** Each batch of the subscription's worker changes the same row as {@code change}. */
    private void commitChange(Runnable change) {
        for (int attemptCount = 1; ; attemptCount++) {
            session.executeSql("ROLLBACK");
            try {
                session.executeSql("BEGIN");
                change.run();
                session.executeSql("COMMIT");
                return;
            } catch (WharfException error) {
                if (error.getSqlState() != SqlState.SERIALIZATION_FAILURE || attemptCount == MAX_ATTEMPT_COUNT) {
                    throw error;
                }
            }
        }
    }
}
