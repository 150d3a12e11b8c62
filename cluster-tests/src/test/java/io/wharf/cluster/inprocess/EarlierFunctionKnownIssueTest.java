package io.wharf.cluster.inprocess;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.cluster.harness.KnownIssue;
import io.wharf.commit.PinnedSnapshot;
import io.wharf.data.ColumnDefinition;
import io.wharf.data.FunctionDefinition;
import io.wharf.data.SchemaCatalog;
import io.wharf.data.SchemaChange;
import io.wharf.data.SqlType;
import io.wharf.sql.binder.BindEnvironment;
import io.wharf.sql.binder.Binder;
import io.wharf.sql.binder.SchemaHistory;
import io.wharf.sql.command.Command;
import io.wharf.sql.parser.Parser;
import io.wharf.table.write.Workspace;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** 2d38bc9f stored the body of a function without the time zone of its creator. */
class EarlierFunctionKnownIssueTest extends InProcessCluster {
    @Test
    @KnownIssue(failurePattern = "the call in two time zones")
    void literalHasOneValueInAllSessions() {
        FunctionDefinition function = new FunctionDefinition(
                11,
                "public",
                "get_start",
                List.of(),
                List.of(new ColumnDefinition(1, "", SqlType.TIMESTAMPTZ, false)),
                Set.of(FunctionDefinition.Attribute.STANDARD_BODY),
                "SELECT '2024-01-01'::timestamptz",
                List.of("public"),
                Map.of(),
                null);
        try (PinnedSnapshot pin =
                startNode("ingest-0").createCounters(DATABASE).database.acquireSnapshot(0, true)) {
            SchemaCatalog schema = Workspace.begin(pin.getState())
                    .applySchemaChanges(List.of(new SchemaChange.CreateRelation(function)))
                    .getSnapshot()
                    .getCatalog();

            assertThat(bindCall(schema, ZoneOffset.ofHours(9)))
                    .as("the call in two time zones")
                    .isEqualTo(bindCall(schema, ZoneOffset.UTC));
        }
    }

    private static Command bindCall(SchemaCatalog schema, ZoneId timeZone) {
        return Binder.bindStatement(
                        Parser.parseStatements("SELECT get_start()").getFirst(),
                        new BindEnvironment(schema, DATABASE, List.of("public"), timeZone),
                        List.of(),
                        SchemaHistory.UNAVAILABLE)
                .command();
    }
}
