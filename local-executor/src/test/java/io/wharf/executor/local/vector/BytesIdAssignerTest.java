package io.wharf.executor.local.vector;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.data.SqlType;
import io.wharf.data.vector.BytesVector;
import io.wharf.data.vector.ColumnVector;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class BytesIdAssignerTest {
    @Test
    void reusesTheIdsOfValuesThatDifferOnlyInTheirEighthByte() {
        BytesVector values = (BytesVector) ColumnVector.of(
                SqlType.TEXT,
                IntStream.range(0, 1000)
                        .mapToObj(index -> "status " + index % 6)
                        .toList());
        BytesIdAssigner assigner = new BytesIdAssigner(values.size());
        assertThat(IntStream.range(0, values.size())
                        .map(position -> assigner.assignId(values, position))
                        .distinct()
                        .count())
                .isBetween(6L, 8L);
    }
}
