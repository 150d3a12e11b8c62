package io.wharf.table.cache;

import io.wharf.data.ColumnDefinition;
import io.wharf.data.vector.BytesVector;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.Indexes;
import io.wharf.data.vector.LongVector;
import io.wharf.data.vector.RowBatch;
import io.wharf.data.vector.RowStream;
import io.wharf.table.ColumnLists;
import io.wharf.table.DataFileCache;
import io.wharf.table.key.KeyBatch;
import io.wharf.table.proto.KeySlots;
import io.wharf.table.proto.RowSlots;
import io.wharf.table.slot.KeySlotDecoder;
import io.wharf.table.slot.RowSlotDecoder;
import io.wharf.table.slot.SlotBatch;
import io.wharf.table.state.StoredFile;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Compares the slots of a data file with its Parquet columns, which are authoritative. */
public final class SlotVerifier {
    private SlotVerifier() {}

    /** Describes the first difference. Throws XX001 if a slot has a wrong checksum. */
    public static Optional<String> findDifference(StoredFile file) {
        return findDifferentValue(file).or(() -> file.hasKeySlots() ? findMissingKey(file) : Optional.empty());
    }

    private static Optional<String> findMissingKey(StoredFile file) {
        RowBatch keyColumns = RowBatch.concatenate(
                ColumnLists.listColumnTypes(file.getKeyColumns()),
                file.readColumns(file.getKeyColumns()).readAllBatches());
        KeyBatch keys = KeyBatch.encodeKeys(keyColumns);
        KeySlots slots = file.getHead().getKeySlots();
        SlotBatch batch = file.getStorage().getFileCache().createSlotBatch();
        List<KeySlotDecoder> decoders = IntStream.range(0, slots.getSlots().getSlotCount())
                .mapToObj(index -> batch.addSlot(file.getHead().getObject(), slots.getSlots(), index))
                .toList()
                .stream()
                .map(content -> new KeySlotDecoder(content.get(), keys.hasHashedCodes()))
                .toList();
        for (int position = 0; position < keys.size(); position++) {
            long code = keys.getCodes()[position];
            IntArrayList found = new IntArrayList();
            if (!decoders.isEmpty()) {
                decoders.get(KeySlotDecoder.computeSlotIndex(slots, decoders.size(), code))
                        .findPositions(code, found::add);
            }
            if (decoders.isEmpty() ? code - slots.getLowerHigh() != position : !found.contains(position)) {
                return Optional.of("has key slots that lack the key at position " + position);
            }
        }
        return Optional.empty();
    }

    private static Optional<String> findDifferentValue(StoredFile file) {
        RowSlots slots = file.getHead().getRowSlots();
        List<ColumnDefinition> columns = file.listColumnIds().stream()
                .filter(id -> RowSlotDecoder.findColumnIndex(slots, id) >= 0)
                .map(id -> new ColumnDefinition(
                        id, "", Objects.requireNonNull(file.findStatistics(id)).storedType(), false))
                .toList();
        if (columns.isEmpty()) {
            return Optional.empty();
        }
        DataFileCache files = file.getStorage().getFileCache();
        try (RowStream batches = files.readColumns(file, columns)) {
            int firstPosition = 0;
            for (RowBatch rows = batches.readBatch(); rows != null; rows = batches.readBatch()) {
                int[] positions = Indexes.createRange(firstPosition, firstPosition + rows.rowCount());
                List<@Nullable ColumnVector> vectors = readSlots(file, columns, positions);
                for (int index = 0; index < columns.size(); index++) {
                    int row = findDifferentRow(rows.getColumn(index), vectors.get(index));
                    if (row >= 0) {
                        return Optional.of("has a row slot that differs from column %d at position %d"
                                .formatted(columns.get(index).id(), firstPosition + row));
                    }
                }
                firstPosition += rows.rowCount();
            }
        }
        return Optional.empty();
    }

    private static List<@Nullable ColumnVector> readSlots(
            StoredFile file, List<ColumnDefinition> columns, int[] positions) {
        RowSlots slots = file.getHead().getRowSlots();
        SlotBatch batch = file.getStorage().getFileCache().createSlotBatch();
        RowSlotDecoder decoder = new RowSlotDecoder(slots, file.getRowCount(), columns, positions);
        Arrays.stream(RowSlotDecoder.listSlotIndexes(slots, positions))
                .mapToObj(index -> batch.addSlot(file.getHead().getObject(), slots.getSlots(), index))
                .toList()
                .forEach(content -> decoder.decodeSlot(content.get()));
        return decoder.buildColumns();
    }

    /** Returns -1 if there is none, or if {@code actual} is null because the slots omit one of its values. */
    private static int findDifferentRow(ColumnVector expected, @Nullable ColumnVector actual) {
        return actual == null
                ? -1
                : IntStream.range(0, expected.size())
                        .filter(row -> !haveSameValue(expected, actual, row))
                        .findFirst()
                        .orElse(-1);
    }

    private static boolean haveSameValue(ColumnVector expected, ColumnVector actual, int row) {
        if (expected.isNull(row) || actual.isNull(row)) {
            return expected.isNull(row) == actual.isNull(row);
        }
        return switch (expected) {
            case LongVector longs -> longs.getLong(row) == ((LongVector) actual).getLong(row);
            case BytesVector strings -> {
                BytesVector other = (BytesVector) actual;
                yield Arrays.equals(
                        strings.getBytes(),
                        strings.getOffsets()[row],
                        strings.getOffsets()[row + 1],
                        other.getBytes(),
                        other.getOffsets()[row],
                        other.getOffsets()[row + 1]);
            }
            default -> areEqual(expected.getValue(row), actual.getValue(row));
        };
    }

    private static boolean areEqual(@Nullable Object expected, @Nullable Object actual) {
        if (expected instanceof List<?> elements && actual instanceof List<?> others) {
            return elements.size() == others.size()
                    && IntStream.range(0, elements.size())
                            .allMatch(index -> areEqual(elements.get(index), others.get(index)));
        }
        return Objects.deepEquals(expected, actual);
    }
}
