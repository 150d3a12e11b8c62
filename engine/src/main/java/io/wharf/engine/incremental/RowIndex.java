package io.wharf.engine.incremental;

import io.wharf.data.Values;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.RowBatch;
import io.wharf.executor.vector.Vectors;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.BitSet;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A hash index of the rows of a batch, on all its columns. NULL equals NULL. A probe has the types of the indexed rows. */
public final class RowIndex {
    static final long BYTES_PER_ROW = 5L * Integer.BYTES;

    private final RowBatch keys;
    private final int[] hashes;
    /** For each distinct key, in open addressing, the index of its last row plus 1. */
    private final int[] slots;
    /** For each row, the index of the previous row with its key plus 1, or 0. */
    private final int[] links;

    public RowIndex(RowBatch keys) {
        this.keys = keys;
        hashes = hashRows(keys);
        slots = new int[HashCommon.arraySize(keys.rowCount() + 1, 0.6f)];
        links = new int[keys.rowCount()];
        for (int row = 0; row < links.length; row++) {
            int slot = findSlot(keys, row, hashes[row]);
            links[row] = slots[slot];
            slots[slot] = row + 1;
        }
    }

    /** Returns the indexed rows that equal a row of {@code probes}. */
    public BitSet findRows(RowBatch probes) {
        BitSet rows = new BitSet();
        int[] probeHashes = hashRows(probes);
        for (int probe = 0; probe < probeHashes.length; probe++) {
            for (int link = slots[findSlot(probes, probe, probeHashes[probe])];
                    link != 0 && !rows.get(link - 1);
                    link = links[link - 1]) {
                rows.set(link - 1);
            }
        }
        return rows;
    }

    /** Returns the rows of {@code probes} that equal an indexed row. */
    public BitSet findMatchingProbes(RowBatch probes) {
        BitSet matches = new BitSet();
        int[] probeHashes = hashRows(probes);
        for (int probe = 0; probe < probeHashes.length; probe++) {
            if (slots[findSlot(probes, probe, probeHashes[probe])] != 0) {
                matches.set(probe);
            }
        }
        return matches;
    }

    boolean isFirstOccurrence(int row) {
        return links[row] == 0;
    }

    private int findSlot(RowBatch probes, int probe, int hash) {
        int slot = hash & (slots.length - 1);
        while (slots[slot] != 0 && !(hashes[slots[slot] - 1] == hash && equalsRow(slots[slot] - 1, probes, probe))) {
            slot = (slot + 1) & (slots.length - 1);
        }
        return slot;
    }

    private boolean equalsRow(int row, RowBatch probes, int probe) {
        for (int index = 0; index < keys.columns().size(); index++) {
            ColumnVector column = keys.getColumn(index);
            ColumnVector probeColumn = probes.getColumn(index);
            if (!(Vectors.hasExactEquality(column.getType())
                    ? Vectors.areNotDistinct(column, row, probeColumn, probe)
                    : Objects.equals(normalizeValue(column, row), normalizeValue(probeColumn, probe)))) {
                return false;
            }
        }
        return true;
    }

    private static int[] hashRows(RowBatch rows) {
        int[] hashes = new int[rows.rowCount()];
        for (ColumnVector column : rows.columns()) {
            boolean isExact = Vectors.hasExactEquality(column.getType());
            for (int row = 0; row < hashes.length; row++) {
                hashes[row] = 31 * hashes[row]
                        + (isExact
                                ? Vectors.hashValue(column, row)
                                : HashCommon.mix(Objects.hashCode(normalizeValue(column, row))));
            }
        }
        return hashes;
    }

    private static @Nullable Object normalizeValue(ColumnVector column, int row) {
        Object value = column.getValue(row);
        return value == null ? null : Values.normalizeValue(value);
    }
}
