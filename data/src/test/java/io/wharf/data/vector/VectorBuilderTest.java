package io.wharf.data.vector;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.data.SqlType;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class VectorBuilderTest {
    private static final List<String> NUMERICS = List.of(
            "0",
            "0.00",
            "-1.50",
            "7",
            "99999999999999999",
            "-9.9999999999999999",
            "1e-31",
            "1e-32",
            "1e2",
            "100000000000000000");

    @Test
    void numericsKeepTheirValuesAndScalesInEveryBuiltVector() {
        Random random = new Random(1);
        for (int iteration = 0; iteration < 1000; iteration++) {
            VectorBuilder builder = new VectorBuilder(SqlType.NUMERIC, random.nextInt(4));
            List<@Nullable Object> expected = new ArrayList<>();
            List<ColumnVector> vectors = new ArrayList<>();
            for (int step = 0; step < 4; step++) {
                List<@Nullable Object> values = new ArrayList<>();
                random.ints(random.nextInt(4), -1, NUMERICS.size())
                        .forEach(index -> values.add(index < 0 ? null : new BigDecimal(NUMERICS.get(index))));
                ColumnVector source = ColumnVector.of(SqlType.NUMERIC, values);
                if (random.nextBoolean()) {
                    builder.appendRange(source, 0, source.size());
                } else {
                    builder.appendSelected(source, Indexes.createRange(0, source.size()), 0, source.size());
                }
                expected.addAll(values);
                vectors.add(builder.build());
            }
            assertThat(builder.size()).isEqualTo(expected.size());
            for (ColumnVector vector : vectors) {
                assertThat(IntStream.range(0, vector.size())
                                .mapToObj(index -> String.valueOf(vector.getValue(index)))
                                .toList())
                        .isEqualTo(expected.subList(0, vector.size()).stream()
                                .map(value -> String.valueOf(value))
                                .toList());
            }
        }
    }
}
