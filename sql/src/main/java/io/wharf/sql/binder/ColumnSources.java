package io.wharf.sql.binder;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import io.wharf.data.RelationDefinition;
import io.wharf.data.SchemaCatalog;
import io.wharf.sql.command.ResultColumn;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Symbol;
import io.wharf.sql.system.ObjectIdentifiers;
import java.util.Map;
import java.util.stream.Collectors;

/** Names the table columns behind the result of a query on one table, through which a driver can update its rows. */
final class ColumnSources {
    /** Assigning the OIDs visits all relations, so it is done once for each catalog. */
    private static final LoadingCache<SchemaCatalog, Map<Long, Long>> OIDS_BY_CATALOG =
            CacheBuilder.newBuilder().weakKeys().maximumSize(64).build(CacheLoader.from(ColumnSources::assignOids));

    private ColumnSources() {}

    static ResultColumn describeColumn(BindContext context, Plan query, Symbol symbol, String name) {
        ResultColumn computed = new ResultColumn(name, symbol.type());
        return switch (query) {
            case Plan.TableScan scan
            when scan.columns().contains(symbol)
                    && context.getRelations().getScannedRelations().stream()
                            .anyMatch(relation -> relation.id() == scan.table().id()) -> {
                Long tableOid = OIDS_BY_CATALOG
                        .getUnchecked(context.getEnvironment().catalog())
                        .get(scan.table().id());
                int columnNumber = scan.table()
                        .columns()
                        .get(scan.columns().indexOf(symbol))
                        .id();
                yield tableOid == null
                        ? computed
                        : new ResultColumn(name, symbol.type(), computed.modifiers(), tableOid, columnNumber);
            }
            case Plan.Project project -> {
                for (Plan.Assignment assignment : project.assignments()) {
                    if (assignment.symbol().equals(symbol)
                            && assignment.expression() instanceof Expression.Column source) {
                        yield describeColumn(context, project.input(), source.symbol(), name);
                    }
                }
                yield computed;
            }
            case Plan.PassThrough node -> describeColumn(context, node.input(), symbol, name);
            default -> computed;
        };
    }

    /** Returns the OID of each relation id. */
    private static Map<Long, Long> assignOids(SchemaCatalog catalog) {
        ObjectIdentifiers identifiers = new ObjectIdentifiers(catalog);
        return catalog.getRelations().stream()
                .collect(Collectors.toMap(RelationDefinition::id, identifiers::getRelationOid));
    }
}
