package io.wharf.commit;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.store.InMemoryObjectStore;
import io.wharf.store.ObjectStore;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class CountersTest {
    private final ObjectStore store = new InMemoryObjectStore();

    @Test
    void concurrentNodesTakeDistinctNumbers() {
        List<Counters> nodes =
                Stream.generate(() -> new Counters(store, "counters/")).limit(3).toList();
        long[] numbers = IntStream.range(0, 30_000)
                .parallel()
                .mapToLong(index -> nodes.get(index % nodes.size()).takeNumber(1))
                .toArray();
        assertThat(Arrays.stream(numbers).distinct().count()).isEqualTo(numbers.length);
    }

    @Test
    void restartedNodeContinuesAboveEarlierNumbers() {
        Counters node = new Counters(store, "counters/");
        assertThat(LongStream.range(0, 100).map(_ -> node.takeNumber(1)).toArray())
                .isEqualTo(LongStream.range(0, 100).toArray());
        Counters restartedNode = new Counters(store, "counters/");
        assertThat(restartedNode.takeNumber(1)).isGreaterThanOrEqualTo(100);
        assertThat(restartedNode.takeNumber(2)).isZero();
    }
}
