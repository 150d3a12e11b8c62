package io.wharf.engine.access;

import com.google.common.math.LongMath;
import io.wharf.commit.Generators;
import io.wharf.data.ColumnDefinition;
import io.wharf.data.Generator;
import io.wharf.data.Identity;
import io.wharf.data.SchemaCatalog;
import io.wharf.data.SchemaChange;
import io.wharf.data.SequenceDefinition;
import io.wharf.data.TableDefinition;
import io.wharf.sql.parser.SequenceReferences;
import io.wharf.sql.system.ObjectNames;
import io.wharf.sql.system.RelationIndex;
import io.wharf.table.DatabaseSnapshot;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Predicate;
import java.util.stream.LongStream;

/**
 * Keeps the clone of a past version from generating a value that it already has, after a reset of a sequence. A sequence that has not
 * reached the cloned values stays where it is, and the clone gets its own.
 */
public final class PastCloneGenerators {
    /** The clone has the rows of the table {@code tableId} of {@code snapshot}. */
    public record Source(DatabaseSnapshot snapshot, long tableId) {}

    private final Generators generators;
    private final SchemaCatalog catalog;
    private final Source source;
    private final Predicate<SequenceDefinition> canAdvance;
    private final Map<Long, SequenceDefinition> newSequencesById = new LinkedHashMap<>();

    /** {@code canAdvance} tells whether the user may call {@code nextval} on a sequence of {@code catalog}. */
    PastCloneGenerators(
            Generators generators, SchemaCatalog catalog, Source source, Predicate<SequenceDefinition> canAdvance) {
        this.generators = generators;
        this.catalog = catalog;
        this.source = source;
        this.canAdvance = canAdvance;
    }

    /** Returns {@code changes}, which create the clone and its sequences, with generators that follow the cloned values. */
    List<SchemaChange> skipClonedValues(List<SchemaChange> changes) {
        List<SchemaChange> result = new ArrayList<>();
        for (SchemaChange change : changes) {
            if (change instanceof SchemaChange.CreateRelation(SequenceDefinition sequence)) {
                newSequencesById.put(sequence.id(), sequence);
            }
        }
        for (SchemaChange change : changes) {
            if (change instanceof SchemaChange.CreateRelation(TableDefinition clone)) {
                result.add(new SchemaChange.CreateRelation(replaceSequences(replaceIdentities(clone))));
            } else if (!(change instanceof SchemaChange.CreateRelation(SequenceDefinition _))) {
                result.add(change);
            }
        }
        newSequencesById.values().forEach(sequence -> result.add(new SchemaChange.CreateRelation(sequence)));
        return result;
    }

    private TableDefinition replaceIdentities(TableDefinition clone) {
        List<Identity> identities = new ArrayList<>();
        for (Identity identity : clone.identities()) {
            ColumnDefinition column = clone.getColumnById(identity.columnId());
            OptionalLong restart = planRestart(identity.createGenerator(column), List.of(column), false, true);
            identities.add(
                    restart.isEmpty()
                            ? identity
                            : identity.withCounter(
                                            SharedGenerators.deriveCounterId(identity.counterId(), clone.id()),
                                            restart.getAsLong())
                                    .withSource(0, false));
        }
        return clone.withIdentities(identities);
    }

    private TableDefinition replaceSequences(TableDefinition clone) {
        Map<Long, List<ColumnDefinition>> columnsBySequenceId = new LinkedHashMap<>();
        for (ColumnDefinition column : clone.columns()) {
            if (clone.findIdentity(column).isEmpty()) {
                SequenceReferences.findPlainDefaultId(column.withDefaultSql(catalog.findDefaultSql(column)))
                        .ifPresent(id -> columnsBySequenceId
                                .computeIfAbsent(id, _ -> new ArrayList<>())
                                .add(column));
            }
        }
        TableDefinition replaced = clone;
        for (Map.Entry<Long, List<ColumnDefinition>> entry : columnsBySequenceId.entrySet()) {
            replaced = replaceSequence(replaced, entry.getKey(), entry.getValue());
        }
        return replaced;
    }

    /** {@code columns} are those of {@code clone} that take the values of the sequence {@code sequenceId} unchanged. */
    private TableDefinition replaceSequence(TableDefinition clone, long sequenceId, List<ColumnDefinition> columns) {
        boolean isNew = newSequencesById.containsKey(sequenceId);
        SequenceDefinition sequence =
                RelationIndex.of(catalog).findSequence(sequenceId).orElse(newSequencesById.get(sequenceId));
        if (sequence == null) {
            return clone;
        }
        OptionalLong restart =
                planRestart(sequence.createGenerator(), columns, !isNew, !isNew && canAdvance.test(sequence));
        if (restart.isEmpty()) {
            return clone;
        }
        // Each run of the statement must yield the same ids.
        long newId = isNew ? sequenceId : SharedGenerators.deriveCounterId(sequenceId, clone.id());
        newSequencesById.put(
                newId,
                new SequenceDefinition(
                        newId,
                        clone.schemaName(),
                        isNew ? sequence.name() : generateName(clone, columns.getFirst()),
                        sequence.options()
                                .withCounter(
                                        SharedGenerators.deriveCounterId(
                                                sequence.options().counterId(), newId),
                                        restart.getAsLong()),
                        new SequenceDefinition.OwningColumn(
                                clone.id(), columns.getFirst().id()),
                        false,
                        Map.of()));
        return clone.mapColumns(column -> {
            ColumnDefinition resolved = column.withDefaultSql(catalog.findDefaultSql(column));
            return SequenceReferences.listIds(resolved).contains(sequenceId)
                    ? column.withDefaultSql(SequenceReferences.replaceArguments(
                            Objects.requireNonNull(resolved.defaultSql()),
                            reference -> Objects.equals(SequenceReferences.findId(reference), sequenceId)
                                    ? SequenceReferences.formatReference(newId)
                                    : null))
                    : column;
        });
    }

    private String generateName(TableDefinition clone, ColumnDefinition column) {
        return ObjectNames.generateName(
                clone.name(),
                column.name(),
                "seq",
                name -> ObjectNames.findOwner(catalog, clone.schemaName(), name).isPresent()
                        || newSequencesById.values().stream()
                                .anyMatch(sequence -> sequence.name().equals(name)));
    }

    /**
     * Returns the first value of a new generator for {@code columns}, or empty if they can keep {@code generator}.
     *
     * @param followsRestarts whether a restart of the past sequence has moved {@code generator}
     * @param mayDiscardBlocks whether the nodes may lose the values of {@code generator} that they have reserved
     */
    private OptionalLong planRestart(
            Generator generator, List<ColumnDefinition> columns, boolean followsRestarts, boolean mayDiscardBlocks) {
        LongStream lastValues = columns.stream()
                .filter(column -> mayHaveMovedBack(generator, column, followsRestarts))
                .flatMapToLong(column ->
                        RestoredGenerators.findLastRestoredValue(
                                generator, source.snapshot.getTable(source.tableId), column)
                                .stream());
        OptionalLong lastValue = generator.increment() > 0 ? lastValues.max() : lastValues.min();
        if (lastValue.isEmpty()) {
            return OptionalLong.empty();
        }
        Generator.State state = generators.readState(generator);
        Generator.State skipped = generator.skipValues(state, lastValue.getAsLong());
        if (!skipped.equals(state)) {
            return OptionalLong.of(LongMath.saturatedAdd(skipped.lastValue(), generator.increment()));
        }
        if (mayDiscardBlocks) {
            generators.discardBlocksUpTo(generator, lastValue.getAsLong());
        }
        return OptionalLong.empty();
    }

    private boolean mayHaveMovedBack(Generator generator, ColumnDefinition column, boolean followsRestarts) {
        Optional<Generator> past = RestoredGenerators.findSequence(
                        source.snapshot.getCatalog(), source.tableId, column.name())
                .map(SequenceDefinition::createGenerator);
        return (followsRestarts
                        && past.filter(earlier -> earlier.counterId() == generator.counterId())
                                .isEmpty())
                || past.filter(generators::hasReset).isPresent();
    }
}
