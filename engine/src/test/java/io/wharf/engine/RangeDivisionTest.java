package io.wharf.engine;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A source of a tenth of its target's rows must not be read by every part, since the parts would then be few and large. */
@Tag("slow")
class RangeDivisionTest extends EngineTestBase {
    private static final String MERGE =
            "MERGE INTO target t USING source s ON t.id = s.id WHEN MATCHED THEN UPDATE SET v = t.v + s.v";

    private final TestWriteGroup group = new TestWriteGroup(1000);

    @Override
    TestWriteGroup getWriteGroup() {
        return group;
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {"4|by key range;", "15|by key range, after sorting 1 input;"})
    void dividesBothInputsIfSourceFilesSpanAllKeys(int spanningFileCount, String description) {
        local.execute("""
                CREATE TABLE target (id bigint PRIMARY KEY, v bigint);
                INSERT INTO target SELECT n, 0 FROM generate_series(0, 99999) n;
                CREATE TABLE source (id bigint, v bigint)""");
        for (int start = 0; start < 100_000; start += 2000) {
            local.execute(
                    "INSERT INTO source SELECT n, 1 FROM generate_series(%d, %d, 16) n".formatted(start, start + 1999));
        }
        for (int remainder = 1; remainder <= spanningFileCount; remainder++) {
            local.execute("INSERT INTO source SELECT n, 1 FROM generate_series(%d, 99999, 976) n".formatted(remainder));
        }
        group.finishedQueryCount.set(0);

        assertThat(remote.query("EXPLAIN " + MERGE).get(1)).contains(description);
        remote.execute(MERGE);

        assertThat(group.finishedQueryCount).hasValueGreaterThan(20);
        assertThat(local.query("SELECT count(*), sum(id) FROM target WHERE v = 1"))
                .isEqualTo(local.query("SELECT count(*), sum(id) FROM source"));
    }
}
