package io.wharf.table.index;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import io.wharf.table.proto.IndexPart;
import io.wharf.table.proto.IndexRunRecord;
import io.wharf.table.proto.ObjectReference;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PartListTest {
    @Test
    void behavesLikeAListOfDescriptors() {
        Random random = new Random(1);
        List<IndexPart> expected = new ArrayList<>();
        PartList parts = PartList.decodeParts(IndexRunRecord.getDefaultInstance(), 0);
        int maxBlockCount = 0;
        for (int step = 0, nextNumber = 0; step < 300; step++) {
            if (random.nextInt(3) > 0) {
                List<IndexPart> added = IntStream.range(nextNumber, nextNumber + random.nextInt(70))
                        .mapToObj(PartListTest::createPart)
                        .toList();
                nextNumber += added.size();
                expected.addAll(added);
                parts = parts.appendParts(Lists.transform(added, RunPart::new));
            } else {
                int removedCount = random.nextInt(expected.size() + 1);
                expected.subList(0, removedCount).clear();
                parts = parts.removeFirstParts(removedCount);
            }
            maxBlockCount = Math.max(maxBlockCount, parts.getBlocks().size());
            List<IndexPart> visited = new ArrayList<>();
            parts.visitDescriptors(Set.of(), visited::add);
            int lastRowId = nextNumber - random.nextInt(expected.size() + 3);

            assertThat(Lists.transform(parts, RunPart::getDescriptor))
                    .isEqualTo(expected)
                    .isEqualTo(visited);
            assertThat(parts.getEntryCount())
                    .isEqualTo(expected.stream()
                            .mapToLong(IndexPart::getEntryCount)
                            .sum());
            assertThat(parts.computeObjectBytes()).isEqualTo(2 * parts.getEntryCount());
            assertThat(parts.countLeadingParts(part -> part.getDescriptor().getLastRowId() <= lastRowId))
                    .isEqualTo(expected.stream()
                            .filter(part -> part.getLastRowId() <= lastRowId)
                            .count());
        }
        assertThat(maxBlockCount).isGreaterThan(5);
    }

    private static IndexPart createPart(int number) {
        return IndexPart.newBuilder()
                .setObject(ObjectReference.newBuilder().setKey("part" + number).setSizeBytes(2L * number))
                .setEntryCount(number)
                .setLastRowId(number)
                .build();
    }
}
