package io.wharf.commit;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.commit.log.ManifestLog;
import io.wharf.store.InMemoryObjectStore;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class CountersTest {
    private final ManifestLog log = new ManifestLog(new InMemoryObjectStore(), "freight");

    @Test
    void concurrentNodesTakeDistinctNumbers() {
        List<Counters> nodes = Stream.generate(() -> new Counters(log)).limit(3).toList();
        long[] numbers = IntStream.range(0, 30_000)
                .parallel()
                .mapToLong(index -> nodes.get(index % nodes.size()).takeNumber(1))
                .toArray();
        assertThat(Arrays.stream(numbers).distinct().count()).isEqualTo(numbers.length);
    }

    @Test
    void restartedNodeContinuesAboveEarlierNumbers() {
        Counters node = new Counters(log);
        assertThat(LongStream.range(0, 100).map(_ -> node.takeNumber(1)).toArray())
                .isEqualTo(LongStream.range(0, 100).toArray());
        Counters restartedNode = new Counters(log);
        assertThat(restartedNode.takeNumber(1)).isGreaterThanOrEqualTo(100);
        assertThat(restartedNode.takeNumber(2)).isZero();
    }
}
