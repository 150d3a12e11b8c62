package io.wharf.engine.write;

import io.wharf.data.SqlType;
import io.wharf.data.vector.RowBatch;
import io.wharf.data.vector.RowStream;
import io.wharf.engine.admission.WriteReservation;
import io.wharf.executor.PreparedQuery;
import io.wharf.executor.QueryExecutor;
import io.wharf.sql.command.Write;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Plans;
import io.wharf.table.DatabaseSnapshot;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Runs {@link Write#keyRestricted} in time that depends on the number of keys, by looking up the rows of its other inputs. */
final class RestrictedQuery {
    private static final String SITE_NAME_PREFIX = "site_";

    /** {@code probeQuery} is null if the probe values are the keys, or if the site has no keys. */
    private record Input(
            String name, SiteRows rows, @Nullable PreparedQuery probeQuery, List<SqlType> probeTypes) {}

    private final StatementScope scope;
    private final List<Input> inputs = new ArrayList<>();
    private final PreparedQuery query;
    private final boolean changesEverySourceKey;

    RestrictedQuery(Write write, QueryExecutor executor, StatementScope scope, WriteReservation reservation) {
        this.scope = scope;
        IndexSites sites = new IndexSites(write);
        Plan plan = Objects.requireNonNull(write.keyRestricted());
        Plan body = plan instanceof Plan.With with ? with.input() : plan;
        changesEverySourceKey = sites.isIndependent(sites.getRestriction().input())
                && yieldsChangeForEachRow(body, sites.getRestriction());
        for (IndexSite site : sites.listSites()) {
            String name = SITE_NAME_PREFIX + inputs.size();
            List<Expression> probes = Objects.requireNonNullElse(site.probes(), List.of());
            inputs.add(new Input(
                    name,
                    new SiteRows(site, executor, scope, reservation),
                    probes.isEmpty() ? null : executor.prepareQuery(projectProbes(sites.getRestriction(), probes)),
                    probes.stream().map(Expression::type).toList()));
            body = Plans.rewrite(
                    body, node -> node.equals(site.input()) ? new Plan.InputRelation(name, node.outputs()) : node);
        }
        query = executor.prepareQuery(sites.addCommonTables(body));
    }

    /** Returns whether each source row yields a change whatever the target holds, so that a key without one has no source row. */
    boolean changesEverySourceKey() {
        return changesEverySourceKey;
    }

    /** {@code snapshot} needs to have only the target rows with {@code keys}. */
    RowStream computeChanges(RowBatch keys, DatabaseSnapshot snapshot) {
        Map<String, List<RowBatch>> keyRelation = Map.of(Write.RESTRICTED_KEYS_NAME, List.of(keys));
        Map<String, List<RowBatch>> relations = new HashMap<>(keyRelation);
        for (Input input : inputs) {
            RowBatch probes = input.probeQuery == null
                    ? keys
                    : RowBatch.concatenate(
                            input.probeTypes,
                            input.probeQuery
                                    .execute(scope.createContext(snapshot, keyRelation))
                                    .readAllBatches());
            relations.put(input.name, input.rows.findRows(probes, snapshot));
        }
        return query.execute(scope.createContext(snapshot, relations));
    }

    private static Plan projectProbes(Plan targetRows, List<Expression> probes) {
        return new Plan.Project(
                targetRows,
                IntStream.range(0, probes.size())
                        .mapToObj(index -> new Plan.Assignment(
                                SiteRows.createSymbol(index, probes.get(index).type()), probes.get(index)))
                        .toList());
    }

    private static boolean yieldsChangeForEachRow(Plan plan, Plan source) {
        return switch (plan) {
            case Plan.Project project -> yieldsChangeForEachRow(project.input(), source);
            case Plan.Join join ->
                join.kind() == Plan.JoinKind.LEFT && join.left().equals(source);
            default -> false;
        };
    }
}
