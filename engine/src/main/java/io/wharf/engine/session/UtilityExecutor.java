package io.wharf.engine.session;

import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.SqlType;
import io.wharf.data.vector.RowStream;
import io.wharf.engine.api.SqlSession.StatementResult;
import io.wharf.engine.api.SqlSession.TransactionStatus;
import io.wharf.engine.settings.Setting;
import io.wharf.engine.settings.Settings;
import io.wharf.engine.statement.SharedStatement;
import io.wharf.engine.transaction.Transaction;
import io.wharf.engine.transaction.TransactionManager;
import io.wharf.executor.QueryProfile;
import io.wharf.sql.binder.Binder;
import io.wharf.sql.command.AccessCommand;
import io.wharf.sql.command.Command;
import io.wharf.sql.command.ResultColumn;
import io.wharf.sql.command.SubscriptionCommand;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Executes the statements of one session that need no snapshot. */
final class UtilityExecutor {
    private static final List<ResultColumn> SHOW_ALL_COLUMNS = Stream.of("name", "setting", "description")
            .map(name -> new ResultColumn(name, SqlType.TEXT))
            .toList();

    private final SessionState session;
    private final CommandExecutor commands;
    private final TransactionManager transactions;

    UtilityExecutor(SessionState session, CommandExecutor commands) {
        this.session = session;
        this.commands = commands;
        this.transactions = session.transactions;
    }

    /** Returns whether {@code command} is allowed in a failed transaction block. */
    static boolean exitsFailedState(Command.Utility command) {
        return command instanceof Command.Commit
                || command instanceof Command.Rollback
                || command instanceof Command.RollbackToSavepoint;
    }

    /** Throws 25001 if a statement that no rollback undoes precedes another. Statements on roles and databases may follow CREATE DATABASE. */
    static void checkQueryString(List<SharedStatement> statements) {
        String irreversibleTag = null;
        for (SharedStatement statement : statements) {
            Command.Utility command = statement.findUtility();
            if (irreversibleTag != null
                    && !(irreversibleTag.equals("CREATE DATABASE") && configuresDatabase(command))) {
                throw new WharfException(
                                SqlState.ACTIVE_SQL_TRANSACTION,
                                irreversibleTag + " cannot run inside a transaction block")
                        .withHint("A query string is one transaction. Send the statement on its own, or last.");
            }
            irreversibleTag = switch (command) {
                case Command.CreateDatabase _ -> "CREATE DATABASE";
                case Command.DropDatabase _ -> "DROP DATABASE";
                case Command.DiscardAll _ -> "DISCARD ALL";
                case Command.SetIcebergPublication _ -> "ALTER TABLE ... ICEBERG";
                case SubscriptionCommand subscription -> subscription.getCommandTag();
                case null, default -> irreversibleTag;
            };
        }
    }

    private static boolean configuresDatabase(Command.@Nullable Utility command) {
        return command instanceof AccessCommand
                || command instanceof Command.CreateDatabase
                || command instanceof Command.SetOwnerGroup
                || command instanceof Command.SetHistoryRetention;
    }

    /** Returns null if {@code command} returns no rows. */
    @Nullable
    List<ResultColumn> getResultColumns(Command.Utility command) {
        if (command instanceof Command.Fetch fetch && !fetch.move()) {
            return session.cursors.findColumns(fetch.cursorName());
        }
        if (!(command instanceof Command.ShowSetting(String name))) {
            return null;
        }
        return name == null
                ? SHOW_ALL_COLUMNS
                : List.of(new ResultColumn(Settings.getSetting(name).name(), SqlType.TEXT));
    }

    /** {@code endsTransaction} tells that no further statement joins the implicit transaction. */
    StatementResult executeUtility(Command.Utility command, boolean endsTransaction) {
        if (!exitsFailedState(command)) {
            Transaction _ = transactions.getTransaction();
        }
        return switch (command) {
            case Command.ShowSetting show -> showSettings(show.name());
            case Command.Fetch fetch -> {
                RowStream rows = session.cursors.fetchRows(fetch.cursorName(), fetch.rowCount());
                yield fetch.move()
                        ? Results.createEmpty("MOVE " + QueryProfile.countRows(rows))
                        : Results.createCounted("FETCH", rows);
            }
            default -> Results.createEmpty(executeForTag(command, endsTransaction));
        };
    }

    private String executeForTag(Command.Utility command, boolean endsTransaction) {
        return switch (command) {
            case Command.Begin begin -> {
                if (transactions.isInBlock()) {
                    session.sendWarning(SqlState.ACTIVE_SQL_TRANSACTION, "there is already a transaction in progress");
                }
                transactions.beginBlock(begin.mode());
                yield begin.commandTag();
            }
            case Command.Commit _ -> {
                transactions.checkRefusedSavepoint();
                yield endTransaction(transactions.getStatus() != TransactionStatus.FAILED);
            }
            case Command.Rollback _ -> endTransaction(false);
            case Command.SetTransaction set -> {
                setTransactionMode(set, endsTransaction);
                yield "SET";
            }
            case Command.Savepoint savepoint -> {
                transactions.createSavepoint(savepoint.name());
                yield "SAVEPOINT";
            }
            case Command.ReleaseSavepoint release -> {
                transactions.releaseSavepoint(release.name());
                yield "RELEASE";
            }
            case Command.RollbackToSavepoint rollback -> {
                transactions.rollbackToSavepoint(rollback.name());
                yield "ROLLBACK";
            }
            case Command.SetSetting set -> {
                if (set.transactionLocal() && endsTransaction) {
                    warnAboutMissingBlock("SET LOCAL");
                }
                Setting setting = Settings.getSetting(set.name());
                String value = set.values().isEmpty() ? null : Settings.joinArguments(setting, set.values());
                session.changeSetting(setting, value, set.transactionLocal());
                yield "SET";
            }
            case Command.ResetSetting(String name) -> {
                if (name == null) {
                    session.settings.resetAllValues();
                } else if (name.equals(Settings.SESSION_AUTHORIZATION)) {
                    session.changeSetting(Settings.getSetting(Settings.ROLE), Settings.NO_ROLE, false);
                } else {
                    session.changeSetting(Settings.getSetting(name), null, false);
                }
                yield "RESET";
            }
            case Command.DiscardAll _ -> {
                transactions.rejectBlock("DISCARD ALL");
                session.changeSetting(Settings.getSetting(Settings.ROLE), null, false);
                session.locks.releaseSessionLocks();
                session.settings.resetAllValues();
                session.cursors.closeAllCursors();
                session.namedStatements.deallocateStatement(null);
                session.currentValues.discardValues();
                session.dropTemporarySchema();
                yield "DISCARD ALL";
            }
            case Command.Prepare prepare -> {
                SharedStatement statement =
                        session.parseStatements(prepare.sql()).getFirst();
                session.namedStatements.addStatement(
                        prepare.name(), commands.prepareStatement(statement, prepare.parameterTypes()));
                yield "PREPARE";
            }
            case Command.CloseCursor(String name) -> {
                if (name == null) {
                    session.cursors.closeAllCursors();
                    session.client.closePortal(null);
                    yield "CLOSE CURSOR ALL";
                }
                session.cursors.closeCursor(name);
                yield "CLOSE CURSOR";
            }
            case Command.Deallocate(String name) -> {
                session.namedStatements.deallocateStatement(name);
                yield name == null ? "DEALLOCATE ALL" : "DEALLOCATE";
            }
            case Command.NoOperation(String commandTag) -> commandTag;
            case Command.SetConstraints set -> {
                new ConstraintCommands(session).setConstraints(set);
                yield "SET CONSTRAINTS";
            }
            case Command.LockTables lock -> {
                new LockCommands(session).lockTables(lock);
                yield "LOCK TABLE";
            }
            case Command.ImportSnapshot(String snapshotId) -> {
                new LockCommands(session).importSnapshot(snapshotId);
                yield "SET";
            }
            case Command.Reindex reindex -> {
                new IndexBuilder(session).rebuildIndexes(reindex);
                yield "REINDEX";
            }
            case Command.Housekeeping housekeeping -> {
                Set<Long> tableIds = new HashSet<>();
                for (String sql : housekeeping.targetQueries()) {
                    tableIds.addAll(session.bindInEnvironment(
                            transactions.getTransaction().peekCatalog(true),
                            session.settings.getValues(),
                            new SearchPathFilter(session.getAccess(), false),
                            environment -> Binder.resolveScannedTableIds(sql, environment)));
                }
                if (housekeeping.full()) {
                    new TableVacuum(session)
                            .vacuumTables(id -> housekeeping.targetQueries().isEmpty() || tableIds.contains(id));
                }
                yield housekeeping.commandTag();
            }
            default -> {
                String commandTag = new ClusterCommands(session).executeCommand(command);
                if (endsTransaction) {
                    transactions.commitTransaction();
                }
                yield commandTag;
            }
        };
    }

    private String endTransaction(boolean commit) {
        if (!transactions.isInBlock()) {
            session.sendWarning(SqlState.NO_ACTIVE_SQL_TRANSACTION, "there is no transaction in progress");
        }
        if (commit) {
            transactions.commitTransaction();
            return "COMMIT";
        }
        transactions.rollbackTransaction();
        return "ROLLBACK";
    }

    private void setTransactionMode(Command.SetTransaction command, boolean endsTransaction) {
        Command.TransactionMode mode = command.mode();
        if (!command.sessionDefault()) {
            if (endsTransaction) {
                warnAboutMissingBlock("SET TRANSACTION");
            }
            transactions.getTransaction().changeMode(mode);
            return;
        }
        if (mode.isolationLevel() != null) {
            String level = Settings.formatIsolationLevel(mode.isolationLevel());
            session.changeSetting(Settings.getSetting(Settings.DEFAULT_ISOLATION), level, false);
        }
        if (mode.readOnly() != null) {
            String flag = Settings.formatBoolean(mode.readOnly());
            session.changeSetting(Settings.getSetting(Settings.DEFAULT_READ_ONLY), flag, false);
        }
    }

    private void warnAboutMissingBlock(String commandName) {
        session.sendWarning(
                SqlState.NO_ACTIVE_SQL_TRANSACTION, commandName + " can only be used in transaction blocks");
    }

    private StatementResult showSettings(@Nullable String name) {
        if (name != null) {
            return Results.createText("SHOW", 1, List.of(List.of(getSettingValue(name))));
        }
        List<List<String>> rows = Settings.getAllSettings().stream()
                .map(setting -> List.of(setting.name(), getSettingValue(setting.name()), setting.description()))
                .toList();
        return Results.createText("SHOW", SHOW_ALL_COLUMNS.size(), rows);
    }

    private String getSettingValue(String name) {
        String value = session.findSetting(name);
        if (value == null) {
            throw Settings.createUnrecognized(name);
        }
        return value;
    }
}
