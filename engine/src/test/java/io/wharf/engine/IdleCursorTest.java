package io.wharf.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.engine.admission.SessionMemory;
import org.junit.jupiter.api.Test;

/** A node with the budget for unread results of a 1 GiB heap. */
class IdleCursorTest extends EngineTestBase {
    private static final String QUERY = "SELECT i, repeat('x', 100) FROM generate_series(1, 200000) i";

    @Override
    SessionMemory.Limits getSessionLimits() {
        return new SessionMemory.Limits(80 << 20, 60 << 20, 300 << 20);
    }

    @Test
    void admitsLargeResultBesideIdleCursors() {
        for (int index = 0; index < 30; index++) {
            openSession(0).execute("BEGIN; DECLARE c CURSOR FOR " + QUERY + "; FETCH 100 c");
        }
        assertThat(local.query(QUERY)).hasSize(200_000);
    }
}
