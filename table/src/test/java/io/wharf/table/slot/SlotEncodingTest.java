package io.wharf.table.slot;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.data.SqlType;
import io.wharf.data.vector.BytesVector;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.VectorBuilder;
import io.wharf.table.encoding.ByteReader;
import io.wharf.table.encoding.ByteWriter;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SlotEncodingTest {
    private final Random random = new Random(1);
    private final IntegerEncoder integers = new IntegerEncoder();

    @Test
    void restoresIntegersOfAnySlopeFactorAndOutliers() {
        for (int round = 0; round < 20_000; round++) {
            long origin = createValue();
            long factor = random.nextBoolean() ? 1 : createValue();
            long slope = random.nextBoolean() ? 0 : createValue();
            int noiseShift = random.nextInt(Long.SIZE);
            int outlierInterval = 1 + random.nextInt(200);
            var _ = encodeIntegers(LongStream.range(0, 1 + random.nextInt(300))
                    .map(index -> random.nextInt(outlierInterval) == 0
                            ? createValue()
                            : origin + factor * (slope * index / 3 + (random.nextLong() >> noiseShift) / 2))
                    .toArray());
        }
    }

    private long createValue() {
        return random.nextInt(20) == 0
                ? Long.MAX_VALUE + random.nextInt(2)
                : random.nextLong() >> random.nextInt(Long.SIZE);
    }

    @Test
    void storesRegularIntegersInFewBytes() {
        assertThat(encodeIntegers(LongStream.range(1L << 40, (1L << 40) + 200).toArray()))
                .isLessThan(12);
        long[] secondsWithLateRow =
                LongStream.range(0, 200).map(index -> 1_000_000 * index).toArray();
        secondsWithLateRow[0] -= 86_400_000_000L;
        assertThat(encodeIntegers(secondsWithLateRow)).isLessThan(24);
    }

    /** Checks that {@code values} are restored, and returns their encoded size. */
    private int encodeIntegers(long[] values) {
        ByteWriter output = new ByteWriter(16);
        integers.writeIntegers(values, values.length, output);
        ByteReader reader = new ByteReader(output.getContent().slice());
        PackedIntegers packed = new PackedIntegers(reader, values.length);
        assertThat(IntStream.range(0, values.length).mapToLong(packed::getValue).toArray())
                .isEqualTo(values);
        assertThat(reader.getBuffer().hasRemaining()).isFalse();
        return output.getSize();
    }

    /** An encoder keeps the format that suited its first slot, so each kind of string is written in the format of each other. */
    @Test
    void restoresStringsInEveryFormat() {
        List<Supplier<String>> generators = List.of(
                () -> "",
                () -> random.nextBoolean() ? "booked" : "delivered",
                () -> "INV-%08d".formatted(random.nextInt(200_000)),
                () -> "{\"dock\": %d, \"tags\": %s}"
                        .formatted(random.nextInt(300), random.nextBoolean() ? "[0, 10]" : "[]"),
                () -> new UUID(random.nextLong(), random.nextLong()).toString(),
                () -> createText("0000019", 60),
                () -> createText("01 ", 90),
                () -> createText("abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ", 3),
                () -> "a repeated description, ".repeat(30) + (char) ('a' + random.nextInt(20)),
                () -> "a repeated description, ".repeat(30) + (char) ('a' + random.nextInt(20)) + random.nextInt(999));
        List<Integer> formats = generators.stream()
                .map(first -> {
                    StringEncoder encoder = new StringEncoder(integers);
                    int format = encodeStrings(encoder, first, 100);
                    for (Supplier<String> generator : generators) {
                        var _ = encodeStrings(encoder, generator, 1 + random.nextInt(200));
                    }
                    return format;
                })
                .toList();
        assertThat(formats).contains(0, 1, 3, 4, 7);
    }

    private String createText(String alphabet, int maxLength) {
        StringBuilder text = new StringBuilder();
        random.ints(random.nextInt(maxLength + 1), 0, alphabet.length())
                .forEach(index -> text.append(alphabet.charAt(index)));
        return text.toString();
    }

    /** Checks that the strings are restored, and returns the flags of their format. */
    private static int encodeStrings(StringEncoder encoder, Supplier<String> generator, int count) {
        List<String> values = Stream.generate(generator).limit(count).toList();
        BytesVector vector = (BytesVector) ColumnVector.of(SqlType.TEXT, values);
        ByteWriter output = new ByteWriter(16);
        encoder.writeStrings(vector.getBytes(), vector.getOffsets(), count, output);
        PackedStrings packed =
                new PackedStrings(new ByteReader(output.getContent().slice()), count);
        VectorBuilder decoded = new VectorBuilder(SqlType.TEXT, count);
        IntStream.range(0, count).forEach(index -> packed.appendString(index, decoded));
        assertThat(IntStream.range(0, count).mapToObj(decoded.build()::getValue))
                .containsExactlyElementsOf(values);
        return output.getContent().get(0);
    }
}
