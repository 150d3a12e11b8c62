package io.wharf.sql.system;

import com.google.common.collect.Lists;
import io.wharf.data.ForeignKey;
import io.wharf.data.IndexDefinition;
import io.wharf.data.TableDefinition;
import io.wharf.data.TableReference;
import io.wharf.sql.parser.Keywords;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** What {@code pg_constraint} says about a foreign key. */
final class ForeignKeyRows {
    private ForeignKeyRows() {}

    /** Returns the result of {@code pg_get_constraintdef}. */
    static String formatDefinition(TableReference reference, String parentName) {
        ForeignKey key = reference.key();
        return "FOREIGN KEY " + formatColumns(reference.child(), key.columnIds()) + " REFERENCES " + parentName
                + formatColumns(reference.parent(), key.parentColumnIds())
                + (key.matchesFull() ? " MATCH FULL" : "")
                + (key.onUpdate() == ForeignKey.Action.NO_ACTION
                        ? ""
                        : " ON UPDATE " + key.onUpdate().getSql())
                + (key.onDelete() == ForeignKey.Action.NO_ACTION
                        ? ""
                        : " ON DELETE " + key.onDelete().getSql())
                + (key.resetColumnIds().isEmpty() ? "" : " " + formatColumns(reference.child(), key.resetColumnIds()))
                + switch (key.deferral()) {
                    case NOT_DEFERRABLE -> "";
                    case INITIALLY_IMMEDIATE -> " DEFERRABLE";
                    case INITIALLY_DEFERRED -> " DEFERRABLE INITIALLY DEFERRED";
                }
                + switch (key.state()) {
                    case VALID -> "";
                    case NOT_VALID -> " NOT VALID";
                    case NOT_ENFORCED -> " NOT ENFORCED";
                };
    }

    static void addColumns(TableReference reference, ObjectIdentifiers oids, Map<String, Object> row) {
        ForeignKey key = reference.key();
        row.put("contype", "f");
        row.put("condeferrable", key.deferral() != ForeignKey.Deferral.NOT_DEFERRABLE);
        row.put("condeferred", key.deferral() == ForeignKey.Deferral.INITIALLY_DEFERRED);
        row.put("conenforced", key.isEnforced());
        row.put("convalidated", key.state() == ForeignKey.State.VALID);
        row.put("conindid", getIndexOid(reference, oids));
        row.put("confrelid", oids.getRelationOid(reference.parent()));
        row.put("confupdtype", getCode(key.onUpdate()));
        row.put("confdeltype", getCode(key.onDelete()));
        row.put("confmatchtype", key.matchesFull() ? "f" : "s");
        row.put("connoinherit", true);
        row.put("conkey", Lists.transform(key.columnIds(), Integer::longValue));
        row.put("confkey", Lists.transform(key.parentColumnIds(), Integer::longValue));
        if (!key.resetColumnIds().isEmpty()) {
            row.put("confdelsetcols", Lists.transform(key.resetColumnIds(), Integer::longValue));
        }
    }

    static long getIndexOid(TableReference reference, ObjectIdentifiers oids) {
        IndexDefinition index = reference
                .parent()
                .findUniqueKey(reference.key().parentColumnIds())
                .orElseThrow();
        return index.kind() == IndexDefinition.Kind.PRIMARY_KEY
                ? oids.getPrimaryIndexOid(reference.parent())
                : oids.getIndexOid(reference.parent(), index);
    }

    private static String getCode(ForeignKey.Action action) {
        return switch (action) {
            case NO_ACTION -> "a";
            case RESTRICT -> "r";
            case CASCADE -> "c";
            case SET_NULL -> "n";
            case SET_DEFAULT -> "d";
        };
    }

    private static String formatColumns(TableDefinition table, List<Integer> columnIds) {
        return columnIds.stream()
                .map(id -> Keywords.quoteIdentifier(table.getColumnById(id).name()))
                .collect(Collectors.joining(", ", "(", ")"));
    }
}
