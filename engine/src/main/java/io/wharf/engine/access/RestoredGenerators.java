package io.wharf.engine.access;

import com.google.common.collect.Range;
import com.google.common.math.LongMath;
import io.wharf.commit.Generators;
import io.wharf.data.AccessKey;
import io.wharf.data.AccessList;
import io.wharf.data.ColumnDefinition;
import io.wharf.data.Generator;
import io.wharf.data.SchemaCatalog;
import io.wharf.data.SequenceDefinition;
import io.wharf.data.SqlType;
import io.wharf.data.TableDefinition;
import io.wharf.data.TypeKind;
import io.wharf.sql.parser.SequenceReferences;
import io.wharf.sql.system.RelationIndex;
import io.wharf.table.DatabaseSnapshot;
import io.wharf.table.IntegerExtremes;
import io.wharf.table.TableSnapshot;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * Advances the generators of a restored table beyond its values, and beyond the generators that they replace. Like {@code nextval},
 * that is not undone by a rollback.
 *
 * @param replacedCatalog the catalog before RESTORE TABLE
 * @param restoredCatalog the catalog after it
 */
public record RestoredGenerators(
        Generators generators, SchemaCatalog replacedCatalog, SchemaCatalog restoredCatalog, boolean isSuperuser) {
    /** The table {@code targetId} has received the rows of the table {@code pastId} of {@code past}. */
    public void advanceGenerators(long targetId, DatabaseSnapshot past, long pastId) {
        TableDefinition table = (TableDefinition) StatementChecker.getRelation(restoredCatalog, targetId);
        for (ColumnDefinition column : table.columns()) {
            findSequence(restoredCatalog, targetId, column.name())
                    .filter(sequence -> mayAdvance(sequence, targetId))
                    .ifPresent(sequence -> advanceGenerator(sequence, targetId, column, past, pastId));
        }
    }

    private void advanceGenerator(
            SequenceDefinition sequence, long targetId, ColumnDefinition column, DatabaseSnapshot past, long pastId) {
        Generator generator = sequence.createGenerator();
        Optional<SequenceDefinition> pastSequence = findSequence(past.getCatalog(), pastId, column.name());
        // A counter without a setval has only moved forward since the past version.
        if (generators.hasReset(generator)
                || pastSequence
                        .filter(earlier -> earlier.options().counterId() == generator.counterId())
                        .isEmpty()) {
            findLastRestoredValue(generator, past.getTable(pastId), column)
                    .ifPresent(value -> generators.advanceBeyond(generator, value));
        }
        // A sequence that has existed beside another one is not replaced by it.
        boolean hasExisted =
                RelationIndex.of(replacedCatalog).findSequence(sequence.id()).isPresent();
        findSequence(replacedCatalog, targetId, column.name())
                .filter(replaced -> replaced.id() == sequence.id() || !hasExisted)
                .filter(replaced -> replaced.isOwnedByTable(targetId)
                        || pastSequence
                                .filter(earlier -> earlier.name().equals(replaced.name()))
                                .isPresent())
                .map(SequenceDefinition::createGenerator)
                .filter(replaced -> replaced.counterId() != generator.counterId()
                        && Long.signum(replaced.increment()) == Long.signum(generator.increment()))
                .map(this::readLastValue)
                .filter(value -> value >= generator.minValue() && value <= generator.maxValue())
                .ifPresent(value -> generators.advanceBeyond(generator, value));
    }

    /** A value at the limit of {@code generator} or {@code column} is a marker, and is ignored unless it follows the other values. */
    static OptionalLong findLastRestoredValue(Generator generator, TableSnapshot table, ColumnDefinition column) {
        Range<Long> columnRange = getIntegerRange(column.type());
        long minValue = Math.max(generator.minValue(), columnRange.lowerEndpoint());
        long maxValue = Math.min(generator.maxValue(), columnRange.upperEndpoint());
        boolean ascends = generator.increment() > 0;
        long limit = ascends ? maxValue : minValue;
        OptionalLong extreme = IntegerExtremes.findExtreme(
                table, column.id(), ascends, ascends ? minValue : minValue + 1, ascends ? maxValue - 1 : maxValue);
        boolean reachesLimit = extreme.isPresent()
                && extreme.getAsLong() + generator.increment() == limit
                && IntegerExtremes.findExtreme(table, column.id(), ascends, limit, limit)
                        .isPresent();
        return reachesLimit ? OptionalLong.of(limit) : extreme;
    }

    /** Returns the range of the longs that fit {@code type}. */
    private static Range<Long> getIntegerRange(SqlType type) {
        Range<Long> fullRange = Range.closed(Long.MIN_VALUE, Long.MAX_VALUE);
        return switch (type.kind()) {
            case SMALLINT, INTEGER -> Range.closed(-Generator.getMaxValue(type) - 1, Generator.getMaxValue(type));
            case NUMERIC, VARCHAR, CHAR -> {
                int digitCount = Math.max(0, type.precision() - Math.max(0, type.scale()));
                if (type.precision() == SqlType.UNSPECIFIED || digitCount > SqlType.MAX_SHORT_NUMERIC_PRECISION) {
                    yield fullRange;
                }
                long maxValue = LongMath.pow(10, digitCount) - 1;
                // In a string, the minus sign takes one character.
                yield Range.closed(type.kind() == TypeKind.NUMERIC ? -maxValue : -maxValue / 10, maxValue);
            }
            default -> fullRange;
        };
    }

    private long readLastValue(Generator generator) {
        Generator.State state = generators.readState(generator);
        return LongMath.saturatedSubtract(state.lastValue(), state.isCalled() ? 0 : Long.signum(generator.increment()));
    }

    /** Returns the sequence whose values the column {@code columnName} takes unchanged. */
    static Optional<SequenceDefinition> findSequence(SchemaCatalog catalog, long tableId, String columnName) {
        if (!(catalog.findRelation(tableId).orElse(null) instanceof TableDefinition table)) {
            return Optional.empty();
        }
        RelationIndex relations = RelationIndex.of(catalog);
        return table.columns().stream()
                .filter(column -> column.name().equals(columnName))
                .findFirst()
                .flatMap(column -> table.findIdentity(column)
                        .map(identity -> relations.getSequence(table, identity))
                        .or(() -> SequenceReferences.findPlainDefaultId(
                                        column.withDefaultSql(catalog.findDefaultSql(column)))
                                .flatMap(relations::findSequence)));
    }

    /** The values in a table must not exhaust a counter that another owner depends on, except through a copy of that table. */
    private boolean mayAdvance(SequenceDefinition sequence, long tableId) {
        long counterId = sequence.options().counterId();
        return isSuperuser
                || RelationIndex.of(restoredCatalog).getSequences().stream()
                        .filter(other -> other.options().counterId() == counterId)
                        .map(other -> other.owningColumn() instanceof SequenceDefinition.OwningColumn(long id, int _)
                                ? id
                                : other.id())
                        .allMatch(id -> findOwner(id).equals(findOwner(tableId)) || isCopy(id, tableId, counterId));
    }

    private boolean isCopy(long relationId, long sourceTableId, long counterId) {
        return restoredCatalog.findRelation(relationId).orElse(null) instanceof TableDefinition table
                && table.identities().stream()
                        .anyMatch(identity ->
                                identity.counterId() == counterId && identity.sourceTableId() == sourceTableId);
    }

    private Optional<String> findOwner(long relationId) {
        return Optional.ofNullable(restoredCatalog.getAccessLists().get(new AccessKey.Relation(relationId)))
                .map(AccessList::owner);
    }
}
