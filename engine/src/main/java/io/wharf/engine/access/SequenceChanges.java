package io.wharf.engine.access;

import com.google.common.collect.Iterables;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.FunctionDefinition;
import io.wharf.data.Identity;
import io.wharf.data.RelationDefinition;
import io.wharf.data.SchemaCatalog;
import io.wharf.data.SchemaChange;
import io.wharf.data.SequenceDefinition;
import io.wharf.data.TableDefinition;
import io.wharf.sql.binder.SequenceBinder;
import io.wharf.sql.command.Command;
import io.wharf.sql.parser.SequenceReferences;
import io.wharf.sql.system.RelationIndex;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Adds to the authorized changes of one statement those that follow for sequences. They need no further privilege. */
final class SequenceChanges {
    private final SchemaCatalog catalog;
    private final String commandTag;
    private final List<SchemaChange> changes = new ArrayList<>();
    private final Map<Long, SequenceDefinition> removedSequencesById = new HashMap<>();
    /** By id, each relation that the statement alters, or empty if it drops it. */
    private final Map<Long, Optional<RelationDefinition>> replacementsById = new HashMap<>();

    private SequenceChanges(SchemaCatalog catalog, String commandTag) {
        this.catalog = catalog;
        this.commandTag = commandTag;
    }

    /** Throws 2BP01 if {@code ddl} removes a sequence that a remaining default uses. */
    static Command.ChangeSchema completeChanges(Command.ChangeSchema ddl, SchemaCatalog catalog) {
        SequenceChanges completion = new SequenceChanges(catalog, ddl.commandTag());
        ddl.changes().forEach(completion::addChange);
        completion.rejectDependentDefaults();
        return new Command.ChangeSchema(
                ddl.commandTag(), completion.changes.stream().distinct().toList(), ddl.notices());
    }

    private void addChange(SchemaChange change) {
        switch (change) {
            case SchemaChange.DropRelation(long id) -> {
                changes.add(change);
                replaceRelation(StatementChecker.getRelation(catalog, id), null);
            }
            case SchemaChange.AlterRelation(RelationDefinition altered) -> {
                RelationDefinition old = StatementChecker.getRelation(catalog, altered.id());
                changes.add(
                        altered instanceof TableDefinition table
                                ? new SchemaChange.AlterRelation(keepSequenceNames((TableDefinition) old, table))
                                : change);
                replaceRelation(old, altered);
            }
            case SchemaChange.CreateRelation(SequenceDefinition restored) -> {
                changes.add(change);
                removedSequencesById.remove(restored.id());
            }
            default -> changes.add(change);
        }
    }

    /** As in PostgreSQL, a sequence keeps its name when its table or column is renamed. */
    private TableDefinition keepSequenceNames(TableDefinition old, TableDefinition table) {
        return table.withIdentities(table.identities().stream()
                .map(identity -> old.identities().contains(identity)
                                && !(old.name().equals(table.name())
                                        && old.getColumnById(identity.columnId())
                                                .name()
                                                .equals(table.getColumnById(identity.columnId())
                                                        .name()))
                        ? identity.withSequenceName(RelationIndex.of(catalog)
                                .getSequence(old, identity)
                                .name())
                        : identity)
                .toList());
    }

    private void replaceRelation(RelationDefinition old, @Nullable RelationDefinition replacement) {
        replacementsById.put(old.id(), Optional.ofNullable(replacement));
        if (old instanceof TableDefinition table) {
            table.identities()
                    .forEach(identity -> updateImplicitSequence(table, identity, (TableDefinition) replacement));
            for (SequenceDefinition sequence : Iterables.filter(catalog.getRelations(), SequenceDefinition.class)) {
                if (sequence.isOwnedByTable(table.id())) {
                    updateOwnedSequence(sequence, replacement);
                }
            }
        } else if (old instanceof SequenceDefinition sequence) {
            if (!(replacement instanceof SequenceDefinition altered)) {
                removedSequencesById.put(sequence.id(), sequence);
            } else if (!altered.options().equals(sequence.options())) {
                invalidateConcurrentWrites(sequence);
            }
        }
    }

    private void updateImplicitSequence(
            TableDefinition table, Identity identity, @Nullable TableDefinition replacement) {
        if (replacement != null
                && replacement.identities().stream()
                        .anyMatch(other -> other.columnId() == identity.columnId()
                                && (other.kind() == Identity.Kind.SERIAL)
                                        == (identity.kind() == Identity.Kind.SERIAL))) {
            return;
        }
        SequenceDefinition sequence = RelationIndex.of(catalog).getSequence(table, identity);
        // A serial column's own sequence outlasts its default.
        if (commandTag.equals("ALTER TABLE")
                && identity.kind() == Identity.Kind.SERIAL
                && hasOwningColumn(replacement, sequence)
                && !SharedGenerators.isSharedByGrant(sequence, catalog)) {
            changes.add(new SchemaChange.CreateRelation(sequence.toStored()));
        } else {
            removedSequencesById.put(sequence.id(), sequence);
        }
    }

    private void updateOwnedSequence(SequenceDefinition sequence, @Nullable RelationDefinition table) {
        if (table == null || !hasOwningColumn(table, sequence)) {
            addChange(new SchemaChange.DropRelation(sequence.id()));
        } else if (table instanceof TableDefinition restored
                && restored.identities().stream()
                        .anyMatch(identity -> SequenceDefinition.describeIdentity(restored, identity, "")
                                        .id()
                                == sequence.id())) {
            // RESTORE TABLE has made the column serial again, and so the sequence implicit.
            changes.add(new SchemaChange.DropRelation(sequence.id()));
        } else if (!table.schemaName().equals(sequence.schemaName())) {
            changes.add(new SchemaChange.AlterRelation(sequence.withName(table.schemaName(), sequence.name())));
        }
    }

    private static boolean hasOwningColumn(@Nullable RelationDefinition table, SequenceDefinition sequence) {
        int columnId = Objects.requireNonNull(sequence.owningColumn()).columnId();
        return table != null && table.columns().stream().anyMatch(column -> column.id() == columnId);
    }

    /** A write on an older snapshot would take values by the old options. It conflicts with a new version of its table's definition. */
    private void invalidateConcurrentWrites(SequenceDefinition sequence) {
        for (RelationDefinition table : catalog.getRelations()) {
            if (table.columns().stream()
                    .anyMatch(column -> SequenceReferences.listIds(column).contains(sequence.id()))) {
                changes.addFirst(new SchemaChange.AlterRelation(table));
            }
        }
    }

    private void rejectDependentDefaults() {
        if (removedSequencesById.isEmpty()) {
            return;
        }
        for (FunctionDefinition function : Iterables.filter(catalog.getRelations(), FunctionDefinition.class)) {
            if (!replacementsById.containsKey(function.id())
                    && SequenceReferences.listIds(function).stream().anyMatch(removedSequencesById::containsKey)) {
                throw new WharfException(
                                SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
                                "cannot drop a sequence because function \"%s\" uses it"
                                        .formatted(function.functionName()))
                        .withHint("Drop the function first.");
            }
        }
        catalog.getRelations().stream()
                .flatMap(relation -> replacementsById.getOrDefault(relation.id(), Optional.of(relation)).stream())
                .forEach(table -> table.columns().forEach(column -> {
                    for (long id : SequenceReferences.listIds(column)) {
                        if (removedSequencesById.containsKey(id)) {
                            throw SequenceBinder.createDependencyError(removedSequencesById.get(id), table, column);
                        }
                    }
                }));
    }
}
