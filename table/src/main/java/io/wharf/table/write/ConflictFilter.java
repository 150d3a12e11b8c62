package io.wharf.table.write;

import io.wharf.data.vector.RowBatch;
import io.wharf.table.TableStorage;
import io.wharf.table.index.IndexLayout;
import io.wharf.table.index.KeyProbes;
import io.wharf.table.index.UniqueSearch;
import io.wharf.table.key.KeyBatch;
import io.wharf.table.state.TableState;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;

/** Finds the rows that ON CONFLICT DO NOTHING skips: those with a key of one of {@code arbiters} that an earlier row has. */
record ConflictFilter(TableStorage storage, List<IndexLayout> arbiters) {
    /** {@code tables} hold the rows before {@code rows}, which has their columns. */
    BitSet findSkippedRows(RowBatch rows, List<TableState> tables) {
        BitSet skipped = new BitSet();
        for (IndexLayout arbiter : arbiters) {
            tables.forEach(
                    table -> UniqueSearch.markPresentKeys(storage, table, arbiter, arbiter.selectInput(rows), skipped));
        }
        if (arbiters.size() == 1 && arbiters.getFirst().isPrimaryKey()) {
            skipped.or(
                    KeyBatch.encodeKeys(arbiters.getFirst().selectInput(rows)).findRepeatedKeys());
        } else {
            markRepeatedKeys(rows, skipped);
        }
        return skipped;
    }

    /** A row that one index skips does not take its keys in the others. */
    private void markRepeatedKeys(RowBatch rows, BitSet skipped) {
        record Key(long layoutId, ByteBuffer bytes) {}
        NavigableMap<Integer, List<Key>> keysByRow = new TreeMap<>();
        for (IndexLayout arbiter : arbiters) {
            KeyProbes probes = KeyProbes.encodeRows(arbiter, arbiter.selectInput(rows), row -> row);
            for (int index = 0; index < probes.size(); index++) {
                keysByRow
                        .computeIfAbsent((int) probes.getNumber(index), _ -> new ArrayList<>())
                        .add(new Key(arbiter.getId(), ByteBuffer.wrap(probes.getKey(index))));
            }
        }
        Set<Key> takenKeys = new HashSet<>();
        keysByRow.forEach((row, keys) -> {
            if (skipped.get(row) || keys.stream().anyMatch(takenKeys::contains)) {
                skipped.set(row);
            } else {
                takenKeys.addAll(keys);
            }
        });
    }
}
