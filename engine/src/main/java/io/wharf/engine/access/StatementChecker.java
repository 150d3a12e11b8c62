package io.wharf.engine.access;

import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.AccessKey;
import io.wharf.data.ColumnDefinition;
import io.wharf.data.CommentKey;
import io.wharf.data.Identity;
import io.wharf.data.Privilege;
import io.wharf.data.RefreshSchedule;
import io.wharf.data.RelationDefinition;
import io.wharf.data.SchemaCatalog;
import io.wharf.data.SchemaChange;
import io.wharf.data.TableDefinition;
import io.wharf.data.ViewDefinition;
import io.wharf.engine.statement.CommandQueries;
import io.wharf.sql.binder.BoundStatement;
import io.wharf.sql.binder.RelationUses;
import io.wharf.sql.command.ChangeAccess;
import io.wharf.sql.command.Command;
import io.wharf.sql.command.PastTable;
import io.wharf.sql.command.Write;
import io.wharf.sql.system.SystemCatalog;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Derives the privileges that a bound statement needs, and requires them of one principal. */
final class StatementChecker {
    private final Principal principal;
    private final SessionAccess session;
    private final SchemaCatalog catalog;
    private final Securable database;
    private final CurrentObjects objects;

    StatementChecker(Principal principal, SessionAccess session, CurrentObjects objects) {
        this.principal = principal;
        this.session = session;
        this.objects = objects;
        this.catalog = objects.snapshot();
        this.database = session.getDatabase();
    }

    static RelationDefinition getRelation(SchemaCatalog catalog, long relationId) {
        return catalog.findRelation(relationId)
                .orElseThrow(() -> new IllegalArgumentException("the catalog has no relation with id " + relationId));
    }

    RelationDefinition getCurrentDefinition(RelationDefinition relation) {
        return objects.getDefinition(relation);
    }

    void checkStatement(BoundStatement statement) {
        if (!principal.isSuperuser() && !session.isForOtherDatabase()) {
            checkChanges(statement);
        }
        TableDefinition refreshed = CommandQueries.findRefreshedView(statement.command());
        if (refreshed == null) {
            checkReads(statement);
            return;
        }
        if (objects.hasChangedOwner(refreshed.id())) {
            // The policies were selected for the owner in the snapshot.
            throw createConflict(refreshed);
        }
        SessionAccess owner = session.createOwnerAccess(refreshed, catalog);
        new StatementChecker(owner.getPrincipal(), owner, objects).checkReads(statement);
    }

    private void checkChanges(BoundStatement statement) {
        statement.changes().moves().forEach(this::checkMove);
        if (statement.command() instanceof Command.CloneTable clone
                && clone.change().commandTag().equals(Command.CloneTable.RESTORE_TAG)) {
            // A table that was renamed since is restored as a new one, which no change below relates to it.
            statement
                    .pastTables()
                    .forEach(source ->
                            catalog.findRelation(source.definition().id()).ifPresent(this::requireOwnership));
        }
        Command.ChangeSchema schemaChange = CommandQueries.findSchemaChange(statement.command());
        List<Write> writes = CommandQueries.listWrites(statement.command());
        if (schemaChange != null) {
            for (SchemaChange change : schemaChange.changes()) {
                // As in PostgreSQL, the right to drop an object includes its dependents.
                if (!(change instanceof SchemaChange.DropRelation(long id)
                                && statement.cascadedRelationIds().contains(id))
                        && !(change instanceof SchemaChange.AlterRelation(RelationDefinition altered)
                                && statement.cascadedRelationIds().contains(altered.id()))) {
                    checkChange(change, schemaChange.commandTag());
                }
            }
        } else if (!writes.isEmpty()) {
            writes.forEach(write -> checkWrite(write, statement));
        } else if (statement.command() instanceof Command.LockingQuery query) {
            for (TableDefinition table : query.tables()) {
                requireSchemaUsage(table);
                requireColumnPrivilege(principal, table, Privilege.UPDATE, Set.of());
            }
        }
    }

    private void checkReads(BoundStatement statement) {
        if (principal.isSuperuser()) {
            checkViewOwners(statement);
            return;
        }
        TableDefinition refreshed = CommandQueries.findRefreshedView(statement.command());
        checkRowSecurity(statement);
        statement.literalSchemaNames().forEach(name -> requireSchemaPrivilege(principal, name, Privilege.USAGE));
        for (RelationDefinition relation : statement.scannedRelations()) {
            if (refreshed != null && relation instanceof ViewDefinition view && view.id() == refreshed.id()) {
                checkViewSources(view, statement);
            } else {
                requireSchemaUsage(relation);
                checkRead(principal, relation, statement);
                checkDroppedColumns(relation, statement);
            }
            if (relation instanceof ViewDefinition view
                    && (hasChangedDefinition(view)
                            || objects.hasChangedFunction(statement.uses().functionIds()))
                    && !wasReadable(view, statement)) {
                // The grant is for the new definitions, which may expose less than those in the snapshot.
                throw createConflict(view);
            }
        }
        statement.pastTables().forEach(past -> checkPastRead(past, statement));
        statement.changes().scans().forEach(scan -> checkStreamRead(scan, statement));
    }

    /** The owner of a stream grants its earlier rows, and so must have been able to read them. */
    private void checkStreamRead(ChangeAccess.Scan scan, BoundStatement statement) {
        PastTable start = scan.start();
        RelationDefinition holder = catalog.findRelation(scan.holderId()).orElse(null);
        if (start == null
                || holder == null
                || !holder.isStream()
                || principal.isOwner(objects.getRelation(start.definition()))) {
            return;
        }
        findOwnerId(holder)
                .flatMap(principal::findOtherPrincipal)
                .map(owner -> new StatementChecker(owner, session, objects))
                .orElse(this)
                .checkPastRead(start, statement);
    }

    /** Consuming a stream takes its changes from all other readers. */
    private void checkMove(ChangeAccess.Move move) {
        RelationDefinition holder = catalog.findRelation(move.holderId()).orElse(null);
        if (move.target() == ChangeAccess.Target.END_OF_CHANGES
                && holder != null
                && holder.isStream()
                && !principal.hasPrivilege(objects.getRelation(holder), Privilege.UPDATE)) {
            throw Principal.createDenial("permission denied for stream " + holder.name())
                    .withHint("A write consumes the streams that it reads, which needs the UPDATE privilege on them.");
        }
    }

    /** Requires that the principal owns the table, or could read as much of it while {@code past} was current. */
    private void checkPastRead(PastTable past, BoundStatement statement) {
        TableDefinition table = past.definition();
        if (principal.isOwner(objects.getRelation(table))) {
            return;
        }
        SchemaCatalog pastCatalog = past.catalog();
        try {
            Principal reader = PastRights.findPrincipal(principal, past.version(), session.getHistory());
            StatementChecker checker = new StatementChecker(
                    reader, session, new CurrentObjects(database, pastCatalog, pastCatalog, pastCatalog));
            checker.requireSchemaUsage(table);
            checker.checkRead(reader, table, statement);
            if (PastRights.mayShowMoreRows(
                    principal,
                    objects.getRelation(table).getAccessList(principal.getPolicy()),
                    reader,
                    database.getRelation(pastCatalog, table).getAccessList(reader.getPolicy()),
                    PastRights.hasChangedPolicyInput(statement.uses(), principal, catalog, reader, pastCatalog))) {
                throw Principal.createDenial("other row-level security policies applied");
            }
        } catch (WharfException e) {
            if (e.getSqlState() != SqlState.INSUFFICIENT_PRIVILEGE) {
                throw e;
            }
            throw Principal.createDenial("permission denied for table " + table.name())
                    .withDetail("Role \"%s\" could not read this at version %d: %s."
                            .formatted(principal.getRoleName(), past.version(), e.getMessage()))
                    .withHint(
                            "A grant, membership or policy does not cover earlier versions. The table's owner can clone them.");
        }
    }

    /** The plan has the policies of the snapshot, but the newest grants apply, so both must agree. */
    private void checkRowSecurity(BoundStatement statement) {
        if (!objects.base().equals(objects.latest())
                && (statement.uses().tableIds().stream().anyMatch(objects::hasChangedRowSecurity)
                        || objects.hasChangedFunction(statement.uses().policyFunctionIds()))) {
            throw new WharfException(
                    SqlState.SERIALIZATION_FAILURE,
                    "could not serialize access due to a concurrent change of row security");
        }
        for (long sourceId : statement.viewSourceIds().get(RelationUses.STATEMENT_ID)) {
            checkRead(principal, getRelation(catalog, sourceId), statement);
        }
    }

    /** Requires {@code privilege} on {@code relation}, or on some of its columns that include all {@code columnIds}, if those are known. */
    private void requireColumnPrivilege(
            Principal user, RelationDefinition relation, Privilege privilege, @Nullable Set<Integer> columnIds) {
        Securable object = objects.getRelation(relation);
        if (user.hasPrivilege(object, privilege)) {
            return;
        }
        Set<Integer> grantedIds = user.listGrantedColumnIds(object, privilege);
        if (columnIds == null
                || !grantedIds.containsAll(columnIds)
                || relation.columns().stream().noneMatch(column -> grantedIds.contains(column.id()))) {
            requireRelationPrivilege(user, relation, privilege);
        }
    }

    private void requireUse(
            Principal user, long viewId, RelationDefinition relation, Privilege privilege, BoundStatement statement) {
        requireColumnPrivilege(
                user,
                relation,
                privilege,
                statement.uses().columnIds().get(new RelationUses.Use(viewId, relation.id(), privilege)));
    }

    /** Returns whether another transaction has changed {@code relation}, or any relation below it, since the snapshot. */
    private boolean hasChangedDefinition(RelationDefinition relation) {
        return objects.isChangedConcurrently(relation)
                || (relation instanceof ViewDefinition view
                        && view.dependencyIds().stream()
                                .anyMatch(id -> hasChangedDefinition(getRelation(catalog, id))));
    }

    /** Returns whether the grants in the snapshot, and the user's roles at that time, allow reading {@code view}. */
    private boolean wasReadable(ViewDefinition view, BoundStatement statement) {
        Principal reader = session.getSnapshotPrincipal();
        StatementChecker checker =
                new StatementChecker(reader, session, new CurrentObjects(database, catalog, catalog, catalog));
        try {
            checker.requireSchemaUsage(view);
            checker.checkRead(reader, view, statement);
            return true;
        } catch (WharfException _) {
            return false;
        }
    }

    void requireAnyPrivilege(RelationDefinition relation, Set<Privilege> privileges) {
        if (privileges.stream()
                .noneMatch(privilege -> principal.hasPrivilege(objects.getRelation(relation), privilege))) {
            requireRelationPrivilege(principal, relation, Collections.min(privileges));
        }
    }

    boolean canInsert(RelationDefinition table) {
        return isOwnedBySession(table)
                || (principal.hasPrivilege(
                                objects.getSchema(objects.getDefinition(table).schemaName()), Privilege.USAGE)
                        && principal.hasPrivilege(objects.getRelation(table), Privilege.INSERT));
    }

    /** A membership in the owning role does not count, because it can be revoked. */
    boolean isDirectOwner(RelationDefinition relation) {
        return findOwnerId(relation).filter(principal.getRoleId()::equals).isPresent();
    }

    boolean isSuperuser() {
        return principal.isSuperuser();
    }

    boolean haveSameOwner(RelationDefinition first, RelationDefinition second) {
        return findOwnerId(first).equals(findOwnerId(second));
    }

    boolean canOwnerInsert(RelationDefinition copy, RelationDefinition source) {
        return findOwnerId(copy)
                .flatMap(principal::findOtherPrincipal)
                .filter(owner -> new StatementChecker(owner, session, objects).canInsert(source))
                .isPresent();
    }

    /** A relation that a superuser created in one of the first releases has no owner. */
    private Optional<String> findOwnerId(RelationDefinition relation) {
        return Optional.ofNullable(
                isOwnedBySession(relation)
                        ? principal.getRoleId()
                        : objects.getRelation(relation)
                                .getAccessList(principal.getPolicy())
                                .owner());
    }

    void requireSchemaUsage(RelationDefinition relation) {
        requireSchemaPrivilege(principal, objects.getDefinition(relation).schemaName(), Privilege.USAGE);
    }

    /** {@code scanned} can have dropped columns if it comes from a past version or from an old snapshot. */
    private void checkDroppedColumns(RelationDefinition scanned, BoundStatement statement) {
        List<ColumnDefinition> currentColumns = objects.getDefinition(scanned).columns();
        if (currentColumns.equals(scanned.columns())) {
            return;
        }
        for (ColumnDefinition column : scanned.columns()) {
            if (!principal.canReadColumn(objects.getRelation(scanned), column.id())
                    && currentColumns.stream().noneMatch(current -> current.id() == column.id())
                    // A plan may scan the table of another database under another id.
                    && (session.isForOtherDatabase()
                            || ColumnReads.readsColumn(statement, scanned.id(), column.id()))) {
                throw Principal.createDenial("permission denied for table " + scanned.name())
                        .withDetail(
                                "The statement reads a column that was dropped before role \"%s\" was granted SELECT."
                                        .formatted(principal.getRoleName()))
                        .withHint("Select only columns that the table still has.");
            }
        }
    }

    private void checkWrite(Write write, BoundStatement statement) {
        requireSchemaUsage(write.table());
        List<Privilege> privileges = switch (write.kind()) {
            case INSERT ->
                write.repeatPolicy() == Write.RepeatPolicy.FAIL_AS_CARDINALITY_VIOLATION
                        ? List.of(Privilege.INSERT, Privilege.UPDATE)
                        : List.of(Privilege.INSERT);
            case UPDATE -> List.of(Privilege.UPDATE);
            case DELETE -> List.of(Privilege.DELETE);
            case MERGE -> List.of(Privilege.INSERT, Privilege.UPDATE, Privilege.DELETE);
        };
        privileges.forEach(
                privilege -> requireUse(principal, RelationUses.STATEMENT_ID, write.table(), privilege, statement));
        if (!write.returning().isEmpty()
                || statement.readTableIds().contains(write.table().id())) {
            requireUse(principal, RelationUses.STATEMENT_ID, write.table(), Privilege.SELECT, statement);
            checkDroppedColumns(write.table(), statement);
        }
        checkSharedGenerators(write);
    }

    /** A temporary copy, or that of a grantee, may advance its source's generator only while the user or the copy's owner may insert there. */
    private void checkSharedGenerators(Write write) {
        if (write.table().identities().isEmpty()) {
            return;
        }
        if (session.getGenerators(
                        principal, new CurrentObjects(database, objects.base(), objects.base(), objects.latest()))
                .findUnauthorizedGenerator(write)
                .isPresent()) {
            // SessionAccess.separateGenerators commits outside the transaction, so only a later snapshot has the new
            // generator.
            throw createConflict(write.table());
        }
        SharedGenerators generators = session.getGenerators(principal, objects);
        for (Identity identity : write.table().identities()) {
            if (!generators.dependsOnSource(identity) && !isOwnedBySession(write.table())) {
                continue;
            }
            List<TableDefinition> sources = generators.listSources(identity.counterId());
            if (!sources.isEmpty()
                    && generators.listUsableSources(identity.counterId()).stream()
                            .noneMatch(source -> canInsert(source) || canOwnerInsert(write.table(), source))
                    && CommandQueries.callsFunction(write, Set.of(identity.formatFunctionName()))) {
                throw Principal.createDenial("permission denied for the generator that table %s shares with table %s"
                        .formatted(write.table().name(), sources.getFirst().name()));
            }
        }
    }

    /** If {@code relation} is a view, requires that the principal itself may read its relations, transitively. */
    void checkSourceReads(RelationDefinition relation) {
        if (relation instanceof TableDefinition table && table.isPartition()) {
            TableDefinition storage = catalog.getStorageTable(table);
            requireRelationPrivilege(principal, storage, Privilege.SELECT);
            if (catalog.getRowSecurity(storage.id()).enabled()) {
                throw Principal.createDenial("permission denied for the other partitions of table " + storage.name());
            }
        }
        if (relation instanceof ViewDefinition view) {
            for (long id : view.dependencyIds()) {
                RelationDefinition source = getRelation(catalog, id);
                requireSchemaUsage(source);
                requireRelationPrivilege(principal, source, Privilege.SELECT);
                checkSourceReads(source);
            }
        }
    }

    private void checkRead(Principal reader, RelationDefinition relation, BoundStatement statement) {
        checkRead(reader, RelationUses.STATEMENT_ID, relation, statement);
    }

    private void checkRead(Principal reader, long viewId, RelationDefinition relation, BoundStatement statement) {
        requireUse(reader, viewId, relation, Privilege.SELECT, statement);
        if (relation instanceof ViewDefinition view) {
            checkViewSources(view, statement);
        }
    }

    /** A view reads its relations with the privileges of its owner, unless it has the option security_invoker. */
    private void checkViewSources(ViewDefinition view, BoundStatement statement) {
        if (!statement.uses().policySelections().isEmpty()
                && (objects.isChangedConcurrently(view) || objects.hasChangedOwner(view.id()))) {
            // The policies were selected for the view's reader in the snapshot.
            throw createConflict(view);
        }
        Optional<String> ownerId = objects.getDefinition(view) instanceof ViewDefinition current
                        && (current.readsAsInvoker() || view.readsAsInvoker())
                ? Optional.of(principal.getRoleId())
                : findOwnerId(view);
        Principal owner = ownerId.flatMap(principal::findOtherPrincipal).orElse(null);
        if (owner == null) {
            if (ownerId.isPresent() && !principal.isSuperuser()) {
                throw Principal.createDenial("the owner of view %s has been dropped".formatted(view.name()));
            }
            return;
        }
        for (long id : statement.viewSourceIds().get(view.id())) {
            RelationDefinition source = getRelation(catalog, id);
            // A dropped relation has no grants, and a superuser may still read it.
            if (!principal.isSuperuser() || !objects.isDroppedConcurrently(source)) {
                checkRead(owner, view.id(), source, statement);
            }
        }
    }

    /** Requires the privileges of the owners of the views that {@code statement} reads. No other check applies to a superuser. */
    private void checkViewOwners(BoundStatement statement) {
        statement.scannedRelations().forEach(relation -> checkRead(principal, relation, statement));
    }

    private void checkChange(SchemaChange change, String commandTag) {
        switch (change) {
            case SchemaChange.CreateSchema(String name) -> requireSchemaCreation(name);
            case SchemaChange.DropSchema(String name) -> requireSchemaOwnership(name);
            case SchemaChange.CreateRelation(RelationDefinition relation) -> {
                requireCreation(relation.schemaName());
                checkSchedule(relation);
            }
            case SchemaChange.AlterRelation(RelationDefinition altered) -> {
                checkAlteration(altered, commandTag);
                checkSchedule(altered);
            }
            case SchemaChange.DropRelation(long id) -> {
                RelationDefinition relation = getRelation(catalog, id);
                requireSchemaUsage(relation);
                if (!ownsSchema(relation.schemaName())) {
                    requireOwnership(relation);
                }
            }
            case SchemaChange.SetComment(CommentKey key, String _) -> {
                if (key.kind() == CommentKey.Kind.SCHEMA) {
                    requireSchemaOwnership(key.name());
                } else {
                    checkAlteration(getRelation(catalog, key.tableId()), commandTag);
                }
            }
            case SchemaChange.TruncateTable(long id) -> {
                requireSchemaUsage(getRelation(catalog, id));
                if (commandTag.equals("ALTER TABLE")
                        || commandTag.equals(Command.RewriteTable.REFRESH_TAG)) { // A rewrite puts every row back.
                    requireOwnership(getRelation(catalog, id));
                } else {
                    requireRelationPrivilege(principal, getRelation(catalog, id), Privilege.TRUNCATE);
                }
            }
            case SchemaChange.ReplaceAccessList replacement
            when replacement.key() instanceof AccessKey.Relation(long id) -> requireOwnership(getRelation(catalog, id));
            case SchemaChange.ReplaceAccessList _, SchemaChange.RequireOwner _ ->
                throw new IllegalArgumentException("a bound statement has the access change " + change);
        }
    }

    /** A new schedule spends the resources of its group. */
    private void checkSchedule(RelationDefinition relation) {
        RefreshSchedule schedule = relation instanceof TableDefinition view ? view.findSchedule() : null;
        if (schedule != null
                && !(catalog.findRelation(relation.id()).orElse(null) instanceof TableDefinition stored
                        && schedule.equals(stored.findSchedule()))) {
            principal.requireGroupUsage(schedule.groupName());
        }
    }

    /** As in PostgreSQL, a new name in a schema needs CREATE, and so does CREATE OR REPLACE VIEW, which needs no USAGE. */
    private void checkAlteration(RelationDefinition altered, String commandTag) {
        RelationDefinition relation = getRelation(catalog, altered.id());
        boolean replacesView = commandTag.equals("CREATE VIEW");
        if (!replacesView) {
            requireSchemaUsage(relation);
        }
        requireOwnership(relation);
        boolean addsIndex = !commandTag.equals(Command.CloneTable.RESTORE_TAG)
                && relation instanceof TableDefinition table
                && altered instanceof TableDefinition alteredTable
                && !table.listIndexNames().containsAll(alteredTable.listIndexNames());
        if (replacesView
                || addsIndex
                || !relation.name().equals(altered.name())
                || !relation.schemaName().equals(altered.schemaName())) {
            requireSchemaPrivilege(principal, altered.schemaName(), Privilege.CREATE);
        }
    }

    void requireSchemaCreation(String name) {
        if (name.equals(SystemCatalog.STATE_SCHEMA)) {
            principal.requireSuperuser("create schema " + name);
        }
        principal.requirePrivilege(database, session.isTemporary(name) ? Privilege.TEMPORARY : Privilege.CREATE);
    }

    private void requireCreation(String schemaName) {
        if (session.isTemporary(schemaName)) {
            principal.requirePrivilege(database, Privilege.TEMPORARY);
        }
        requireSchemaPrivilege(principal, schemaName, Privilege.CREATE);
    }

    private static WharfException createConflict(RelationDefinition relation) {
        return new WharfException(
                SqlState.SERIALIZATION_FAILURE,
                "could not serialize access due to a concurrent change of relation " + relation.name());
    }

    private boolean ownsSchema(String schemaName) {
        return session.isTemporary(schemaName) || principal.isOwner(objects.getSchema(schemaName));
    }

    private boolean isOwnedBySession(RelationDefinition relation) {
        return session.isTemporary(relation.schemaName());
    }

    void requireSchemaOwnership(String schemaName) {
        if (!session.isTemporary(schemaName)) {
            principal.requireOwnership(objects.getSchema(schemaName));
        }
    }

    void requireSchemaPrivilege(Principal user, String schemaName, Privilege privilege) {
        if (!session.isTemporary(schemaName)) {
            user.requirePrivilege(objects.getSchema(schemaName), privilege);
        }
    }

    void requireOwnership(RelationDefinition relation) {
        if (!isOwnedBySession(relation)) {
            principal.requireOwnership(objects.getRelation(relation));
        }
    }

    private void requireRelationPrivilege(Principal user, RelationDefinition relation, Privilege privilege) {
        if (objects.isDroppedConcurrently(relation)
                && !user.isSuperuser()
                && user.hasPrivilege(database.getRelation(catalog, relation), privilege)) {
            // The grants ended with the relation, so a revocation before the drop cannot be ruled out.
            throw createConflict(relation);
        }
        if (!(user.getRoleName().equals(principal.getRoleName()) && isOwnedBySession(relation))) {
            user.requirePrivilege(objects.getRelation(relation), privilege);
        }
    }
}
