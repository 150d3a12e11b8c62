package io.wharf.executor.local.scan;

import io.wharf.table.index.IndexReader;
import io.wharf.table.run.EntryBuffer;
import io.wharf.table.run.KeyFields;
import io.wharf.table.run.KeySpan;
import io.wharf.table.run.KeyWriter;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The part of a stored index that holds all rows that one execution of a scan needs.
 *
 * @param prefixes the possible values of the first {@code equalFieldCount} fields
 * @param hasRange whether {@code spans} restrict the next field too, to values other than NULL
 * @param isNarrowed whether {@code spans} may have fewer rows than the table
 */
record IndexSearch(
        IndexAccess access,
        IndexReader reader,
        List<byte[]> prefixes,
        int equalFieldCount,
        List<KeySpan> spans,
        boolean hasRange,
        boolean isNarrowed) {
    /** Puts first the searches that are likely to yield the fewest rows. */
    static final Comparator<IndexSearch> BY_SELECTIVITY = Comparator.comparingInt(IndexSearch::equalFieldCount)
            .thenComparing(IndexSearch::hasRange)
            .thenComparing(search -> search.access.isPartial())
            .reversed();

    /** Returns whether this has all rows of {@code other}, which searches for the same values of the same keys, or of more. */
    boolean includesRows(IndexSearch other) {
        int fieldCount = equalFieldCount + (hasRange ? 1 : 0);
        return !access.isPartial()
                && equalFieldCount <= other.equalFieldCount
                && fieldCount <= other.equalFieldCount + (other.hasRange ? 1 : 0)
                && access.listKeys(fieldCount).equals(other.access.listKeys(fieldCount));
    }

    /** Returns null if there are more than {@code maxEntryCount}. A row for which the index's expressions fail is always a candidate. */
    @Nullable
    EntryBuffer findRows(long maxEntryCount) {
        return reader.findRows(
                KeySpan.normalizeSpans(Stream.concat(spans.stream(), Stream.of(KeySpan.FAILURES))
                        .toList()),
                maxEntryCount);
    }

    /** Returns a scan in which no row of a later batch sorts before, or ties with, one of an earlier batch. Returns null if the index has another order. */
    IndexReader.@Nullable OrderedScan tryOpenOrderedScan(List<SortField> order) {
        List<SortField> varying =
                order.stream().filter(field -> !isConstant(field)).toList();
        if (varying.isEmpty()) {
            return isNarrowed && hasNoFailures() ? reader.openOrderedScan(spans, 0, false) : null;
        }
        SortField first = varying.getFirst();
        if (prefixes.size() != 1
                || prefixes.getFirst().length >= KeyFields.PREFIX_BYTES
                || access.findKey(first.expression()) != equalFieldCount
                || !hasNoFailures()) {
            return null;
        }
        int fieldCount = equalFieldCount + 1;
        for (SortField field : varying.subList(1, varying.size())) {
            if (access.findKey(field.expression()) != fieldCount
                    || field.descending() != first.descending()
                    || (access.isNullable(fieldCount) && field.nullsFirst() != field.descending())) {
                break;
            }
            fieldCount++;
        }
        return reader.openOrderedScan(
                hasRange ? spans : listSpansAroundNull(first.nullsFirst()), fieldCount, first.descending());
    }

    private boolean isConstant(SortField field) {
        int keyIndex = access.findKey(field.expression());
        return prefixes.size() == 1 && keyIndex >= 0 && keyIndex < equalFieldCount;
    }

    private boolean hasNoFailures() {
        return reader.findRows(List.of(KeySpan.FAILURES), 0) != null;
    }

    private List<KeySpan> listSpansAroundNull(boolean nullsFirst) {
        byte[] prefix = prefixes.getFirst();
        KeySpan values = KeySpan.createUpToNull(prefix, prefix);
        KeySpan nulls = KeySpan.createForPrefix(
                new KeyWriter().appendFields(prefix).appendNull().copyKey());
        return nullsFirst ? List.of(nulls, values) : List.of(values, nulls);
    }
}
