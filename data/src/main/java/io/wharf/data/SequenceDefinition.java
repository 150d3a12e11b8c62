package io.wharf.data;

import com.google.common.hash.Hashing;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A sequence. An implicit one is not stored: it describes the {@link Identity} of its owning column.
 *
 * @param owningColumn the column with which the sequence is dropped
 */
public record SequenceDefinition(
        long id,
        String schemaName,
        String name,
        Options options,
        @Nullable OwningColumn owningColumn,
        boolean implicit,
        Map<Integer, String> comments)
        implements RelationDefinition {
    private static final List<ColumnDefinition> COLUMNS = List.of(
            new ColumnDefinition(1, "last_value", SqlType.BIGINT, true),
            new ColumnDefinition(2, "log_cnt", SqlType.BIGINT, true),
            new ColumnDefinition(3, "is_called", SqlType.BOOLEAN, true));

    /** See {@link Identity} for {@code counterId}, {@code start} and {@code restart}. */
    public record Options(
            SqlType type, long counterId, long start, long restart, long increment, long minValue, long maxValue) {
        public Options withCounter(long newCounterId, long newRestart) {
            return new Options(type, newCounterId, start, newRestart, increment, minValue, maxValue);
        }
    }

    public record OwningColumn(long tableId, int columnId) {}

    public static SequenceDefinition describeIdentity(TableDefinition table, Identity identity, String name) {
        // Stored defaults refer to this id, so its formula is part of the format. The stored sequence of a former
        // serial column keeps
        // the id, so that of an identity on the same column must differ.
        long id = Hashing.murmur3_128()
                        .newHasher()
                        .putLong(table.id())
                        .putInt(identity.kind() == Identity.Kind.SERIAL ? identity.columnId() : -identity.columnId())
                        .hash()
                        .asLong()
                >>> 1;
        SqlType type = table.getColumnById(identity.columnId()).type();
        return new SequenceDefinition(
                id,
                table.schemaName(),
                name,
                new Options(
                        type,
                        identity.counterId(),
                        identity.start(),
                        identity.restart(),
                        identity.increment(),
                        1,
                        Generator.getMaxValue(type)),
                new OwningColumn(table.id(), identity.columnId()),
                true,
                Map.of());
    }

    @Override
    public List<ColumnDefinition> columns() {
        return COLUMNS;
    }

    public boolean isOwnedByTable(long tableId) {
        return owningColumn != null && owningColumn.tableId == tableId;
    }

    public Generator createGenerator() {
        return new Generator(
                options.counterId,
                options.restart,
                options.increment,
                options.minValue,
                options.maxValue,
                "sequence \"" + name + "\"");
    }

    public SequenceDefinition withOptions(Options newOptions, @Nullable OwningColumn newOwningColumn) {
        return new SequenceDefinition(id, schemaName, name, newOptions, newOwningColumn, implicit, comments);
    }

    /** Returns the stored sequence that continues this implicit one. */
    public SequenceDefinition toStored() {
        return new SequenceDefinition(id, schemaName, name, options, owningColumn, false, comments);
    }

    @Override
    public SequenceDefinition withComments(Map<Integer, String> newComments) {
        return new SequenceDefinition(id, schemaName, name, options, owningColumn, implicit, newComments);
    }

    @Override
    public SequenceDefinition withName(String newSchemaName, String newName) {
        return new SequenceDefinition(id, newSchemaName, newName, options, owningColumn, implicit, comments);
    }
}
