package io.wharf.table.reference;

import com.google.common.collect.Lists;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.ColumnDefinition;
import io.wharf.data.ForeignKey;
import io.wharf.data.TableReference;
import io.wharf.data.format.TextFormat;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.RowBatch;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The violations of foreign keys, with PostgreSQL's messages. */
public final class ReferenceErrors {
    private ReferenceErrors() {}

    static WharfException createMissingParentError(TableReference reference, List<@Nullable String> key) {
        return new WharfException(
                        SqlState.FOREIGN_KEY_VIOLATION,
                        "insert or update on table \"%s\" violates foreign key constraint \"%s\""
                                .formatted(
                                        reference.child().name(),
                                        reference.key().name()))
                .withSubject(createSubject(reference))
                .withDetail(
                        key.contains(null)
                                ? "MATCH FULL does not allow mixing of null and nonnull key values."
                                : "%s is not present in table \"%s\"."
                                        .formatted(
                                                describeKey(reference.getChildColumns(), key),
                                                reference.parent().name()));
    }

    /** The first row of {@code keys} is the parent's key that a child row still has. */
    public static WharfException createReferencedKeyError(
            TableReference reference, RowBatch keys, ForeignKey.Action action) {
        boolean restricts = action == ForeignKey.Action.RESTRICT;
        return new WharfException(
                        restricts ? SqlState.RESTRICT_VIOLATION : SqlState.FOREIGN_KEY_VIOLATION,
                        "update or delete on table \"%s\" violates %sforeign key constraint \"%s\" on table \"%s\""
                                .formatted(
                                        reference.parent().name(),
                                        restricts ? "RESTRICT setting of " : "",
                                        reference.key().name(),
                                        reference.child().name()))
                .withSubject(createSubject(reference))
                .withDetail("%s is %sreferenced from table \"%s\"."
                        .formatted(
                                describeKey(reference.getParentColumns(), formatValues(keys, 0)),
                                restricts ? "" : "still ",
                                reference.child().name()));
    }

    public static List<@Nullable String> formatValues(RowBatch keys, int row) {
        List<@Nullable String> texts = new ArrayList<>();
        for (ColumnVector column : keys.columns()) {
            Object value = column.getValue(row);
            texts.add(value == null ? null : TextFormat.formatValue(value, column.getType(), ZoneOffset.UTC));
        }
        return texts;
    }

    private static WharfException.Subject createSubject(TableReference reference) {
        return new WharfException.Subject(
                reference.child().schemaName(),
                reference.child().name(),
                null,
                reference.key().name());
    }

    private static String describeKey(List<ColumnDefinition> columns, List<@Nullable String> values) {
        return "Key (%s)=(%s)"
                .formatted(
                        String.join(", ", Lists.transform(columns, ColumnDefinition::name)), String.join(", ", values));
    }
}
