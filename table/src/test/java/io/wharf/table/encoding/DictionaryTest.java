package io.wharf.table.encoding;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.data.SqlType;
import io.wharf.data.vector.BytesVector;
import io.wharf.data.vector.ColumnVector;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class DictionaryTest {
    @Test
    void distinguishesStringsThatDifferInOneByteOrInLength() {
        Random random = new Random(1);
        List<byte[]> values = new ArrayList<>();
        for (int index = 0; index < 20_000; index++) {
            byte[] value = new byte[index > 19_990 ? random.nextInt(3) : random.nextInt(20)];
            if (value.length > 0) {
                value[random.nextInt(value.length)] = (byte) random.nextInt(-1, 2);
            }
            values.add(value);
        }
        BytesVector padded = (BytesVector) ColumnVector.of(SqlType.BYTEA, values);
        int[] offsets = padded.getOffsets();
        BytesVector vector = new BytesVector(
                SqlType.BYTEA, values.size(), null, offsets, Arrays.copyOf(padded.getBytes(), offsets[values.size()]));

        Dictionary dictionary = Dictionary.buildDictionary(vector);

        assertThat(dictionary.getEntryCount())
                .isEqualTo(values.stream().map(ByteBuffer::wrap).distinct().count());
        ColumnVector entries = dictionary.gatherEntries(vector);
        long[] entryNumbers = dictionary.getEntryNumbers(0, values.size());
        for (int index = 0; index < values.size(); index++) {
            assertThat(entries.getValue((int) entryNumbers[index])).isEqualTo(values.get(index));
        }
    }
}
