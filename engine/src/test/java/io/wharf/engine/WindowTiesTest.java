package io.wharf.engine;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WindowTiesTest extends EngineTestBase {
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void equalWindowsOrderTiedRowsEqually(boolean isLocal) {
        local.execute("SET enable_local_executor = " + isLocal);
        local.execute("CREATE TABLE changes (day int, city text, zip text)");
        local.execute("INSERT INTO changes VALUES (1, 'Paris', '75001'), (1, 'Berlin', '10115')");
        assertThat(local.queryValue("""
                SELECT DISTINCT concat_ws(' ', first_value(city) OVER w, count(*) OVER (PARTITION BY city), first_value(zip) OVER w)
                FROM changes WINDOW w AS (ORDER BY day)""")).isIn("Paris 1 75001", "Berlin 1 10115");
    }
}
