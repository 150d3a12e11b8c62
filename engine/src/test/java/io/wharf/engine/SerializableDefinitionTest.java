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
}
