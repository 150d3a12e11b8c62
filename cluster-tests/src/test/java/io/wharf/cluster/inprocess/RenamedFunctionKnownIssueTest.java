package io.wharf.cluster.inprocess;

import static org.assertj.core.api.Assertions.assertThatCode;

import io.wharf.cluster.harness.KnownIssue;
import io.wharf.commit.PinnedSnapshot;
import io.wharf.sql.binder.BindEnvironment;
import io.wharf.sql.binder.Binder;
import io.wharf.sql.binder.SchemaHistory;
import io.wharf.sql.command.Command;
import io.wharf.sql.parser.Parser;
import io.wharf.table.write.Workspace;
import java.time.ZoneOffset;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A body that is written with RETURN keeps its meaning when its function is renamed. */
class RenamedFunctionKnownIssueTest extends InProcessCluster {
    @Test
    @KnownIssue(failurePattern = "missing FROM-clause entry")
    void qualifiedParameterSurvivesARename() {
        try (PinnedSnapshot pin =
                startNode("ingest-0").createCounters(DATABASE).database.acquireSnapshot(0, true)) {
            Workspace created = applyDdl(
                    Workspace.begin(pin.getState()),
                    "CREATE FUNCTION copy_value(amount int) RETURNS int RETURN copy_value.amount");
            Workspace renamed = applyDdl(created, "ALTER FUNCTION copy_value RENAME TO copy_amount");

            assertThatCode(() -> bindCommand(renamed, "SELECT copy_amount(1)")).doesNotThrowAnyException();
        }
    }

    private static Workspace applyDdl(Workspace workspace, String sql) {
        return workspace.applySchemaChanges(((Command.ChangeSchema) bindCommand(workspace, sql)).changes());
    }

    private static Command bindCommand(Workspace workspace, String sql) {
        return Binder.bindStatement(
                        Parser.parseStatements(sql).getFirst(),
                        new BindEnvironment(
                                workspace.getSnapshot().getCatalog(), DATABASE, List.of("public"), ZoneOffset.UTC),
                        List.of(),
                        SchemaHistory.UNAVAILABLE)
                .command();
    }
}
