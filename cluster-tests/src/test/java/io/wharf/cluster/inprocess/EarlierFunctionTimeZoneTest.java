package io.wharf.cluster.inprocess;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.commit.PinnedSnapshot;
import io.wharf.data.ColumnDefinition;
import io.wharf.data.FunctionDefinition;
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
class EarlierFunctionTimeZoneTest extends InProcessCluster {
    private static final String BODY_SQL = "SELECT '2024-01-01'::timestamptz";
    private static final String CALL_SQL = "SELECT get_start()";
    private static final ZoneId TOKYO = ZoneOffset.ofHours(9);

    @Test
    void literalHasOneValueInAllSessions() {
        Workspace stored = storeFunction(BODY_SQL);
        assertThat(bindCommand(stored, CALL_SQL, TOKYO)).isEqualTo(bindCommand(stored, CALL_SQL, ZoneOffset.UTC));

        Workspace resolved = applyDdl(stored, "CREATE TABLE timestamptz (id int)");
        assertThat(bindCommand(resolved, CALL_SQL, TOKYO)).isEqualTo(bindCommand(stored, CALL_SQL, ZoneOffset.UTC));
    }

    @Test
    void identicalReplacementTakesZoneOfCreator() {
        Workspace replaced = applyDdl(
                storeFunction(BODY_SQL),
                "CREATE OR REPLACE FUNCTION get_start() RETURNS timestamptz RETURN '2024-01-01'::timestamptz");
        assertThat(((FunctionDefinition) replaced.getSnapshot()
                                .getCatalog()
                                .findRelation(11)
                                .orElseThrow())
                        .bodySql())
                .contains("+09");
    }

    @Test
    void stringWithSearchPathKeepsZoneOfCaller() {
        Workspace stored = storeFunction(" " + BODY_SQL + " ");
        assertThat(bindCommand(stored, CALL_SQL, TOKYO)).isNotEqualTo(bindCommand(stored, CALL_SQL, ZoneOffset.UTC));
    }

    private Workspace storeFunction(String bodySql) {
        FunctionDefinition function = new FunctionDefinition(
                11,
                "public",
                "get_start",
                List.of(),
                List.of(new ColumnDefinition(1, "", SqlType.TIMESTAMPTZ, false)),
                Set.of(FunctionDefinition.Attribute.STANDARD_BODY),
                bodySql,
                List.of("public"),
                Map.of(),
                null);
        try (PinnedSnapshot pin =
                startNode("ingest-0").createCounters(DATABASE).database.acquireSnapshot(0, true)) {
            return Workspace.begin(pin.getState())
                    .applySchemaChanges(List.of(new SchemaChange.CreateRelation(function)));
        }
    }

    private static Workspace applyDdl(Workspace workspace, String sql) {
        return workspace.applySchemaChanges(((Command.ChangeSchema) bindCommand(workspace, sql, TOKYO)).changes());
    }

    private static Command bindCommand(Workspace workspace, String sql, ZoneId timeZone) {
        return Binder.bindStatement(
                        Parser.parseStatements(sql).getFirst(),
                        new BindEnvironment(
                                workspace.getSnapshot().getCatalog(), DATABASE, List.of("public"), timeZone),
                        List.of(),
                        SchemaHistory.UNAVAILABLE)
                .command();
    }
}
