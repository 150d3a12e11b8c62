package io.wharf.engine;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SerialGapTest extends EngineTestBase {
    /** The local executor takes all ids before it finds that the subqueries exceed its budget. */
    @Test
    void skipsNoValuesWhenInsertMovesToGeneralExecutor() {
        local.execute("CREATE TABLE source AS SELECT i AS id FROM generate_series(1, 20000) i");
        local.execute("CREATE TABLE target (id serial, balance bigint)");
        for (int count = 0; count < 3; count++) {
            local.execute(
                    "INSERT INTO target (balance) SELECT (SELECT max(balance) FROM accounts WHERE id < source.id) FROM source");
        }
        assertThat(local.queryValue("SELECT max(id) || ' ' || count(DISTINCT id) FROM target"))
                .isEqualTo("60000 60000");
    }
}
