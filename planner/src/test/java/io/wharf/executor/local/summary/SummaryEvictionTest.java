package io.wharf.executor.local.summary;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("slow")
class SummaryEvictionTest {
    private static final long CAPACITY_BYTES = 1 << 20;
    private static final int SHAPE_COUNT = 24;

    @Test
    void joinsCorrectlyWhenTheJoinKeysExceedTheirSizeLimit(@TempDir Path directory) {
        String query =
                "SELECT c.tier, count(*), sum(price) FROM facts f JOIN customers c ON c.id = customer AND c.tier < f.id GROUP BY 1";
        try (SummaryFixture fixture = new SummaryFixture(directory, 1, new SummaryCache.Settings(4 << 20, 0, 512))) {
            fixture.repeatQuery(query);
            fixture.getDatabase().updateFacts(100, 200);
            assertThat(fixture.checkQuery(query)).isBetween(100L, 200L);
        }
    }

    @Test
    void evictsSummariesAtTheCapacity(@TempDir Path directory) {
        try (SummaryFixture fixture =
                new SummaryFixture(directory, 1, new SummaryCache.Settings(CAPACITY_BYTES, 0, 512))) {
            String template = "SELECT (id + %d) / 50, count(*), sum(quantity) FROM facts GROUP BY 1";
            fixture.repeatQuery(template.formatted(0));
            assertThat(SHAPE_COUNT * fixture.getSummarySizeBytes()).isGreaterThan(CAPACITY_BYTES);

            for (int shapeIndex = 1; shapeIndex < SHAPE_COUNT; shapeIndex++) {
                fixture.repeatQuery(template.formatted(shapeIndex));
                assertThat(fixture.getSummarySizeBytes()).isBetween(1L, CAPACITY_BYTES);
            }
            for (int shapeIndex = 0; shapeIndex < SHAPE_COUNT; shapeIndex++) {
                fixture.getDatabase().insertFacts(10);
                fixture.checkQuery(template.formatted(shapeIndex));
                assertThat(fixture.getSummarySizeBytes()).isBetween(1L, CAPACITY_BYTES);
            }
        }
    }

    @Test
    void scansIfOneSummaryExceedsItsSizeLimit(@TempDir Path directory) {
        try (SummaryFixture fixture =
                new SummaryFixture(directory, 1, new SummaryCache.Settings(CAPACITY_BYTES, 0, 512))) {
            fixture.repeatQuery("SELECT id / 4, count(*), sum(quantity) FROM facts GROUP BY 1");
            assertThat(fixture.getStatistics().rowCount()).isPositive();
            assertThat(fixture.getStatistics().answerCount()).isZero();
            assertThat(fixture.getSummarySizeBytes()).isZero();
        }
    }
}
