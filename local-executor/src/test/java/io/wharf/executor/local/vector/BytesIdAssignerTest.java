package io.wharf.executor.local.vector;

import java.util.stream.IntStream;
import io.wharf.data.SqlType;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.BytesVector;
import org.junit.jupiter.api.Test;
import static org.assertj.core.api.Assertions.assertThat;
class BytesIdAssignerTest {
@Test
void reusesTheIdsOfValuesThatDifferOnlyInTheirEighthByte() {
BytesVector values = (BytesVector) ColumnVector.of(SqlType.TEXT, IntStream.range(0, 1000).mapToObj(index -> "status " + index % 6).toList());
BytesIdAssigner assigner = new BytesIdAssigner(values.size());
assertThat(IntStream.range(0, values.size()).map(position -> assigner.assignId(values, position)).distinct().count()).isBetween(6L, 8L);
}
}
