package io.wharf.executor.local.scan;

import io.wharf.data.ColumnDefinition;
import io.wharf.data.vector.BytesVector;
import io.wharf.executor.local.cache.ColumnUse;
import io.wharf.executor.local.cache.SegmentReader;
import io.wharf.executor.local.column.ByteRange;
import io.wharf.executor.local.column.ColumnFunction;
import io.wharf.executor.local.column.KeySet;
import io.wharf.executor.local.column.Positions;
import io.wharf.executor.local.runtime.Execution;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A search of an index that yields a superset of the rows that a condition accepts, in one execution. */
public sealed interface IndexProbe {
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
        public Keys(KeyFilter filter) {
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

    record FunctionKeys(ColumnDefinition column, ColumnFunction function, KeySet keys) implements IndexProbe {
        @Override
        public void addUses(List<ColumnUse> uses) {
            uses.add(new ColumnUse(column, ColumnUse.Kind.EQUALITY, function));
        }

        @Override
        public int getLookupCount() {
            return keys.size();
        }

        @Override
        public @Nullable Positions findCandidates(SegmentReader reader, int maxCount) {
            return reader.findByFunction(column, function, keys, maxCount);
        }
    }

    /** Searches a BYTES column. With a {@code sample}, it yields only some of the rows at one end of the range. */
    record Range(
            ColumnDefinition column,
            ByteRange range,
            @Nullable Sample sample) implements IndexProbe {
        private static final int BINARY_SEARCH_LOOKUP_COUNT = 16;

        /** About {@code rowCount} rows of each segment. */
        public record Sample(int rowCount, boolean descending) {}

        @Override
        public void addUses(List<ColumnUse> uses) {
            uses.add(new ColumnUse(column, ColumnUse.Kind.ORDER));
        }

        @Override
        public int getLookupCount() {
            return BINARY_SEARCH_LOOKUP_COUNT;
        }

        @Override
        public @Nullable Positions findCandidates(SegmentReader reader, int maxCount) {
            return sample == null
                    ? reader.findInRange(column, range, maxCount)
                    : reader.sampleFirstPositions(column, range, sample.rowCount, sample.descending);
        }
    }

    sealed interface Composite extends IndexProbe {
        List<IndexProbe> probes();

        @Override
        default void addUses(List<ColumnUse> uses) {
            probes().forEach(probe -> probe.addUses(uses));
        }

        @Override
        default int getLookupCount() {
            return probes().stream().mapToInt(IndexProbe::getLookupCount).sum();
        }
    }

    /** Yields the fewest candidates that any of {@code probes} yields. */
    record Conjunction(List<IndexProbe> probes) implements Composite {
        @Override
        public @Nullable Positions findCandidates(SegmentReader reader, int maxCount) {
            Positions best = null;
            for (IndexProbe probe : probes) {
                Positions candidates = probe.findCandidates(reader, best == null ? maxCount : best.size());
                best = candidates != null && (best == null || candidates.size() < best.size()) ? candidates : best;
            }
            return best;
        }
    }

    record Union(List<IndexProbe> probes) implements Composite {
        /** Returns a single range for a range and the keys at its bounds, which is how a row comparison is bound. */
        static IndexProbe combineProbes(List<IndexProbe> probes) {
            if (probes.size() == 1) {
                return probes.getFirst();
            }
            return probes.getFirst() instanceof Range first
                            && probes.stream()
                                    .skip(1)
                                    .allMatch(probe -> probe instanceof Keys(KeyFilter filter, var _)
                                            && filter.columns().getFirst().equals(first.column())
                                            && filter.keys().rowCount() == 1
                                            && first.range()
                                                    .includesValue(
                                                            (BytesVector) filter.keys()
                                                                    .getColumn(0),
                                                            0))
                    ? first
                    : new Union(probes);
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
