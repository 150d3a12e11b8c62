package io.wharf.table.deletes;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SparseBitmapTest {
    private record Version(SparseBitmap bitmap, BitSet positions) {}

    @ParameterizedTest
    @ValueSource(ints = {3000, 100_000, 1_000_000})
    void findsTheDifferenceOfAnyTwoRelatedVersions(int positionCount) {
        Random random = new Random(positionCount);
        List<Version> versions = new ArrayList<>(List.of(new Version(SparseBitmap.EMPTY, new BitSet())));
        for (int step = 0; step < 300; step++) {
            Version parent = versions.get(Math.max(0, versions.size() - 1 - random.nextInt(3)));
            SparseBitmap.Editor editor = parent.bitmap.createEditor();
            BitSet positions = (BitSet) parent.positions.clone();
            for (int count = random.nextInt(4); count >= 0; count--) {
                int position = random.nextInt(1 + (int) ((long) positionCount * (step + 1) / 300));
                int existing = positions.nextSetBit(position);
                if (existing >= 0 && random.nextInt(3) == 0) {
                    editor.clearWordBits(existing >>> 6, 1L << existing);
                    positions.clear(existing);
                } else {
                    editor.setWordBits(position >>> 6, 1L << position);
                    positions.set(position);
                }
            }
            Version added = new Version(editor.build(), positions);
            versions.add(added);
            for (Version other : List.of(versions.getFirst(), parent, versions.get(random.nextInt(versions.size())))) {
                assertDifference(added, other);
                assertDifference(other, added);
            }
        }
    }

    private static void assertDifference(Version minuend, Version subtrahend) {
        BitSet expected = (BitSet) minuend.positions.clone();
        expected.andNot(subtrahend.positions);
        long[] words = new long[minuend.positions.length() / Long.SIZE + 1];
        minuend.bitmap.visitDifference(subtrahend.bitmap, (wordIndex, word) -> words[wordIndex] = word);
        assertThat(BitSet.valueOf(words)).isEqualTo(expected);
    }
}
