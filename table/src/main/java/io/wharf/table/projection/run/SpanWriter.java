package io.wharf.table.projection.run;

import io.wharf.data.SqlType;
import io.wharf.data.vector.Indexes;
import io.wharf.data.vector.RowBatch;
import io.wharf.table.proto.ObjectReference;
import io.wharf.table.proto.ProjectionPart;
import io.wharf.table.proto.ProjectionSpan;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Writes the totals of adjacent parts of one series, so that a query reads a logarithmic number of pages for them. A unit is a part or
 * a span. Whenever a run ends with four units of equally many parts, those get a span. One thread uses it once.
 */
final class SpanWriter {
    private static final int UNITS_PER_SPAN = 4;

    /** The parts from index {@code first} to {@code last}. */
    private record Unit(int first, int last) {
        int countParts() {
            return last - first + 1;
        }
    }

    private final RunLayout layout;
    private final PageLoader loader;
    private final List<Part> parts;

    /** The new spans, each after those that it contains. */
    private final List<Unit> newSpans = new ArrayList<>();

    private SpanWriter(PartUploader uploader, List<ProjectionPart> descriptors) {
        layout = uploader.layout();
        loader = new PageLoader(layout, uploader.scope().storage().getPageReader(), null);
        parts = descriptors.stream()
                .map(part -> new Part(part, part.getEntryCount(), null))
                .toList();
    }

    /** Returns {@code newParts}, which follow {@code earlierParts} in their run, with their spans. */
    static List<ProjectionPart> addSpans(
            PartUploader uploader, List<ProjectionPart> earlierParts, List<ProjectionPart> newParts) {
        SpanWriter writer = new SpanWriter(
                uploader,
                Stream.concat(earlierParts.stream(), newParts.stream()).toList());
        writer.findNewSpans(earlierParts.size());
        if (writer.newSpans.isEmpty()) {
            return newParts;
        }
        Map<Unit, ProjectionSpan.Builder> spans = new LinkedHashMap<>();
        ObjectReference object = uploader.uploadPages(pages -> writer.writeSpans(pages, spans));
        List<ProjectionPart.Builder> builders =
                newParts.stream().map(ProjectionPart::toBuilder).toList();
        spans.forEach(
                (unit, span) -> builders.get(unit.last - earlierParts.size()).addSpans(span.setObject(object)));
        return builders.stream().map(ProjectionPart.Builder::build).toList();
    }

    /** Returns whether {@code span} starts with {@code part}, and all entries of that remain. A run loses only a series' first entries. */
    static boolean startsSpan(ProjectionPart part, ProjectionSpan span) {
        return part.getChecksumSeed() == span.getFirstChecksumSeed() && part.getFirstOrdinal() == 0;
    }

    private void findNewSpans(int firstNewIndex) {
        List<Unit> units = new ArrayList<>();
        for (int index = firstNewIndex - 1; index >= 0; index = units.getFirst().first - 1) {
            units.addFirst(findLongestUnit(index));
            if (!isOneSeries(units.getFirst().first, firstNewIndex - 1)) {
                break;
            }
        }
        for (int index = firstNewIndex; index < parts.size(); index++) {
            units.add(new Unit(index, index));
            while (units.size() >= UNITS_PER_SPAN) {
                List<Unit> tail = units.subList(units.size() - UNITS_PER_SPAN, units.size());
                Unit span = new Unit(tail.getFirst().first, index);
                if (!isOneSeries(span.first, index)
                        || tail.stream().anyMatch(unit -> UNITS_PER_SPAN * unit.countParts() != span.countParts())) {
                    break;
                }
                tail.clear();
                units.add(span);
                newSpans.add(span);
            }
        }
    }

    private Unit findLongestUnit(int last) {
        for (ProjectionSpan span :
                parts.get(last).getDescriptor().getSpansList().reversed()) {
            int first = last + 1 - span.getPartCount();
            if (first >= 0 && startsSpan(parts.get(first).getDescriptor(), span)) {
                return new Unit(first, last);
            }
        }
        return new Unit(last, last);
    }

    private boolean isOneSeries(int first, int last) {
        Part lastPart = parts.get(last);
        return !lastPart.getDescriptor().getHasNullTimes()
                && layout.comparePrefixes(parts.get(first).getKeyBounds(layout), 0, lastPart.getKeyBounds(layout), 1)
                        == 0;
    }

    private void writeSpans(PageWriter pages, Map<Unit, ProjectionSpan.Builder> spans) {
        for (Unit unit : newSpans) {
            spans.put(
                    unit,
                    ProjectionSpan.newBuilder()
                            .setPartCount(unit.countParts())
                            .setFirstChecksumSeed(
                                    parts.get(unit.first).getDescriptor().getChecksumSeed())
                            .setEntryCount(parts.subList(unit.first, unit.last + 1).stream()
                                    .mapToLong(Part::getEndOrdinal)
                                    .sum())
                            .setChecksumSeed(pages.getChecksumSeed()));
        }
        for (int grouping = 0; grouping < layout.getGroupings().size(); grouping++) {
            Map<Unit, Optional<RowBatch>> newTotals = new HashMap<>();
            for (Map.Entry<Unit, ProjectionSpan.Builder> span : spans.entrySet()) {
                Optional<RowBatch> totals = computeTotals(span.getKey(), grouping, newTotals);
                newTotals.put(span.getKey(), totals);
                PageWriter.Location page = totals.map(pages::writePage).orElse(new PageWriter.Location(0, 0));
                span.getValue().addPageOffsets(page.offset()).addPageLengths(page.length());
            }
        }
    }

    /** Returns empty if a unit of {@code span} has no totals, or the result is too large. It removes those units from {@code newTotals}. */
    private Optional<RowBatch> computeTotals(Unit span, int grouping, Map<Unit, Optional<RowBatch>> newTotals) {
        List<Integer> groupColumns = layout.getGroupings().get(grouping);
        Totals totals = new Totals(layout, groupColumns, layout.getAggregates());
        Totals.Mapping mapping = totals.createMapping(groupColumns, layout.getAggregates());
        int unitLength = span.countParts() / UNITS_PER_SPAN;
        for (int first = span.first; first <= span.last; first += unitLength) {
            Unit unit = new Unit(first, first + unitLength - 1);
            Optional<RowBatch> rows = newTotals.containsKey(unit)
                    ? newTotals.remove(unit)
                    : unitLength == 1
                            ? readPartTotals(parts.get(first), grouping, mapping.types())
                            : readSpanTotals(unit, grouping, mapping.types());
            rows.ifPresent(batch -> totals.addTotals(batch::getColumn, mapping, 0, batch.rowCount(), 0, batch, 0));
            if (rows.isEmpty() || totals.getSizeBytes() > CellBuilder.MAX_TOTALS_BYTES) {
                return Optional.empty();
            }
        }
        return Optional.of(totals.buildBatch());
    }

    private Optional<RowBatch> readPartTotals(Part part, int grouping, List<SqlType> types) {
        Node root = loader.loadChild(part, part.getRoot()).getNode(part.getRoot());
        if (root.cellFirstOrdinals.length == 0
                || root.cellEndOrdinals[0] - root.cellFirstOrdinals[0] != part.getEndOrdinal()
                || root.getTotalsRowCount(0, grouping) == 0) {
            return Optional.empty();
        }
        int firstRow = root.getFirstTotalsRow(0, grouping);
        int[] rows = Indexes.createRange(firstRow, firstRow + root.getTotalsRowCount(0, grouping));
        return Optional.of(loadRows(loader.requestPage(part, root.getTotalsPage(0, grouping)), types)
                .gather(rows, rows.length));
    }

    private Optional<RowBatch> readSpanTotals(Unit unit, int grouping, List<SqlType> types) {
        return parts.get(unit.last).getDescriptor().getSpansList().stream()
                .filter(span -> span.getPartCount() == unit.countParts() && span.getPageLengths(grouping) > 0)
                .findFirst()
                .map(span -> loadRows(loader.requestSpan(span, grouping), types));
    }

    private RowBatch loadRows(PageLoader.Request request, List<SqlType> types) {
        loader.loadPages();
        return request.getColumns(types).getLeadingColumns(types.size());
    }
}
