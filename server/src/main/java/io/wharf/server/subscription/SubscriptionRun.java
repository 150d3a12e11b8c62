package io.wharf.server.subscription;

import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.format.OutputBuffer;
import io.wharf.pgwire.copy.CopyDecoder;
import io.wharf.sql.command.CopyOptions;
import java.sql.SQLException;
import java.time.ZoneOffset;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.Collectors;
import org.postgresql.copy.CopyOut;
import org.postgresql.replication.PGReplicationStream;

/** One attempt to make the initial copy of a subscription, or to apply its changes. It can end at any point without a loss or a repetition. */
final class SubscriptionRun {
    private static final CopyOptions TEXT_FORMAT = new CopyOptions(
            CopyOptions.Format.TEXT, '\t', "\\N", CopyOptions.Header.ABSENT, '"', '"', Set.of(), Set.of(), Set.of());

    private final SubscriptionStore.Entry entry;
    private final Publisher publisher;
    private final LocalSession session;
    private final SubscriptionStore store;
    private final Map<TableName, TableChanges> changesByTable = new LinkedHashMap<>();
    private volatile long committedPosition;
    private boolean isInTransaction;

    SubscriptionRun(SubscriptionStore.Entry entry, Publisher publisher, LocalSession session) {
        this.entry = entry;
        this.publisher = publisher;
        this.session = session;
        this.store = new SubscriptionStore(session);
    }

    /** Copies the new tables from one snapshot, in one commit that also changes the definition. */
    void copyTables() throws SQLException, InterruptedException {
        long position = publisher.beginSnapshot();
        Map<TableName, Publisher.PublishedTable> publishedTables = publisher.listTables();
        session.beginChanges();
        for (TableName name : entry.definition().listUncopiedTables()) {
            Publisher.PublishedTable table = publishedTables.get(name);
            if (table == null) {
                throw new WharfException(
                        SqlState.UNDEFINED_TABLE,
                        "table %s is no longer published; run ALTER SUBSCRIPTION ... REFRESH PUBLICATION"
                                .formatted(name.formatSql()));
            }
            session.assumeOwner(name);
            CopyOut rows = publisher.copyTable(name, table);
            session.copyRows(
                    name,
                    table.columnNames(),
                    columns -> new CopyDecoder(
                            target -> readRow(rows, target), name.name(), columns, TEXT_FORMAT, ZoneOffset.UTC));
        }
        Subscription copied = entry.definition()
                .withTables(entry.definition().tables().stream()
                        .map(table -> table.copyPosition() == Subscription.UNCOPIED
                                ? new Subscription.Table(table.name(), table.publisherOid(), position)
                                : table)
                        .toList());
        if (copied.tables().size() > entry.definition().listUncopiedTables().size()) {
            catchUp(copied, position);
        }
        session.executeSql("SET LOCAL ROLE NONE");
        store.replaceDefinition(entry, copied);
        session.executeSql("COMMIT");
    }

    /** Brings the earlier tables to {@code position} or beyond, so that the commit of a copy shows one state of the publisher. */
    private void catchUp(Subscription copied, long position) throws SQLException, InterruptedException {
        try (Publisher source = new Publisher(copied)) {
            ChangeReader reader = new ChangeReader(openStream(source), copied, committedPosition);
            ChangeDecoder.Commit commit;
            do {
                ChangeReader.Batch batch = reader.readBatch(() -> false);
                applyChanges(batch);
                commit = batch.commit();
            } while (commit == null || commit.endPosition() < position);
            session.executeSql("SET LOCAL ROLE NONE");
            store.advancePosition(entry, committedPosition, commit.endPosition(), commit.timeMicros());
        }
    }

    private PGReplicationStream openStream(Publisher source) throws SQLException {
        committedPosition = store.findProgress(entry.id()).orElseThrow().position();
        source.releaseSlot(entry.id());
        long slotPosition = source.readSlotPosition();
        // The publisher would skip to the slot's position without an error.
        if (committedPosition != 0 && slotPosition > committedPosition) {
            throw new WharfException(
                    SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                    "the replication slot is at %s, but the changes after %s are not applied; create the subscription again on empty tables"
                            .formatted(
                                    Publisher.formatPosition(slotPosition),
                                    Publisher.formatPosition(committedPosition)));
        }
        return source.openStream(entry.id(), Math.max(committedPosition, slotPosition));
    }

    private static boolean readRow(CopyOut rows, OutputBuffer target) {
        try {
            byte[] row = rows.readFromCopy();
            if (row != null) {
                target.writeBytes(row);
            }
            return row != null;
        } catch (SQLException error) {
            throw SubscriptionCommands.translateError(error);
        }
    }

    /** Runs until it fails. This thread reads the next batch while another applies the last. */
    void applyStream(Runnable commitListener) throws SQLException, InterruptedException, ExecutionException {
        PGReplicationStream stream = openStream(publisher);
        ChangeReader reader = new ChangeReader(stream, entry.definition(), committedPosition);
        try (ExecutorService applier = Executors.newSingleThreadExecutor(
                Thread.ofPlatform().name("subscription-applier").daemon().factory())) {
            Future<?> application = CompletableFuture.completedFuture(true);
            while (true) {
                Future<?> lastApplication = application;
                ChangeReader.Batch batch = reader.readBatch(() -> {
                    reader.confirmPosition(committedPosition);
                    if (lastApplication.state() == Future.State.FAILED) {
                        throw new CompletionException(lastApplication.exceptionNow());
                    }
                    return !lastApplication.isDone();
                });
                awaitApplication(application, stream);
                application = applier.submit(() -> applyBatch(batch, commitListener), true);
            }
        }
    }

    /** The publisher ends a connection that sends no status. */
    private static void awaitApplication(Future<?> application, PGReplicationStream stream)
            throws SQLException, InterruptedException, ExecutionException {
        while (true) {
            try {
                application.get(1, TimeUnit.SECONDS);
                return;
            } catch (TimeoutException _) {
                stream.forceUpdateStatus();
            }
        }
    }

    private void applyBatch(ChangeReader.Batch batch, Runnable commitListener) {
        if (!isInTransaction) {
            session.beginChanges();
        }
        applyChanges(batch);
        ChangeDecoder.Commit commit = batch.commit();
        isInTransaction = commit == null;
        if (commit != null) {
            session.executeSql("SET LOCAL ROLE NONE");
            store.advancePosition(entry, committedPosition, commit.endPosition(), commit.timeMicros());
            session.executeSql("COMMIT");
            committedPosition = commit.endPosition();
            commitListener.run();
        }
    }

    private void applyChanges(ChangeReader.Batch batch) {
        for (ChangeDecoder.Message message : batch.changes()) {
            if (message instanceof ChangeDecoder.RowChange change) {
                getChanges(change.relation()).addChange(change.oldRow(), change.newRow());
            } else if (message instanceof ChangeDecoder.Truncation(List<ChangeDecoder.Relation> relations)
                    && !relations.isEmpty()) {
                List<TableName> tables =
                        relations.stream().map(ChangeDecoder.Relation::name).toList();
                changesByTable.keySet().removeAll(tables);
                session.executeSql("SET LOCAL ROLE NONE");
                session.executeSql(
                        "TRUNCATE " + tables.stream().map(TableName::formatSql).collect(Collectors.joining(", ")));
            }
        }
        changesByTable.values().forEach(TableChanges::applyChanges);
    }

    private TableChanges getChanges(ChangeDecoder.Relation relation) {
        TableChanges changes = changesByTable.get(relation.name());
        if (changes == null || !changes.getRelation().equals(relation)) {
            Optional.ofNullable(changes).ifPresent(TableChanges::applyChanges);
            changes = new TableChanges(session, relation);
            changesByTable.put(relation.name(), changes);
        }
        return changes;
    }
}
