package io.wharf.data;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.time.ZoneId;
import java.util.Random;
import org.joda.time.DateTimeZone;
import org.junit.jupiter.api.Test;

class TimeZonesTest {
    @Test
    void everyZoneHasTheOffsetsOfItsSourceAroundTransitions() {
        Random random = new Random(1);
        long startMillis = Instant.parse("1850-01-01T00:00:00Z").toEpochMilli();
        long endMillis = Instant.parse("2400-01-01T00:00:00Z").toEpochMilli();
        for (String name : ZoneDatabase.listNames()) {
            DateTimeZone source = DateTimeZone.forID(name);
            ZoneId zone = TimeZones.getZoneById(TimeZones.parseZone(name).getId());
            for (int sample = 0; sample < 50; sample++) {
                long transitionSeconds =
                        Math.ceilDiv(source.nextTransition(random.nextLong(startMillis, endMillis)), 1000);
                long millis = (transitionSeconds - sample % 2) * 1000;
                assertThat(DateTimes.getOffsetSeconds(millis * 1000, zone))
                        .as("%s at %d ms", name, millis)
                        .isEqualTo(source.getOffset(millis) / 1000);
            }
        }
    }

    @Test
    void rulesVersionIsAnIanaRelease() {
        assertThat(TimeZones.readRulesVersion()).matches("20\\d\\d[a-z]");
    }
}
