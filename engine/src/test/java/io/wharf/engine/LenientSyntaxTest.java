package io.wharf.engine;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** Forms that PostgreSQL rejects, and that docs/reference/sql.md lists as accepted. */
class LenientSyntaxTest extends EngineTestBase {
    @Test
    void acceptsDocumentedForms() {
        local.execute("""
                CREATE TABLE t (a bool DEFAULT 1 IN (1) CONSTRAINT n NOT NULL, b int DEFAULT 2 CONSTRAINT n NOT NULL);
                INSERT INTO t DEFAULT VALUES""");
        assertThat(local.queryValue(
                        "SELECT ARRAY[4, 5][b] FROM t WHERE a AND 'a' COLLATE \"C\" < 'b' COLLATE \"POSIX\""))
                .isEqualTo("5");
        assertThat(local.queryValue("SELECT cardinality(array_agg(NULL))")).isEqualTo("1");
        assertThat(local.queryValue("SELECT current_catalog()")).isEqualTo(databaseName);
    }
}
