package io.wharf.sql.binder;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.data.CheckConstraint;
import io.wharf.data.SchemaChange;
import io.wharf.data.TableDefinition;
import io.wharf.data.ViewDefinition;
import io.wharf.sql.command.Command;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Definitions that an earlier release stored, and that today's binder would refuse as new ones. */
class StoredDefinitionTest {
    private final TestCatalog catalog = new TestCatalog("""
            CREATE TABLE t (id int PRIMARY KEY, amount int, document jsonb, CONSTRAINT c CHECK (document IS NOT NULL));
            CREATE VIEW v AS SELECT document FROM t""");

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            date        | PDT 2023-11-05           | 2023-11-05
            time        | 2023-08-17T23:00:08.539Z | 23:00:08.539
            timestamptz | Dec. 5 2023 10:00 PST    | 2023-12-05 18:00+00
            timestamptz | 10:00 2023-07-12 CET     | 2023-07-12 09:00+00
            timestamptz | 10:00 2012-07-12 MSK     | 2012-07-12 07:00+00
            """)
    void literalKeepsItsZoneAbbreviation(String type, String storedText, String expectedText) {
        assertThat(bindStoredLiteral(type, storedText)).isEqualTo(bindStoredLiteral(type, expectedText));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            DROP CONSTRAINT t_pkey        | greatest(document, '1') IS NOT NULL
            RENAME amount TO total        | greatest(document, '1') IS NOT NULL
            RENAME document TO body       | greatest(body, '1') IS NOT NULL
            ALTER amount TYPE bigint      | greatest(document, '1') IS NOT NULL
            DROP COLUMN amount            | greatest(document, '1') IS NOT NULL
            """)
    void invalidDefinitionsDoNotBlockAlterTable(String action, String expectedCheck) {
        TableDefinition table =
                (TableDefinition) catalog.findRelation("public", "t").orElseThrow();
        ViewDefinition view =
                (ViewDefinition) catalog.findRelation("public", "v").orElseThrow();
        List<CheckConstraint> checks = List.of(new CheckConstraint(
                "c",
                "greatest(document, '1') IS NOT NULL",
                table.checks().getFirst().columnIds()));
        catalog.putRelation(new TableDefinition(
                table.id(),
                "public",
                "t",
                table.columns(),
                List.of(0),
                4,
                checks,
                List.of(),
                null,
                List.of(),
                Map.of(),
                List.of()));
        catalog.putRelation(new ViewDefinition(
                view.id(),
                "public",
                "v",
                view.columns(),
                "SELECT greatest(document, '1') FROM t",
                view.dependencies()));

        Command.ChangeSchema command = (Command.ChangeSchema)
                catalog.bindStatement("ALTER TABLE t " + action).command();
        assertThat(command.changes()).hasSize(1);
        TableDefinition altered = (TableDefinition)
                ((SchemaChange.AlterRelation) command.changes().getFirst()).definition();
        assertThat(altered.checks()).extracting(CheckConstraint::sql).containsExactly(expectedCheck);
    }

    @Test
    void keepsFlagsAfterAnAnchor() {
        assertThat(bindStoredQuery("SELECT current_user ~ '^(?i)[a-z]+$'"))
                .isEqualTo(bindStoredQuery("SELECT current_user ~ '(?i)^[a-z]+$'"));
    }

    @Test
    void keepsParenthesesAroundOneTable() {
        assertThat(bindStoredQuery("SELECT * FROM (generate_series(1, 2))"))
                .isEqualTo(bindStoredQuery("SELECT * FROM generate_series(1, 2)"));
    }

    /** The previous release has {@code columnCount} columns in {@code relation}, and not {@code addedName}. */
    @ParameterizedTest
    @CsvSource({
        "pg_stat_activity, 11, node_id",
        "wharf_index_storage, 7, built_fraction",
        "wharf_index_advice, 5, definition"
    })
    void hidesSystemColumnsThatWereAddedLater(String relation, int columnCount, String addedName) {
        TestCatalog stored = new TestCatalog("");
        stored.storeView("star", "SELECT *, 7 AS seven FROM " + relation);
        stored.storeView("joined", "SELECT %s FROM (SELECT 1 AS %1$s) AS other, %s".formatted(addedName, relation));
        assertThat(((Command.Query) stored.bindStatement("TABLE star").command()).columns())
                .extracting(column -> column.name())
                .hasSize(columnCount + 1)
                .endsWith("seven");
        assertThat(((Command.Query) stored.bindStatement("TABLE joined").command()).columns())
                .extracting(column -> column.name())
                .containsExactly(addedName);
    }

    private static Command bindStoredLiteral(String type, String text) {
        return bindStoredQuery("SELECT '%s'::%s".formatted(text, type));
    }

    private static Command bindStoredQuery(String sql) {
        TestCatalog stored = new TestCatalog("");
        stored.storeView("v", sql);
        return stored.bindStatement("TABLE v").command();
    }
}
