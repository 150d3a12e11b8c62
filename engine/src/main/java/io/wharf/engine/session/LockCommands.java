package io.wharf.engine.session;

import com.google.common.base.CaseFormat;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.LockMode;
import io.wharf.data.LockRequest;
import io.wharf.data.RelationDefinition;
import io.wharf.data.SchemaCatalog;
import io.wharf.data.ViewDefinition;
import io.wharf.engine.access.SessionAccess;
import io.wharf.engine.lock.LockTable;
import io.wharf.engine.transaction.Transaction;
import io.wharf.sql.binder.Binder;
import io.wharf.sql.command.Command;
import io.wharf.sql.system.ObjectIdentifiers;
import io.wharf.sql.system.SystemCatalog;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The uses of the lock table by one session: LOCK TABLE, advisory locks, exported snapshots and {@code pg_locks}. */
final class LockCommands {
    private static final Pattern SNAPSHOT_ID = Pattern.compile("([0-9a-f-]+)-([0-9]{1,18})");

    private final SessionState session;

    LockCommands(SessionState session) {
        this.session = session;
    }

    /** See {@link SessionContext#acquireLock}. The next snapshot includes the commits of the lock's earlier holders. */
    boolean acquireLock(LockRequest request, boolean untilTransactionEnd, boolean waits) {
        if (!session.locks.acquireLock(
                request,
                untilTransactionEnd,
                waits,
                session.settings.getValues().parseLockTimeoutMillis())) {
            return false;
        }
        session.database.requireHeadConfirmation();
        session.transactions.getTransaction().renewUnreadSnapshot();
        if (request.target() != LockRequest.Target.RELATION) {
            session.transactions.getTransaction().requireEarlierHolders();
        }
        return true;
    }

    boolean releaseLock(@Nullable LockRequest request) {
        if (request == null) {
            session.locks.releaseSessionLocks();
        } else if (!session.locks.releaseSessionLock(request)) {
            session.sendWarning(SqlState.WARNING, "you don't own a lock of type " + formatMode(request.mode()));
            return false;
        }
        return true;
    }

    void lockTables(Command.LockTables command) {
        session.transactions.requireBlock("LOCK TABLE");
        Transaction transaction = session.transactions.getTransaction();
        Set<RelationDefinition> relations = resolveRelations(command, transaction);
        Set<Long> lockedIds = new HashSet<>();
        // Like the reads that it stands for, ACCESS SHARE relies on the snapshot and blocks nothing.
        while (command.mode() != LockMode.ACCESS_SHARE
                && !relations.stream().map(RelationDefinition::id).allMatch(lockedIds::contains)) {
            for (RelationDefinition relation : relations) {
                if (lockedIds.add(relation.id())
                        && !acquireLock(
                                new LockRequest(LockRequest.Target.RELATION, relation.id(), command.mode()),
                                true,
                                command.waits())) {
                    throw new WharfException(
                            SqlState.LOCK_NOT_AVAILABLE,
                            "could not obtain lock on relation \"%s\"".formatted(relation.name()));
                }
            }
            // An earlier holder may have given a name to another table, or added a partition.
            relations = resolveRelations(command, transaction);
        }
        transaction.guardRelations(
                relations.stream().map(RelationDefinition::id).toList(),
                command.mode().conflictsWith(LockMode.ROW_EXCLUSIVE));
    }

    /** Returns the named relations and those below views, after checking the user's privileges on them, and then their partitions. */
    private Set<RelationDefinition> resolveRelations(Command.LockTables command, Transaction transaction) {
        SessionAccess access = session.getAccess();
        SchemaCatalog catalog = transaction.peekCatalog(true);
        List<RelationDefinition> named = session.bindInEnvironment(
                catalog,
                session.settings.getValues(),
                new SearchPathFilter(access, false),
                environment -> command.relationNames().stream()
                        .map(name -> Binder.resolveRelation(name, environment))
                        .toList());
        Deque<RelationDefinition> unvisited = new ArrayDeque<>(named);
        Set<RelationDefinition> relations = new LinkedHashSet<>();
        while (!unvisited.isEmpty()) {
            RelationDefinition relation = unvisited.remove();
            if (SystemCatalog.isSystemSchema(relation.schemaName())) {
                throw WharfException.createUnsupported("locking system relation " + relation.name());
            }
            if (relations.add(relation) && relation instanceof ViewDefinition view) {
                view.dependencyIds().forEach(id -> catalog.findRelation(id).ifPresent(unvisited::add));
            }
        }
        access.checkLocks(
                command.mode() == LockMode.ACCESS_SHARE ? named : relations, command.mode(), catalog, transaction);
        List.copyOf(relations).forEach(relation -> relations.addAll(catalog.listPartitions(relation.id())));
        return relations;
    }

    String exportSnapshot() {
        long version = session.transactions.getTransaction().exportSnapshot();
        var _ = session.locks.acquireLock(createSnapshotRequest(version), true, false, 0);
        return session.database.getDatabase().getId() + "-" + version;
    }

    void importSnapshot(String snapshotId) {
        Transaction transaction = session.transactions.getTransaction();
        transaction.checkSnapshotImport();
        Matcher matcher = SNAPSHOT_ID.matcher(snapshotId);
        if (!matcher.matches()) {
            throw new WharfException(
                    SqlState.INVALID_PARAMETER_VALUE, "invalid snapshot identifier: \"%s\"".formatted(snapshotId));
        }
        LockRequest request = createSnapshotRequest(Long.parseLong(matcher.group(2)));
        if (!matcher.group(1).equals(session.database.getDatabase().getId())
                || session.locks.readAllEntries().stream()
                        .noneMatch(entry -> entry.request().equals(request))) {
            throw new WharfException(SqlState.UNDEFINED_OBJECT, "snapshot \"%s\" does not exist".formatted(snapshotId));
        }
        transaction.importSnapshot(request.key());
        session.resetSnapshotPrincipals();
    }

    private static LockRequest createSnapshotRequest(long version) {
        return new LockRequest(LockRequest.Target.SNAPSHOT, version, LockMode.SHARE);
    }

    /** Returns the rows of {@code pg_locks}. */
    List<Map<String, Object>> listLocks(SchemaCatalog catalog) {
        ObjectIdentifiers oids = new ObjectIdentifiers(catalog);
        List<Map<String, Object>> rows = new ArrayList<>();
        for (LockTable.Entry entry : session.locks.readAllEntries()) {
            LockRequest request = entry.request();
            Map<String, Object> row = new HashMap<>(Map.of(
                    "database",
                            ObjectIdentifiers.hashName(
                                    session.database.getDatabase().getId()),
                    "pid", entry.holder().processId(),
                    "mode", formatMode(request.mode()),
                    "granted", entry.granted()));
            if (request.target() == LockRequest.Target.RELATION) {
                row.put("locktype", "relation");
                catalog.findRelation(request.key())
                        .ifPresent(relation -> row.put("relation", oids.getRelationOid(relation)));
                rows.add(row);
            } else if (request.target() != LockRequest.Target.SNAPSHOT) {
                row.put("locktype", "advisory");
                row.put("classid", request.key() >>> Integer.SIZE);
                row.put("objid", Integer.toUnsignedLong((int) request.key()));
                row.put("objsubid", request.target() == LockRequest.Target.ADVISORY ? 1 : 2);
                rows.add(row);
            }
        }
        return rows;
    }

    private static String formatMode(LockMode mode) {
        return CaseFormat.UPPER_UNDERSCORE.to(CaseFormat.UPPER_CAMEL, mode.name()) + "Lock";
    }
}
