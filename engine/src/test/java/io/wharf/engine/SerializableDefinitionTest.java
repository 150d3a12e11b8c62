package io.wharf.engine;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Under SERIALIZABLE, a read also depends on the definitions through which it found its rows. */
class SerializableDefinitionTest extends EngineTestBase {
    private static final String BEGIN = "BEGIN ISOLATION LEVEL SERIALIZABLE;";

    @BeforeEach
    void createRelations() {
        local.execute("CREATE TABLE rates AS SELECT 1 AS rate; CREATE TABLE new_rates AS SELECT 2 AS rate;"
                + "CREATE VIEW inner_rate AS SELECT 1 AS rate; CREATE VIEW outer_rate AS TABLE inner_rate");
    }

    @ParameterizedTest
    @CsvSource({
        "inner_rate, CREATE OR REPLACE VIEW inner_rate AS SELECT 2 AS rate",
        "outer_rate, CREATE OR REPLACE VIEW inner_rate AS SELECT 2 AS rate",
        "rates, ALTER TABLE rates RENAME TO old_rates; ALTER TABLE new_rates RENAME TO rates"
    })
    void refusesWriteSkewThroughDefinition(String relationName, String ddl) {
        remote.execute(BEGIN + "TABLE " + relationName + "; INSERT INTO accounts VALUES (3, 1)");
        local.execute(BEGIN + "TABLE accounts;" + ddl + "; COMMIT");
        remote.expectError("COMMIT", "40001");
    }

    @Test
    void commitsBesideUnrelatedDdl() {
        remote.execute(BEGIN + "CREATE VIEW own_rate AS TABLE outer_rate; TABLE own_rate; DELETE FROM accounts");
        local.execute("DROP TABLE rates; GRANT SELECT ON outer_rate TO PUBLIC");
        remote.execute("COMMIT");
        assertThat(readAccounts()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"ALTER note SET NOT NULL, 23502", "ADD PRIMARY KEY (id), 23505", "ADD code int NOT NULL, 23502"})
    void countsFailedValidationAsRead(String action, String sqlState) {
        local.execute("CREATE TABLE notes (id int NOT NULL, note text); INSERT INTO notes VALUES (1), (1)");
        remote.expectError(BEGIN + "SAVEPOINT s; ALTER TABLE notes " + action, sqlState);
        remote.execute("ROLLBACK TO s; INSERT INTO accounts VALUES (3, 1)");
        local.execute("DELETE FROM notes");
        remote.expectError("COMMIT", "40001");
    }

    @Test
    void countsRolledBackValidationAsRead() {
        remote.execute(
                BEGIN + "SAVEPOINT s; ALTER TABLE rates ALTER rate SET NOT NULL; ROLLBACK TO s; DELETE FROM accounts");
        local.execute("INSERT INTO rates VALUES (NULL)");
        remote.expectError("COMMIT", "40001");
    }

    @ParameterizedTest
    @CsvSource({
        "INSERT INTO children VALUES (1), DELETE FROM parents, ALTER TABLE children ALTER CONSTRAINT fk NOT ENFORCED",
        "INSERT INTO children VALUES (1), DELETE FROM parents, ALTER TABLE children DROP CONSTRAINT fk",
        "DELETE FROM parents, INSERT INTO children VALUES (1), ALTER TABLE children DROP CONSTRAINT fk",
        "INSERT INTO children VALUES (1), INSERT INTO children VALUES (1), DROP INDEX one_child",
        "INSERT INTO children VALUES (1), DELETE FROM parents, ALTER TABLE children RENAME CONSTRAINT fk TO renamed",
        "DELETE FROM parents, INSERT INTO children VALUES (1), ALTER TABLE children RENAME CONSTRAINT fk TO renamed",
        "INSERT INTO children VALUES (1), INSERT INTO children VALUES (1), ALTER INDEX one_child RENAME TO renamed"
    })
    void countsCheckOfRemovedConstraintAsRead(String write, String concurrentWrite, String ddl) {
        local.execute("CREATE TABLE parents (id int PRIMARY KEY); INSERT INTO parents VALUES (1);"
                + "CREATE TABLE children (parent_id int CONSTRAINT fk REFERENCES parents);"
                + "CREATE UNIQUE INDEX one_child ON children (parent_id)");
        remote.execute(BEGIN + write);
        local.execute(BEGIN + "TABLE children; TABLE parents;" + concurrentWrite + "; COMMIT");
        remote.expectError(ddl + "; COMMIT", "40001");
    }

    @ParameterizedTest
    @CsvSource({"ALTER TABLE children RENAME CONSTRAINT fk TO renamed", "ALTER INDEX one_child RENAME TO renamed"})
    void renamingAConstraintIsNoRead(String ddl) {
        local.execute("CREATE TABLE parents (id int PRIMARY KEY); INSERT INTO parents VALUES (1);"
                + "CREATE TABLE children (parent_id int CONSTRAINT fk REFERENCES parents);"
                + "CREATE UNIQUE INDEX one_child ON children (parent_id)");
        remote.execute(BEGIN + "INSERT INTO children VALUES (1)");
        local.execute("INSERT INTO parents VALUES (2); INSERT INTO children VALUES (2)");
        remote.execute(ddl + "; COMMIT");
        assertThat(remote.query("TABLE children ORDER BY 1")).containsExactly("1", "2");
    }

    @Test
    void alterationWithoutValidationIsNoRead() {
        remote.execute(BEGIN + "SAVEPOINT s; ALTER TABLE rates ADD note text; ROLLBACK TO s; DELETE FROM accounts");
        local.execute("INSERT INTO rates VALUES (NULL)");
        remote.execute("COMMIT");
        assertThat(readAccounts()).isEmpty();
    }
}
