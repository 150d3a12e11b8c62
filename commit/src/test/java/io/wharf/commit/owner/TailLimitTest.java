package io.wharf.commit.owner;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Which groups are refused while flushes fall behind a limit of 1,000 bytes. */
class TailLimitTest {
    private static final List<String> GROUPS = List.of("ingest", "science", "dev");

    private final TailLimit limit = new TailLimit(1000);
    private final long[] tailBytesByTableId = new long[2];

    @Test
    void doesNotCountRowsThatAreFlushed() {
        for (int round = 0; round < 50; round++) {
            tailBytesByTableId[0] = 10;
            writeRows("ingest", 0, 200);
        }
        writeRows("science", 0, 700);
        assertThat(listRefusedGroups()).isEmpty();
        writeRows("science", 0, 100);
        assertThat(listRefusedGroups()).containsExactly("science");
    }

    @Test
    void followsTheTableWhoseFlushIsLate() {
        writeRows("science", 1, 900);
        for (int round = 0; round < 50; round++) {
            tailBytesByTableId[0] = 0;
            writeRows("ingest", 0, 300);
            assertThat(listRefusedGroups()).containsExactly("science");
        }
        tailBytesByTableId[1] = 0;
        assertThat(listRefusedGroups()).isEmpty();
    }

    @Test
    void refusesAllLargeDebtorsAndThenEveryGroup() {
        writeRows("science", 1, 500);
        writeRows("dev", 1, 450);
        writeRows("ingest", 0, 100);
        assertThat(listRefusedGroups()).containsExactly("science", "dev");
        writeRows("dev", 1, 1000);
        assertThat(listRefusedGroups()).isEqualTo(GROUPS);
    }

    @Test
    void doesNotBlameASmallWriterForRowsThatPredateTheOwner() {
        tailBytesByTableId[0] = 1200;
        writeRows("ingest", 0, 20);
        assertThat(listRefusedGroups()).isEmpty();
    }

    private void writeRows(String groupName, int tableId, long sizeBytes) {
        limit.recordWrite(groupName, tableId, tailBytesByTableId[tableId], tailBytesByTableId[tableId] + sizeBytes);
        tailBytesByTableId[tableId] += sizeBytes;
    }

    private List<String> listRefusedGroups() {
        return GROUPS.stream()
                .filter(limit.findRefusedGroups(
                        Arrays.stream(tailBytesByTableId).sum(), tableId -> tailBytesByTableId[(int) tableId]))
                .toList();
    }
}
