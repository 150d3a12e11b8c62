package io.wharf.engine.access;

import io.wharf.catalog.AccessPolicy;
import io.wharf.catalog.Role;
import io.wharf.commit.DatabaseHistory;
import io.wharf.commit.PinnedSnapshot;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.LockMode;
import io.wharf.data.Privilege;
import io.wharf.data.RelationDefinition;
import io.wharf.data.SchemaCatalog;
import io.wharf.data.SchemaChange;
import io.wharf.data.SequenceDefinition;
import io.wharf.data.SequenceUse;
import io.wharf.data.TableDefinition;
import io.wharf.data.ViewDefinition;
import io.wharf.engine.statement.CommandQueries;
import io.wharf.engine.transaction.SessionDatabase;
import io.wharf.engine.transaction.SnapshotHolder;
import io.wharf.engine.transaction.Transaction;
import io.wharf.sql.binder.BindEnvironment;
import io.wharf.sql.binder.BoundStatement;
import io.wharf.sql.binder.RelationUses;
import io.wharf.sql.command.AccessEdit;
import io.wharf.sql.command.Command;
import io.wharf.sql.command.Write;
import io.wharf.table.state.DatabaseState;
import io.wharf.table.write.Workspace;
import java.lang.ref.WeakReference;
import java.util.Collection;
import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Checks the statements of one session against the current privileges, and records who owns what they create. */
public final class SessionAccess {
    private final PolicyStore policies;
    private final Securable database;
    private final String groupName;
    private final Predicate<String> temporarySchemaFilter;
    private final SessionDatabase snapshots;
    /** After SET ROLE, or for an owner's expressions, the access of the user who logged in. Otherwise null. */
    private final @Nullable SessionAccess login;
    /** Whether this is a result of {@link #createOwnerAccess}. */
    private final boolean isOwnerAccess;
    /** The session ends with its role, even if another role takes the name. */
    private final String roleId;

    private Principal principal;
    /** The user's rights when the current snapshot was taken. */
    private Principal snapshotPrincipal;
    /** A catalog that was committed before {@link #confirmPolicyRoles} last read the roles. */
    private WeakReference<@Nullable SchemaCatalog> catalogBeforeRoles = new WeakReference<>(null);
    /** Whether a snapshot of this session may lack lists that {@link AccessMigration} has removed from the policy. */
    private final boolean predatesMigration;

    /**
     * Throws unless {@code userName} may connect to the database through {@code groupName}. It confirms the head,
     * so that the session sees every commit that was acknowledged before it connected.
     */
    public SessionAccess(
            PolicyStore policies,
            String userName,
            SessionDatabase snapshots,
            String groupName,
            Predicate<String> temporarySchemaFilter) {
        this.policies = policies;
        this.login = null;
        this.isOwnerAccess = false;
        this.snapshots = snapshots;
        this.database = Securable.createForDatabase(
                snapshots.getDatabase().getId(), snapshots.getDatabase().getName());
        this.groupName = groupName;
        this.temporarySchemaFilter = temporarySchemaFilter;
        this.principal = new Principal(AccessPolicy.EMPTY, userName);
        this.roleId = policies.getPolicy()
                .findRole(userName)
                .or(() -> policies.readCurrentPolicy().findRole(userName))
                .map(Role::id)
                .orElse("");
        this.principal = getPrincipal();
        this.snapshotPrincipal = principal;
        this.predatesMigration = AccessMigration.isPending(principal.getPolicy(), database);
        // The head has every list that the policy no longer has.
        snapshots.acquireSnapshot(true).close();
    }

    private SessionAccess(
            SessionAccess login, SessionDatabase snapshots, AccessPolicy policy, Role role, boolean isOwnerAccess) {
        this.login = login;
        this.isOwnerAccess = isOwnerAccess;
        this.policies = login.policies;
        this.snapshots = snapshots;
        this.database = Securable.createForDatabase(
                snapshots.getDatabase().getId(), snapshots.getDatabase().getName());
        this.groupName = login.groupName;
        this.temporarySchemaFilter = isOwnerAccess ? _ -> false : login.temporarySchemaFilter;
        this.predatesMigration = snapshots.equals(login.snapshots)
                ? login.predatesMigration
                : AccessMigration.isPending(policy, database);
        this.roleId = role.id();
        this.principal = new Principal(policy, role.name(), login.principal.getRoleName());
        // A snapshot that is already open may predate the user's membership, so it counts as taken without rights.
        this.snapshotPrincipal = new Principal(AccessPolicy.EMPTY, role.name());
    }

    /** Returns the access of this role to another database, which it only reads. It checks nothing; see {@link #requireConnect}. */
    public SessionAccess openOtherDatabase(SessionDatabase other) {
        Principal user = getCurrentPrincipal();
        return new SessionAccess(
                login == null ? this : login,
                other,
                user.getPolicy(),
                RoleEditor.getRole(user.getPolicy(), user.getRoleName()),
                false);
    }

    /** Throws 42501 unless both this role and the user who logged in may connect to the database of this access. */
    public void requireConnect() {
        Consumer<Principal> check = role -> {
            role.requirePrivilege(database, Privilege.CONNECT);
            Objects.requireNonNull(login).getPrincipal().requirePrivilege(database, Privilege.CONNECT);
        };
        try {
            check.accept(getPrincipal());
        } catch (WharfException _) {
            check.accept(getCurrentPrincipal());
        }
        if (predatesMigration) {
            // The policy may lack lists that only the head of the log has.
            snapshots.requireHeadConfirmation();
        }
    }

    /** Returns whether this is a result of {@link #openOtherDatabase}. */
    boolean isForOtherDatabase() {
        return login != null && !login.snapshots.equals(snapshots);
    }

    /** Returns the access of this user after SET ROLE. Throws 22023 if the role does not exist, and 42501 without a membership. */
    public SessionAccess assumeRole(String roleName) {
        Principal user = getPrincipal();
        if (!user.actsAs(roleName) || user.getPolicy().findRole(roleName).isEmpty()) {
            user = getCurrentPrincipal();
        }
        Role role = user.getPolicy()
                .findRole(roleName)
                .orElseThrow(() -> GrantEditor.createUndefined(SqlState.INVALID_PARAMETER_VALUE, "role", roleName));
        requireMembership(user, roleName, role.id());
        return role.id().equals(roleId) ? this : new SessionAccess(this, snapshots, user.getPolicy(), role, false);
    }

    /**
     * Returns the rights with which this session runs the expressions of {@code relation} for its owner, who needs no right to connect
     * and has none on the session's temporary objects. A relation without a stored owner is the session's or a superuser's, and gets this access.
     */
    public SessionAccess createOwnerAccess(RelationDefinition relation, SchemaCatalog catalog) {
        Principal user = getPrincipal();
        String ownerId = isTemporary(relation.schemaName())
                ? null
                : database.getRelation(catalog, relation)
                        .getAccessList(user.getPolicy())
                        .owner();
        if (ownerId == null) {
            return this;
        }
        Principal owner = user.findOtherPrincipal(ownerId)
                .or(() -> getCurrentPrincipal().findOtherPrincipal(ownerId))
                .orElseThrow(() ->
                        Principal.createDenial("the owner of relation %s has been dropped".formatted(relation.name())));
        SessionAccess access = new SessionAccess(
                login == null ? this : login,
                snapshots,
                owner.getPolicy(),
                RoleEditor.getRole(owner.getPolicy(), owner.getRoleName()),
                true);
        if (ownerId.equals(roleId)) {
            access.snapshotPrincipal = snapshotPrincipal;
        } else if (user.isSuperuser()) {
            // The owner has not chosen the snapshot.
            access.snapshotPrincipal = owner;
        }
        return access;
    }

    private static void requireMembership(Principal user, String roleName, String roleId) {
        if (!user.actsAsRoleId(roleId)
                || user.getPolicy()
                        .findRole(roleName)
                        .filter(role -> role.id().equals(roleId))
                        .isEmpty()) {
            throw Principal.createDenial("permission denied to set role \"%s\"".formatted(roleName));
        }
    }

    public String getRoleId() {
        return roleId;
    }

    public Securable getDatabase() {
        return database;
    }

    /** Returns the user's rights. It throws once the user has lost the right to this session. */
    public Principal getPrincipal() {
        try {
            return adoptPolicy(policies.getPolicy());
        } catch (WharfException _) {
            return getCurrentPrincipal();
        }
    }

    /** As {@link #getPrincipal}, with every change made before the call. */
    public Principal getCurrentPrincipal() {
        return adoptPolicy(policies.readCurrentPolicy());
    }

    /**
     * Throws 42501 unless the user may execute {@code statement}, which is bound to {@code catalog}. The privileges are at most
     * 4 s old, whatever the age of the snapshot. A denial is confirmed on the current policy and the head of the log.
     * Returns the rights with which the check has passed, for which the caller must have selected the statement's policies.
     */
    public Principal checkStatement(BoundStatement statement, SchemaCatalog catalog, SnapshotHolder transaction) {

        Principal user = getPrincipal();
        if (!transaction.reusesSnapshot()) {
            advanceSnapshotPrincipal(user, catalog, transaction);
        }
        for (String roleName : statement.roleNames()) {
            if (user.getPolicy()
                    .findRole(roleName)
                    .or(() -> policies.readCurrentPolicy().findRole(roleName))
                    .isEmpty()) {
                throw GrantEditor.createUndefined(SqlState.UNDEFINED_OBJECT, "role", roleName);
            }
        }
        if (user.isSuperuser()
                && CommandQueries.findRefreshedView(statement.command()) == null
                && (statement.viewSourceIds().isEmpty()
                        || CommandQueries.listPlans(statement.command()).isEmpty())) {
            return user;
        }
        boolean hasNewRoles = !user.hasOnlyRolesOf(snapshotPrincipal);
        CurrentObjects objects = !transaction.reusesSnapshot() && !predatesMigration && !hasNewRoles
                ? new CurrentObjects(database, catalog, catalog, catalog)
                : readCurrentObjects(catalog, transaction, false);
        try {
            new StatementChecker(user, this, objects).checkStatement(statement);
        } catch (WharfException _) {
            user = getCurrentPrincipal();
            new StatementChecker(user, this, readCurrentObjects(catalog, transaction, true)).checkStatement(statement);
        }
        return user;
    }

    /**
     * Returns rights that are recent enough to select the policies of {@code uses}, for which {@code user} has passed
     * {@link #checkStatement}. They include every change of roles that preceded a grant which that check could see. With
     * {@code confirmsMemberships}, they also include every earlier membership that would add a policy.
     */
    public Principal confirmPolicyRoles(Principal user, RelationUses uses, boolean confirmsMemberships) {
        StatementRoles roles = new StatementRoles(user, true);
        boolean dependsOnRoles = false;
        boolean mayLackPolicy = false;
        for (RelationUses.PolicySelection selection : uses.policySelections()) {
            dependsOnRoles |= !roles.getReader(selection.viewOwnerId()).isSuperuser();
            mayLackPolicy |= selection.omitsPolicy();
        }
        if (!dependsOnRoles) {
            return user;
        }
        SchemaCatalog latest = snapshots.getCatalog(false);
        if (latest.equals(catalogBeforeRoles.get()) && !(confirmsMemberships && mayLackPolicy)) {
            return user;
        }
        Principal current = getCurrentPrincipal();
        catalogBeforeRoles = new WeakReference<>(latest);
        return current;
    }

    /** Throws 42501 unless the user has a privilege for {@code use}. {@code isNamed} tells that the statement gave the sequence's name. */
    public void checkSequenceUse(
            SequenceDefinition sequence,
            SequenceUse use,
            boolean isNamed,
            SchemaCatalog catalog,
            Transaction transaction) {
        Consumer<StatementChecker> check = checker -> {
            if (isNamed) {
                checker.requireSchemaUsage(sequence);
            }
            checker.requireAnyPrivilege(sequence, use.getPrivileges());
        };
        try {
            check.accept(new StatementChecker(getPrincipal(), this, readCurrentObjects(catalog, transaction, false)));
        } catch (WharfException _) {
            check.accept(
                    new StatementChecker(getCurrentPrincipal(), this, readCurrentObjects(catalog, transaction, true)));
        }
        if (use == SequenceUse.SET && SharedGenerators.isShared(sequence, catalog)) {
            throw WharfException.createUnsupported(
                            "setval on sequence \"%s\", whose values a copy or the source of its table shares,"
                                    .formatted(sequence.name()))
                    .withHint("ALTER SEQUENCE ... RESTART WITH gives it values of its own.");
        }
    }

    /** Throws 42501 unless the user may lock {@code relations} in {@code mode}. */
    public void checkLocks(
            Collection<RelationDefinition> relations, LockMode mode, SchemaCatalog catalog, Transaction transaction) {
        StatementChecker checker =
                new StatementChecker(getCurrentPrincipal(), this, readCurrentObjects(catalog, transaction, true));
        Set<Privilege> privileges = EnumSet.of(Privilege.UPDATE, Privilege.DELETE, Privilege.TRUNCATE);
        if (mode.compareTo(LockMode.ROW_EXCLUSIVE) <= 0) {
            privileges.add(Privilege.INSERT);
        }
        if (mode == LockMode.ACCESS_SHARE) {
            privileges.add(Privilege.SELECT);
        }
        for (RelationDefinition relation : relations) {
            checker.requireSchemaUsage(relation);
            checker.requireAnyPrivilege(relation, privileges);
        }
    }

    /** Returns those of {@code schemaNames} on which the user lacks USAGE. With {@code confirmDenials}, every earlier grant counts. */
    public List<String> listUnusableSchemas(List<String> schemaNames, SchemaCatalog catalog, boolean confirmDenials) {
        Principal user = confirmDenials ? getCurrentPrincipal() : getPrincipal();
        if (user.isSuperuser()) {
            return List.of();
        }
        SchemaCatalog latest = confirmDenials ? snapshots.getCatalog(true) : catalog;
        return schemaNames.stream()
                .filter(name -> !isTemporary(name)
                        && !user.hasPrivilege(database.getSchema(catalog, name), Privilege.USAGE)
                        && !user.hasPrivilege(database.getSchema(latest, name), Privilege.USAGE))
                .toList();
    }

    /** Returns whether the user may read directly everything that {@code statement} reads through views. */
    public boolean canReadViewSources(BoundStatement statement, SchemaCatalog catalog, SnapshotHolder transaction) {

        Principal user = getPrincipal();
        if (user.isSuperuser()
                || statement.scannedRelations().stream()
                        .noneMatch(relation -> relation instanceof ViewDefinition
                                || (relation instanceof TableDefinition table && table.isPartition()))) {
            return true;
        }
        StatementChecker checker = new StatementChecker(user, this, readCurrentObjects(catalog, transaction, false));
        try {
            statement.scannedRelations().forEach(checker::checkSourceReads);
            return statement.uses().policySelections().stream()
                    .allMatch(selection -> new StatementRoles(user, true)
                            .selectPolicies(selection.table(), null)
                            .isEmpty());
        } catch (WharfException _) {
            return false;
        }
    }

    /** Removes the detail of a constraint's {@code error}, which shows a row, unless the user may read the whole table. */
    public WharfException redactViolation(WharfException error) {
        WharfException.Subject subject = error.getSubject();
        if (subject == null
                || error.getDetail() == null
                || principal.isSuperuser()
                || isTemporary(subject.schemaName())) {
            return error;
        }
        SchemaCatalog catalog = snapshots.getCatalog(false);
        boolean isReadable = catalog.findRelation(subject.schemaName(), subject.tableName())
                .map(table -> database.getRelation(catalog, table))
                .filter(principal::canReadAllRows)
                .isPresent();
        if (isReadable) {
            return error;
        }
        WharfException redacted =
                new WharfException(error.getSqlState(), String.valueOf(error.getMessage())).withSubject(subject);
        return error.getContext() == null ? redacted : redacted.withContext(error.getContext());
    }

    /** Returns the DDL of {@code command} with its changes to access lists, or null if it has none. {@code pastSource} is present for the clone of a past version. */
    public Command.@Nullable ChangeSchema planSchemaChange(
            Command command,
            PastCloneGenerators.@Nullable Source pastSource,
            BindEnvironment environment,
            Transaction transaction) {
        if (command instanceof AccessEdit edit) {
            Principal user = getCurrentPrincipal();
            StatementChecker checker =
                    new StatementChecker(user, this, readCurrentObjects(environment.catalog(), transaction, true));
            return SequenceChanges.completeChanges(
                    new AccessEditPlanner(user, this, environment, checker).planEdit(edit), environment.catalog());
        }
        Command.ChangeSchema ddl = CommandQueries.findSchemaChange(command);
        RestoredTables restored = new RestoredTables(environment.catalog(), snapshots.getDatabase(), principal);
        if (ddl == null) {
            return null;
        }
        List<SchemaChange> changes =
                SequenceChanges.completeChanges(restored.keepLaterCounters(ddl), environment.catalog())
                        .changes()
                        .stream()
                        .map(change -> separateGenerators(change, command, environment.catalog(), transaction))
                        .toList();
        if (pastSource != null) {
            CurrentObjects objects = readCurrentObjects(environment.catalog(), transaction, false);
            changes = new PastCloneGenerators(
                            snapshots.getDatabase().getGenerators(),
                            environment.catalog(),
                            pastSource,
                            sequence -> SequenceUse.ADVANCE.getPrivileges().stream()
                                    .anyMatch(privilege ->
                                            principal.hasPrivilege(objects.getRelation(sequence), privilege)))
                    .skipClonedValues(changes);
        }
        return new Command.ChangeSchema(
                ddl.commandTag(),
                changes.stream()
                        .flatMap(change -> new InitialAccessLists(this, principal, environment.catalog())
                                .addOwnership(change, ddl.commandTag()))
                        .map(change -> restored.addRowSecurity(change, command))
                        .toList(),
                ddl.notices());
    }

    /** Returns whether the user owns {@code object}, which is the schema {@code schemaName} or a relation in it. */
    public boolean ownsObject(Securable object, String schemaName) {
        return isTemporary(schemaName) || getPrincipal().isOwner(object);
    }

    /** Makes the current snapshot count as taken without rights, because it may predate the user's memberships. */
    public void resetSnapshotPrincipal() {
        snapshotPrincipal = new Principal(AccessPolicy.EMPTY, principal.getRoleName());
    }

    DatabaseHistory getHistory() {
        return snapshots.getDatabase().getHistory();
    }

    Principal getSnapshotPrincipal() {
        return snapshotPrincipal;
    }

    boolean isTemporary(String schemaName) {
        return temporarySchemaFilter.test(schemaName);
    }

    /** A new snapshot can be older than a new membership, so the membership counts only once the catalog is confirmed. */
    private void advanceSnapshotPrincipal(Principal user, SchemaCatalog catalog, SnapshotHolder transaction) {
        if (user.hasOnlyRolesOf(snapshotPrincipal)
                || transaction.findBaseCatalog().orElse(catalog).equals(snapshots.getCatalog(true))) {
            snapshotPrincipal = user;
        }
    }

    public CurrentObjects readCurrentObjects(SchemaCatalog catalog, SnapshotHolder transaction, boolean confirmHead) {
        return new CurrentObjects(
                database, catalog, transaction.findBaseCatalog().orElse(catalog), snapshots.getCatalog(confirmHead));
    }

    private Principal adoptPolicy(AccessPolicy policy) {
        if (login != null && !policy.equals(principal.getPolicy())) {
            Principal user = login.adoptPolicy(policy);
            if (!isOwnerAccess) {
                requireMembership(user, principal.getRoleName(), roleId);
            } else if (policy.findRole(principal.getRoleName())
                    .filter(role -> role.id().equals(roleId))
                    .isEmpty()) {
                throw Principal.createDenial("role \"%s\" has been dropped".formatted(principal.getRoleName()));
            }
            principal = new Principal(policy, principal.getRoleName(), user.getRoleName());
        } else if (!policy.equals(principal.getPolicy())) {
            Principal candidate = new Principal(policy, principal.getRoleName());
            if (!policy.findRole(candidate.getRoleName())
                    .filter(role -> role.id().equals(roleId))
                    .map(Role::canLogin)
                    .orElse(false)) {
                throw new WharfException(
                        SqlState.INVALID_AUTHORIZATION_SPECIFICATION,
                        "role \"%s\" is not permitted to log in".formatted(candidate.getRoleName()));
            }
            candidate.requirePrivilege(database, Privilege.CONNECT);
            candidate.requireGroupUsage(groupName);
            if (AccessMigration.isPending(principal.getPolicy(), database)) {
                // The new policy may lack lists that only the head of the log has.
                snapshots.acquireSnapshot(true).close();
            }
            principal = candidate;
        }
        return principal;
    }

    private SchemaChange separateGenerators(
            SchemaChange change, Command command, SchemaCatalog catalog, Transaction transaction) {
        if (change instanceof SchemaChange.CreateRelation(SequenceDefinition sequence)
                && command instanceof Command.CloneTable clone
                && !clone.change().commandTag().equals(Command.CloneTable.RESTORE_TAG)) {
            // The sequence of a clone has a past counter of its source, to which RESTORE TABLE can return.
            return new SchemaChange.CreateRelation(
                    getGenerators(principal, readCurrentObjects(catalog, transaction, false))
                            .forkSequence(sequence));
        }
        if (!(change instanceof SchemaChange.CreateRelation(TableDefinition table))
                || table.identities().isEmpty()) {
            return change;
        }
        return new SchemaChange.CreateRelation(getGenerators(principal, readCurrentObjects(catalog, transaction, false))
                .separateGenerators(table, command instanceof Command.CloneTable));
    }

    /** Gives the table of {@code write}, in transactions of their own, new generators for those that it may not share. */
    public void separateGenerators(Write write) {
        if (write.table().identities().isEmpty()
                || getPrincipal().isSuperuser()
                || getCommittedGenerators(getPrincipal(), snapshots.getCatalog(false))
                        .findUnauthorizedGenerator(write)
                        .isEmpty()) {
            return;
        }
        while (true) {
            try (PinnedSnapshot head = snapshots.acquireSnapshot(true)) {
                Workspace changes = replaceGenerator(head.getState(), write);
                if (!changes.hasChanges()) {
                    return;
                }
                snapshots.getDatabase().commitTransaction(changes, (_, newer) -> replaceGenerator(newer, write));
            }
        }
    }

    private Workspace replaceGenerator(DatabaseState state, Write write) {
        SharedGenerators generators = getCommittedGenerators(getCurrentPrincipal(), state.getCatalog());
        Workspace workspace = Workspace.begin(state);
        return generators
                .findUnauthorizedGenerator(write)
                .map(identity -> generators.replaceGenerator(workspace, write.table(), identity))
                .orElse(workspace);
    }

    private SharedGenerators getCommittedGenerators(Principal user, SchemaCatalog catalog) {
        return getGenerators(user, new CurrentObjects(database, catalog, catalog, catalog));
    }

    SharedGenerators getGenerators(Principal user, CurrentObjects objects) {
        return new SharedGenerators(
                objects.snapshot(), new StatementChecker(user, this, objects), snapshots.getDatabase());
    }
}
