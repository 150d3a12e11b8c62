package io.wharf.engine.session;

import io.wharf.catalog.AccessPolicy;
import io.wharf.catalog.DatabaseRecord;
import io.wharf.catalog.DatabaseSetting;
import io.wharf.catalog.NodeChooser;
import io.wharf.catalog.Topology;
import io.wharf.commit.CommitService;
import io.wharf.commit.Database;
import io.wharf.commit.PinnedSnapshot;
import io.wharf.commit.log.HistoryRetention;
import io.wharf.commit.log.IcebergRegistry;
import io.wharf.commit.log.ManifestLog;
import io.wharf.common.Cancellation;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.RelationDefinition;
import io.wharf.data.Retentions;
import io.wharf.data.SchemaCatalog;
import io.wharf.data.TableDefinition;
import io.wharf.engine.access.GrantEditor;
import io.wharf.engine.access.PolicyStore;
import io.wharf.engine.access.Principal;
import io.wharf.engine.access.RoleEditor;
import io.wharf.engine.access.Securable;
import io.wharf.engine.api.SubscriptionHandler;
import io.wharf.engine.transaction.Transaction;
import io.wharf.sql.binder.Binder;
import io.wharf.sql.command.AccessCommand;
import io.wharf.sql.command.AccessEdit;
import io.wharf.sql.command.Command;
import io.wharf.sql.command.SubscriptionCommand;
import io.wharf.sql.system.SystemCatalog;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.function.UnaryOperator;

/** Executes the statements that change the shared catalog. CREATE and DROP DATABASE take effect at once, and the others when the implicit transaction commits. */
final class ClusterCommands {
    private final SessionState session;
    private final CommitService commitService;
    private final PolicyStore policies;

    ClusterCommands(SessionState session) {
        this.session = session;
        this.commitService = session.services.commitService();
        this.policies = session.policies;
    }

    /** Returns the command tag. */
    String executeCommand(Command.Utility command) {
        return switch (command) {
            case Command.CreateDatabase create -> runCommand("CREATE DATABASE", () -> createDatabase(create));
            case Command.DropDatabase drop -> runCommand("DROP DATABASE", () -> dropDatabase(drop));
            case SubscriptionCommand subscription ->
                runCommand(subscription.getCommandTag(), () -> changeSubscription(subscription));
            case Command.SetIcebergPublication set -> runCommand("ALTER TABLE", () -> setIcebergPublication(set));
            case Command.SetOwnerGroup set -> runCommand("ALTER DATABASE", () -> setOwnerGroup(set));
            case Command.SetHistoryRetention set -> runCommand("ALTER DATABASE", () -> setHistoryRetention(set));
            case AccessCommand.CreateRole create ->
                runCommand("CREATE ROLE", () -> editRoles().createRole(create));
            case AccessCommand.AlterRole alter ->
                runCommand("ALTER ROLE", () -> editRoles().alterRole(alter));
            case AccessCommand.ChangeDefault change ->
                runCommand(
                        change.roleName() == null && change.databaseName() != null ? "ALTER DATABASE" : "ALTER ROLE",
                        () -> {
                            editRoles()
                                    .changeDefault(
                                            change, session.services.catalog().readTopology());
                        });
            case AccessCommand.DropRoles drop ->
                runCommand(
                        "DROP ROLE",
                        () -> editRoles().dropRoles(drop, listDatabases(), this::readCatalog, session::sendNotice));
            case AccessCommand.ChangeMembership change ->
                runCommand(
                        change.grant() ? "GRANT ROLE" : "REVOKE ROLE",
                        () -> editRoles().changeMembership(change));
            case AccessCommand.ChangeDatabasePrivileges grant ->
                runCommand(grant.change().getCommandTag(), () -> editGrants().changeDatabasePrivileges(grant));
            case AccessCommand.SetDatabaseOwner set ->
                runCommand("ALTER DATABASE", () -> editGrants().setDatabaseOwner(set));
            case AccessCommand.ChangeGroupPrivileges grant ->
                runCommand(grant.change().getCommandTag(), () -> editGrants().changeGroupPrivileges(grant));
            default -> throw new IllegalArgumentException("command is not a cluster command: " + command);
        };
    }

    /** Executes the part of the staged {@code edit} that concerns databases and compute groups, if it has one. */
    void editOwnedObjects(AccessEdit edit) {
        Principal user = session.getAccess().getPrincipal();
        UnaryOperator<AccessPolicy> update = policy -> GrantEditor.editOwnedObjects(policy, user, edit);
        if (!update.apply(user.getPolicy()).equals(user.getPolicy())) {
            var _ = runCommand(
                    edit.getCommandTag() + " on a database or compute group", () -> policies.updatePolicy(update));
        }
    }

    private String runCommand(String commandTag, Runnable action) {
        if (session.transactions.isInBlock()
                || !session.transactions.getTransaction().hasOnlyAccessEdits()) {
            session.transactions.rejectBlock(commandTag);
        }
        session.transactions.requireWritable(commandTag);
        session.transactions.getTransaction().disableCombining();
        action.run();
        return commandTag;
    }

    /** Returns the newest catalog of {@code database}, with the uncommitted grants of this session. */
    private SchemaCatalog readCatalog(Database database) {
        Transaction transaction = session.transactions.getTransaction();
        if (transaction.hasChanges()
                && database.getId().equals(session.database.getDatabase().getId())) {
            return transaction.peekCatalog(true);
        }
        try (PinnedSnapshot pin = database.acquireSnapshot(0, true)) {
            return pin.getState().getCatalog();
        }
    }

    private RoleEditor editRoles() {
        return new RoleEditor(
                policies, session.getAccess().getCurrentPrincipal(), session.services.commitService()::requireFeature);
    }

    private GrantEditor editGrants() {
        return new GrantEditor(
                policies,
                session.getAccess().getCurrentPrincipal(),
                session.services.catalog().readTopology());
    }

    private List<Database> listDatabases() {
        return session.services.catalog().readTopology().getLiveDatabases().stream()
                .map(commitService::getDatabase)
                .toList();
    }

    private void createDatabase(Command.CreateDatabase command) {
        String name = command.name();
        Principal user = session.getAccess().getCurrentPrincipal();
        user.requireDatabaseCreation();
        String ownerId = user.resolveOwnRole(command.ownerName()).id();
        session.commitToSharedCatalog(() -> commitService.createDatabase(name));
        session.createdDatabase = true;
        Securable database = GrantEditor.resolveDatabase(commitService.getTopology(), name);
        session.commitToSharedCatalog(() -> session.services
                .policies()
                .updatePolicy(policy -> policy.putAccessList(
                        database.key(), database.getAccessList(policy).withOwner(ownerId))));
    }

    private void changeSubscription(SubscriptionCommand command) {
        Principal user = session.getAccess().getCurrentPrincipal();
        user.requireSuperuser("change a subscription");
        SubscriptionHandler handler =
                Objects.requireNonNull(session.services.subscriptions().get());
        Cancellation cancellation = Objects.requireNonNullElseGet(Cancellation.findCurrent(), Cancellation::new);
        session.commitToSharedCatalog(() -> {
            handler.executeCommand(
                    command, session.getDatabaseName(), user.getRoleName(), cancellation, session::sendNotice);
            try {
                // The session's next statement must see the schema that the command may have created.
                session.database.acquireSnapshot(true).close();
            } catch (WharfException error) {
                throw new WharfException(
                        SqlState.STATEMENT_COMPLETION_UNKNOWN,
                        "the subscription was changed, but the new version cannot be read: " + error.getMessage(),
                        error);
            }
        });
    }

    private void setIcebergPublication(Command.SetIcebergPublication command) {
        session.getAccess().getCurrentPrincipal().requireSuperuser("publish a table for Iceberg readers");
        RelationDefinition table = session.bindInEnvironment(
                session.database.getCatalog(true),
                session.settings.getValues(),
                new SearchPathFilter(session.getAccess(), false),
                environment -> Binder.resolveRelation(command.tableName(), environment));
        if (!(table instanceof TableDefinition definition)
                || table.schemaName().startsWith("pg_")
                || SystemCatalog.isSystemSchema(table.schemaName())) {
            throw new WharfException(
                    SqlState.WRONG_OBJECT_TYPE, "\"%s\" is not a permanent user table".formatted(table.name()));
        }
        if (command.enabled() && definition.isPartition()) {
            throw WharfException.createUnsupported("publishing a partition for Iceberg readers")
                    .withHint("Publish its partitioned table.");
        }
        ManifestLog log = new ManifestLog(
                commitService.getEnvironment().store(),
                session.database.getDatabase().getId());
        if (log.getStore().findUrl(log.getDataPrefix()).isEmpty()) {
            throw new WharfException(
                            SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                            "Iceberg readers need the data files in a bucket")
                    .withHint("Set storage.s3, or set storage.data_s3 and run wharf cluster move-data.");
        }
        session.commitToSharedCatalog(() -> new IcebergRegistry(log).setEnabled(table.id(), command.enabled()));
    }

    private void setOwnerGroup(Command.SetOwnerGroup command) {
        Principal user = session.getAccess().getCurrentPrincipal();
        Topology topology = session.services.catalog().readTopology();
        user.requireOwnership(GrantEditor.resolveDatabase(topology, command.databaseName()));
        user.requireGroupUsage(command.groupName());
        DatabaseRecord database = topology.findDatabase(command.databaseName()).orElseThrow();
        if (NodeChooser.createForGroup(command.groupName())
                .chooseNode(topology, database)
                .isEmpty()) {
            throw new WharfException(
                    SqlState.UNDEFINED_OBJECT,
                    "compute group \"%s\" has no running node".formatted(command.groupName()));
        }
        session.changeDatabaseSetting(DatabaseSetting.createOwnerGroup(database.id(), command.groupName()));
    }

    private void setHistoryRetention(Command.SetHistoryRetention command) {
        Topology topology = session.services.catalog().readTopology();
        session.getAccess()
                .getCurrentPrincipal()
                .requireOwnership(GrantEditor.resolveDatabase(topology, command.databaseName()));
        DatabaseRecord database = topology.findDatabase(command.databaseName()).orElseThrow();
        Duration retention = command.intervalText() == null
                ? null
                : Retentions.parseRetention("history_retention", command.intervalText(), HistoryRetention.MAX_DURATION);
        session.changeDatabaseSetting(DatabaseSetting.createRetention(database.id(), retention));
    }

    private void dropDatabase(Command.DropDatabase command) {
        if (command.name().equals(session.getDatabaseName())) {
            throw new WharfException(SqlState.OBJECT_IN_USE, "cannot drop the currently open database");
        }
        Topology topology = session.services.catalog().readTopology();
        if (command.ifExists() && topology.findDatabase(command.name()).isEmpty()) {
            session.sendNotice("database \"%s\" does not exist, skipping".formatted(command.name()));
            return;
        }
        Securable database = GrantEditor.resolveDatabase(topology, command.name());
        session.getAccess().getCurrentPrincipal().requireOwnership(database);
        String databaseId = topology.findDatabase(command.name()).orElseThrow().id();
        // The earlier statements of the query string may concern this database.
        session.transactions.commitTransaction();
        SubscribedDatabases.requireNoSubscription(
                commitService.getDatabase(topology.findDatabase(command.name()).orElseThrow()), session::sendNotice);
        session.commitToSharedCatalog(() -> commitService.dropDatabase(command.name()));
        session.commitToSharedCatalog(() -> session.services
                .policies()
                .updatePolicy(policy -> policy.removeAccessLists(key -> key.startsWith(database.key()))
                        .removeDefaults(entry -> databaseId.equals(entry.scope().databaseId()))));
    }
}
