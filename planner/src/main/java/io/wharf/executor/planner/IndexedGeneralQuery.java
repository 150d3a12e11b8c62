package io.wharf.executor.planner;

import com.google.common.base.Suppliers;
import io.wharf.data.vector.RowBatch;
import io.wharf.data.vector.RowStream;
import io.wharf.executor.ExecutionContext;
import io.wharf.executor.PhysicalPlan;
import io.wharf.executor.PreparedQuery;
import io.wharf.executor.QueryProfile;
import io.wharf.executor.local.LocalExecutor;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Plans;
import io.wharf.table.TableSnapshot;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A query of the general executor. Of a table that exceeds the block cache, it reads only the rows that the local executor finds by an index, if it can. */
final class IndexedGeneralQuery implements PreparedQuery {
    /** A typical stored size of one value. */
    private static final int BYTES_PER_VALUE = 4;

    private record LocalInput(
            IndexedScans.Input input, @Nullable PhysicalPlan plan) {}

    private record Variant(List<LocalInput> inputs, Supplier<PreparedQuery> query) {}

    private record Run(PreparedQuery query, ExecutionContext context, List<LocalInput> inputs) {
        List<String> describeInputs(List<String> lines) {
            return Stream.concat(
                            lines.stream(),
                            inputs.stream()
                                    .map(local -> "Rows from an index: "
                                            + local.input.table().name()))
                    .toList();
        }
    }

    private final Plan plan;
    private final LocalExecutor local;
    private final Function<Plan, PreparedQuery> prepareGeneral;
    private final Supplier<PreparedQuery> wholeQuery;
    private final Set<Long> tableIds = new HashSet<>();
    private final Map<Set<Long>, Variant> variantsByLargeTableIds = new ConcurrentHashMap<>();

    IndexedGeneralQuery(Plan plan, LocalExecutor local, Function<Plan, PreparedQuery> prepareGeneral) {
        this.plan = plan;
        this.local = local;
        this.prepareGeneral = prepareGeneral;
        this.wholeQuery = Suppliers.memoize(() -> prepareGeneral.apply(plan));
        Plans.forEachNode(plan, node -> {
            if (node instanceof Plan.TableScan scan) {
                tableIds.add(scan.table().id());
            }
        });
    }

    @Override
    public RowStream execute(ExecutionContext context) {
        Run run = readInputs(context);
        return run.query.execute(run.context);
    }

    @Override
    public List<String> explainPlan(ExecutionContext context) {
        Run run = readInputs(context);
        return run.describeInputs(run.query.explainPlan(run.context));
    }

    @Override
    public QueryProfile profileRun(ExecutionContext context) {
        Run run = readInputs(context);
        QueryProfile profile = run.query.profileRun(run.context);
        return new QueryProfile(run.describeInputs(profile.lines()), profile.rowCount());
    }

    private Run readInputs(ExecutionContext context) {
        Set<Long> largeTableIds = tableIds.stream()
                .filter(id -> isLarge(context.snapshot().getTable(id)))
                .collect(Collectors.toSet());
        if (largeTableIds.isEmpty() || PhysicalPlanner.requiresGeneralExecutor(context)) {
            return new Run(wholeQuery.get(), context, List.of());
        }
        Variant variant = variantsByLargeTableIds.computeIfAbsent(largeTableIds, this::compileVariant);
        Map<String, List<RowBatch>> rowsByName = new HashMap<>();
        for (LocalInput input : variant.inputs) {
            RowStream rows = input.plan == null ? null : input.plan.tryExecute(context);
            if (rows == null) {
                return new Run(wholeQuery.get(), context, List.of());
            }
            rowsByName.put(input.input.name(), rows.readAllBatches(Long.MAX_VALUE));
        }
        return new Run(
                variant.query.get(),
                context.withInputs(name -> Objects.requireNonNullElseGet(
                        rowsByName.get(name), () -> context.inputs().apply(name))),
                variant.inputs);
    }

    private boolean isLarge(TableSnapshot table) {
        return table.getRowCount() * table.getDefinition().columns().size() * BYTES_PER_VALUE
                > local.getBlockCacheBytes();
    }

    private Variant compileVariant(Set<Long> largeTableIds) {
        IndexedScans scans = new IndexedScans(plan, table -> largeTableIds.contains(table.id()));
        // A query with input relations runs on one node, so one that scans another large table stays whole.
        if (Plans.containsNode(
                scans.getPlan(),
                node -> node instanceof Plan.TableScan scan
                        && largeTableIds.contains(scan.table().id()))) {
            return new Variant(List.of(), wholeQuery);
        }
        return new Variant(
                scans.getInputs().stream()
                        .map(input -> new LocalInput(input, local.compileQuery(input.query())))
                        .toList(),
                Suppliers.memoize(() -> prepareGeneral.apply(scans.getPlan())));
    }
}
