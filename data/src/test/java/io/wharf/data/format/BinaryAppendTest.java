package io.wharf.data.format;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.common.WharfException;
import io.wharf.data.SqlType;
import io.wharf.data.vector.VectorBuilder;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class BinaryAppendTest {
    @Test
    void appendedNumericEqualsParsedNumeric() {
        Random random = new Random(1);
        List<SqlType> types = List.of(
                SqlType.NUMERIC,
                SqlType.createNumeric(6, 2),
                SqlType.createNumeric(18, 9),
                SqlType.createNumeric(3, 0),
                SqlType.createNumeric(30, 4),
                SqlType.DOUBLE);
        for (int iteration = 0; iteration < 50_000; iteration++) {
            OutputBuffer output = new OutputBuffer(0);
            int wordCount = random.nextInt(6);
            output.writeShort(wordCount);
            output.writeShort(random.nextInt(-3, 5));
            output.writeShort(random.nextBoolean() ? 0 : 0x4000);
            output.writeShort(random.nextInt(random.nextBoolean() ? 5 : 40));
            random.ints(wordCount, 0, 10_000).forEach(output::writeShort);
            byte[] bytes = output.toByteArray();
            if (random.nextInt(10) == 0) {
                bytes[random.nextInt(bytes.length)] ^= (byte) (1 << random.nextInt(Byte.SIZE));
            }
            int length = bytes.length - (random.nextInt(30) == 0 ? 1 : 0);
            SqlType type = types.get(random.nextInt(types.size()));
            assertThat(readOutcome(type, builder -> BinaryFormat.appendValue(bytes, 0, length, builder)))
                    .as("%s as %s", HexFormat.of().formatHex(bytes, 0, length), type)
                    .isEqualTo(readOutcome(
                            type, builder -> builder.appendValue(BinaryFormat.parseValue(bytes, 0, length, type))));
        }
    }

    private static Object readOutcome(SqlType type, Consumer<VectorBuilder> append) {
        VectorBuilder builder = new VectorBuilder(type, 1);
        try {
            append.accept(builder);
            return builder.build().getValue(0);
        } catch (WharfException e) {
            return e.getSqlState();
        }
    }
}
