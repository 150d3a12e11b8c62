package io.wharf.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.executor.planner.PhysicalPlanner;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An operator on two large JSON values takes linear time, or ends at statement_timeout. */
@Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class JsonTimeoutTest extends EngineTestBase {
    private static final String LARGE_ARRAY = "('[' || repeat('\"a\",', 300000) || '\"b\"]')::jsonb";

    @ParameterizedTest
    @ValueSource(strings = {"on", "off"})
    void timeoutEndsContainmentTest(String enablesLocalExecutor) {
        remote.execute("SET statement_timeout = '2s'; SET %s = %s"
                .formatted(PhysicalPlanner.ENABLE_LOCAL_EXECUTOR, enablesLocalExecutor));
        remote.expectError(
                "SELECT " + LARGE_ARRAY
                        + " @> ('[' || repeat('\"b\",', 3000 * balance::int) || '\"b\"]')::jsonb FROM accounts",
                "57014");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"%s ?& %s", "%s - array_replace(%s, 'b', 'c') ? 'b'", "NOT %s ?| array_replace(%s, 'b', 'c')"})
    void keyListsTakeLinearTime(String condition) {
        assertThat(remote.query("SELECT "
                        + condition.formatted(LARGE_ARRAY, "string_to_array(repeat('b,', 100000) || 'b', ',')")))
                .containsExactly("true");
    }
}
