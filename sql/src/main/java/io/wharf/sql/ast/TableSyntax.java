package io.wharf.sql.ast;

import io.wharf.data.SqlType;
import io.wharf.sql.plan.Plan;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An item of a FROM clause. */
public sealed interface TableSyntax {
    record Alias(String name, List<Identifier> columnNames) {}

    record NamedTable(QualifiedName name, @Nullable Alias alias) implements TableSyntax {
        public String getVisibleName() {
            return alias == null ? name.getLastPart() : alias.name();
        }
    }

    /** A table AS OF {@code point}, which is a version or a time. */
    record PastTable(
            QualifiedName name,
            boolean isVersion,
            ExpressionSyntax point,
            @Nullable Alias alias) implements TableSyntax {}

    /** The changes of a table from {@code start} to {@code end}, or to the snapshot if that is null. Both have the table's name. */
    record ChangedTable(
            PastTable start,
            @Nullable PastTable end,
            boolean isAppendOnly,
            @Nullable Alias alias) implements TableSyntax {}

    record DerivedTable(
            QuerySyntax query, boolean lateral, @Nullable Alias alias) implements TableSyntax {}

    record FunctionTable(
            ExpressionSyntax.FunctionCall call,
            boolean withOrdinality,
            @Nullable Alias alias) implements TableSyntax {}

    /** A cross join has no {@code condition} and no {@code usingColumns}, and is not {@code natural}. */
    record JoinedTable(
            Plan.JoinKind kind,
            TableSyntax left,
            TableSyntax right,
            @Nullable ExpressionSyntax condition,
            List<Identifier> usingColumns,
            boolean natural)
            implements TableSyntax {}

    /**
     * {@code jsonb_to_recordset}, {@code json_populate_record} or the like.
     *
     * @param rowTypeName the relation whose columns the records have; if null, those are the columns of {@code alias} with {@code columnTypes}
     */
    record JsonRecords(
            String functionName,
            ExpressionSyntax json,
            @Nullable QualifiedName rowTypeName,
            List<SqlType> columnTypes,
            boolean withOrdinality,
            @Nullable Alias alias)
            implements TableSyntax {}

    record SampledTable(
            TableSyntax table,
            ExpressionSyntax percentage,
            @Nullable ExpressionSyntax seed) implements TableSyntax {}

    record AliasedJoin(TableSyntax join, Alias alias) implements TableSyntax {}
}
