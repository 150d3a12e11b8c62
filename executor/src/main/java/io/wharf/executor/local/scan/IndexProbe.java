package io.wharf.executor.local.scan;

import io.wharf.data.ColumnDefinition;
import io.wharf.executor.local.cache.ColumnUse;
import io.wharf.executor.local.cache.SegmentReader;
import io.wharf.executor.local.column.KeySet;
import io.wharf.executor.local.column.Positions;
import io.wharf.executor.local.runtime.Execution;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A search of an index that yields a superset of the rows that a condition accepts, in one execution. */
sealed interface IndexProbe {
    /** Returns the probe for an execution, or null if the condition does not narrow the scan in it. */
    @FunctionalInterface
    interface Source {
        @Nullable
        IndexProbe bindProbe(Execution execution);
    }

    void addUses(List<ColumnUse> uses);

    /** Returns the number of lookups in each segment. */
    int getLookupCount();

    /** Returns null if there are more than {@code maxCount} candidates and listing them is not free. */
    @Nullable
    Positions findCandidates(SegmentReader reader, int maxCount);

    /** Searches for the first column of {@code filter}. */
    record Keys(KeyFilter filter, KeySet keys) implements IndexProbe {
        Keys(KeyFilter filter) {
            this(filter, new KeySet(filter.keys().getColumn(0)));
        }

        @Override
        public void addUses(List<ColumnUse> uses) {
            uses.add(new ColumnUse(filter.columns().getFirst(), ColumnUse.Kind.EQUALITY));
        }

        @Override
        public int getLookupCount() {
            return keys.size();
        }

        @Override
        public @Nullable Positions findCandidates(SegmentReader reader, int maxCount) {
            return reader.findCandidates(filter.columns().getFirst(), keys, maxCount);
        }
    }

    @SuppressWarnings("ArrayRecordComponent") // Probes are never compared.
    record Prefix(ColumnDefinition column, byte[] prefix) implements IndexProbe {
        private static final int BINARY_SEARCH_LOOKUP_COUNT = 16;

        @Override
        public void addUses(List<ColumnUse> uses) {
            uses.add(new ColumnUse(column, ColumnUse.Kind.PREFIX));
        }

        @Override
        public int getLookupCount() {
            return BINARY_SEARCH_LOOKUP_COUNT;
        }

        @Override
        public @Nullable Positions findCandidates(SegmentReader reader, int maxCount) {
            return reader.findByPrefix(column, prefix, maxCount);
        }
    }

    record Union(List<IndexProbe> probes) implements IndexProbe {
        @Override
        public void addUses(List<ColumnUse> uses) {
            probes.forEach(probe -> probe.addUses(uses));
        }

        @Override
        public int getLookupCount() {
            return probes.stream().mapToInt(IndexProbe::getLookupCount).sum();
        }

        @Override
        public @Nullable Positions findCandidates(SegmentReader reader, int maxCount) {
            IntArrayList positions = new IntArrayList();
            for (IndexProbe probe : probes) {
                Positions candidates = probe.findCandidates(reader, maxCount);
                if (candidates == null || positions.size() + candidates.size() > maxCount) {
                    return null;
                }
                candidates.appendTo(positions);
            }
            return Positions.sortPositions(positions, reader.getRowCount());
        }
    }
}
