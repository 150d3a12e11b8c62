package io.wharf.table.key;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.data.SqlType;
import io.wharf.data.vector.LongVector;
import io.wharf.data.vector.RowBatch;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class SharedKeyFiltersTest {
    private final SharedKeyFilters filters = new SharedKeyFilters(4096);
    private final KeyLookup lookup = new KeyLookup(createKeys(0, 200));

    @Test
    void searchSeesSegmentThatJoinsAfterItProbedTheFilter() {
        assertThat(lookup.restrictKeys(addSegment(0))).isTrue();
        assertThat(lookup.countPendingKeys(0, 100)).isEqualTo(100);
        assertThat(lookup.countPendingKeys(100, 200)).isLessThan(3);

        assertThat(lookup.restrictKeys(addSegment(100))).isTrue();
        assertThat(lookup.countPendingKeys(100, 200)).isEqualTo(100);
    }

    @Test
    void evictedFilterExcludesNoKey() {
        FilterMembership first = addSegment(0);
        assertThat(LongStream.range(1, 30)
                        .mapToObj(index -> addSegment(100 * index).isMember()))
                .containsOnly(true);
        assertThat(lookup.restrictKeys(first)).isFalse();
        assertThat(lookup.countPendingKeys(0, 200)).isEqualTo(200);
    }

    private FilterMembership addSegment(long firstKey) {
        FilterMembership membership = new FilterMembership();
        filters.addSegment(
                membership,
                () -> new KeyIndex(ByteBuffer.wrap(KeyIndexEncoder.encodeIndex(createKeys(firstKey, 100)))));
        return membership;
    }

    private static KeyBatch createKeys(long firstKey, int count) {
        return KeyBatch.encodeKeys(new RowBatch(
                List.of(new LongVector(
                        SqlType.BIGINT,
                        count,
                        null,
                        LongStream.range(firstKey, firstKey + count).toArray())),
                count));
    }
}
