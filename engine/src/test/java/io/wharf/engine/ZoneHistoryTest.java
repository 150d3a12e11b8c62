package io.wharf.engine;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** The rules of time zones include IANA's {@code backzone} file, as the manual says. */
class ZoneHistoryTest extends EngineTestBase {
    /** A PostgreSQL without that file links Amsterdam to Brussels, whose offset was +00:17:30. */
    @Test
    void mergedZoneKeepsItsOffsetBefore1970() {
        local.execute("SET TimeZone = 'Europe/Amsterdam'");
        assertThat(local.queryValue("SELECT timestamp '1800-01-01'::timestamptz::text"))
                .isEqualTo("1800-01-01 00:00:00+00:19:32");
    }
}
