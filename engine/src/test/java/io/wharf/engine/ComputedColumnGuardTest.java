package io.wharf.engine;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Filters that cannot fail, though DuckDB takes them as fallible. */
class ComputedColumnGuardTest extends EngineTestBase {
    @ParameterizedTest
    @ValueSource(
            strings = {"id % 2 = 1", "tags ->> 'kind' = 'public'", "left(code, 1) <> 's'", "code NOT LIKE 'secret\\_%'"
            })
    void filterGuardsComputedColumnOfView(String condition) {
        local.execute("""
                SET enable_local_executor = off;
                CREATE TABLE raw (id int, code text, tags jsonb);
                INSERT INTO raw VALUES (1, '7', '{"kind": "public"}'), (2, 'secret_2', '{}');
                CREATE VIEW parsed AS SELECT *, code::int AS number FROM raw;
                CREATE VIEW recent AS SELECT * FROM parsed WHERE id > 0""");
        assertThat(local.queryValue("SELECT sum(number) FROM parsed WHERE " + condition))
                .isEqualTo("7");
        assertThat(local.queryValue("SELECT sum(number) FROM recent WHERE " + condition))
                .isEqualTo("7");
    }
}
