package io.wharf.executor.bulk;

import io.wharf.data.vector.RowStream;
import io.wharf.executor.ExecutionContext;
import io.wharf.executor.PhysicalPlan;
import io.wharf.executor.QueryExecutor;
import io.wharf.executor.QueryProfile;
import io.wharf.executor.explain.PlanText;
import io.wharf.executor.merge.RowProgram;
import io.wharf.sql.plan.Plan;
import io.wharf.table.DataFileCache;
import io.wharf.table.Segment;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Decodes and projects a paged table on all workers, which is several times faster than streaming it from DuckDB. */
record PageScanQuery(
        Plan.TableScan scan,
        RowProgram program,
        DataFileCache files,
        QueryExecutor executor,
        TaskStream.Workers workers)
        implements PhysicalPlan {
    @Override
    public @Nullable RowStream tryExecute(ExecutionContext context) {
        List<Segment> segments = listSegments(context);
        if (!SegmentColumns.allowRandomAccess(segments)) {
            return null;
        }
        return new TaskStream(
                new SourceScan(
                        segments,
                        new SegmentColumns(scan, files),
                        program.inputs(),
                        program.prepareProgram(executor, context)),
                workers,
                context.cancellation());
    }

    @Override
    public @Nullable List<String> tryExplain(ExecutionContext context) {
        return SegmentColumns.allowRandomAccess(listSegments(context)) ? List.of(getTitle()) : null;
    }

    @Override
    public @Nullable QueryProfile tryProfile(ExecutionContext context) {
        long startNanos = System.nanoTime();
        RowStream rows = tryExecute(context);
        if (rows == null) {
            return null;
        }
        long rowCount = QueryProfile.countRows(rows);
        return new QueryProfile(
                List.of(getTitle() + PlanText.formatMeasurement(rowCount, System.nanoTime() - startNanos)), rowCount);
    }

    private String getTitle() {
        return "Parallel page scan on " + scan.table().name();
    }

    private List<Segment> listSegments(ExecutionContext context) {
        return List.copyOf(context.snapshot().getTable(scan.table().id()).getSegments());
    }
}
