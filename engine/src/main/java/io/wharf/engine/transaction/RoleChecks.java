package io.wharf.engine.transaction;

import com.google.common.collect.Lists;
import io.wharf.engine.statement.BoundPlan;
import io.wharf.engine.write.StatementScope;
import io.wharf.sql.binder.BoundStatement;
import io.wharf.sql.command.Command;
import io.wharf.sql.command.Write;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;

/** The checks of privileges that a commit repeats: one write's for each distinct set, also after the transaction's log is disabled. */
final class RoleChecks {
    private final SequencedMap<List<?>, Runnable> checks = new LinkedHashMap<>(0);

    /** The size of {@link #checks} at each savepoint. */
    private final List<Integer> savedCounts = new ArrayList<>(0);

    void addCheck(BoundPlan plan, StatementScope scope) {
        BoundStatement statement = plan.getBoundStatement();
        checks.putIfAbsent(
                List.of(
                        scope.getRoleId(),
                        describeAccess(plan),
                        statement.uses(),
                        statement.literalSchemaNames(),
                        Lists.transform(
                                statement.otherDatabases(),
                                reads -> reads.statement().uses())),
                scope::checkCurrentRoles);
    }

    void runChecks() {
        checks.values().forEach(Runnable::run);
    }

    void clearChecks() {
        checks.clear();
    }

    void addSavepoint() {
        savedCounts.add(checks.size());
    }

    void releaseSavepoints(int firstIndex) {
        savedCounts.subList(firstIndex, savedCounts.size()).clear();
    }

    void restoreSavepoint(int index) {
        while (checks.size() > savedCounts.get(index)) {
            checks.pollLastEntry();
        }
    }

    private static List<?> describeAccess(BoundPlan plan) {
        if (plan.getCommand() instanceof Command.LockingQuery query) {
            return List.of(query.tables(), plan.getBoundStatement().scannedRelations());
        }
        return plan.getCommand() instanceof Write write
                ? List.of(
                        write.kind(),
                        write.repeatPolicy(),
                        write.table().id(),
                        plan.getBoundStatement().readTableIds())
                : List.of(plan);
    }
}
