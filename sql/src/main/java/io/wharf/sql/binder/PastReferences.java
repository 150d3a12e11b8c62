package io.wharf.sql.binder;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.AccessKey;
import io.wharf.data.AccessList;
import io.wharf.data.ColumnDefinition;
import io.wharf.data.ForeignKey;
import io.wharf.data.ObjectReferences;
import io.wharf.data.RelationDefinition;
import io.wharf.data.RowPolicy;
import io.wharf.data.RowSecurity;
import io.wharf.data.SchemaCatalog;
import io.wharf.data.SchemaChange;
import io.wharf.data.SequenceDefinition;
import io.wharf.data.TableDefinition;
import io.wharf.data.TypeDefinition;
import io.wharf.sql.command.PastTable;
import io.wharf.sql.parser.SequenceReferences;
import io.wharf.sql.system.ObjectNames;
import io.wharf.sql.system.RelationIndex;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Maps what a past table refers to, namely sequences, parents, regclass literals and the relations of its policies, to the current catalog. A table
 * that is restored after a drop has a new id.
 */
final class PastReferences {
    private final BindContext context;
    private final SchemaCatalog catalog;
    private final SchemaCatalog pastCatalog;
    private final TableDefinition past;
    private final TableDefinition target;
    private final List<String> notices;

    /** {@code target} is the definition of {@code source} with the id and name that it gets. */
    PastReferences(BindContext context, PastTable source, TableDefinition target, List<String> notices) {
        this.context = context;
        this.catalog = context.getEnvironment().catalog();
        this.pastCatalog = context.getPastTables().getCatalog(source);
        this.past = source.definition();
        this.target = target;
        this.notices = notices;
    }

    static Optional<String> findOwner(SchemaCatalog catalog, RelationDefinition relation) {
        return Optional.ofNullable(catalog.getAccessLists().get(new AccessKey.Relation(relation.id())))
                .map(AccessList::owner);
    }

    /** Returns the relation {@code pastId}, or else the table that its owner or a superuser has restored or created in its place. */
    private Optional<RelationDefinition> findSuccessor(long pastId) {
        return catalog.findRelation(pastId)
                .or(() -> pastCatalog
                        .findRelation(pastId)
                        .flatMap(dropped -> catalog.findRelation(dropped.schemaName(), dropped.name())
                                .filter(current -> isSuccessor(current, dropped))));
    }

    private Optional<RelationDefinition> findRestored(long pastId) {
        return pastId == past.id() ? Optional.of(target) : findSuccessor(pastId);
    }

    private boolean isSuccessor(RelationDefinition current, RelationDefinition dropped) {
        Optional<String> owner = findOwner(catalog, current);
        return current instanceof TableDefinition
                && dropped instanceof TableDefinition
                && describeColumns(current).equals(describeColumns(dropped))
                && (owner.equals(findOwner(pastCatalog, dropped))
                        || owner.filter(context.getEnvironment().roles()::isSuperuser)
                                .isPresent());
    }

    private static List<List<Object>> describeColumns(RelationDefinition relation) {
        return Lists.transform(relation.columns(), column -> List.of(column.id(), column.name(), column.type()));
    }

    /** Returns a mutable list with the result of {@code storeTable} for the restored definition, and the changes of its sequences. */
    List<SchemaChange> restoreTable(Function<TableDefinition, List<SchemaChange>> storeTable) {
        List<SchemaChange> sequenceChanges = restoreSequences();
        List<SchemaChange> changes = new ArrayList<>(
                storeTable.apply(restoreDefaults(sequenceChanges).withForeignKeys(restoreForeignKeys())));
        changes.addAll(sequenceChanges);
        return changes;
    }

    /** Returns those foreign keys of the past table whose unique keys exist. */
    private List<ForeignKey> restoreForeignKeys() {
        List<ForeignKey> keys = new ArrayList<>();
        for (ForeignKey key : past.foreignKeys()) {
            if (findRestored(key.parentId()).orElse(null) instanceof TableDefinition parent
                    && parent.findUniqueKey(key.parentColumnIds()).isPresent()) {
                keys.add(key.withParentId(parent.id()));
            } else {
                notices.add("constraint \"%s\" is not restored, because the key that it refers to has been dropped"
                        .formatted(key.name()));
            }
        }
        return List.copyOf(keys);
    }

    /**
     * Recreates the dropped sequences that the past table owned, or that its defaults use and no table owned. Each keeps its id and its
     * counter. An owned sequence that has been restarted gets its past counter; the engine keeps the current one if that is ahead.
     */
    private List<SchemaChange> restoreSequences() {
        Set<Long> usedIds = past.columns().stream()
                .flatMap(column -> SequenceReferences.listIds(column).stream())
                .collect(Collectors.toSet());
        Set<String> newNames = new HashSet<>();
        List<SchemaChange> changes = new ArrayList<>();
        for (SequenceDefinition sequence : Iterables.filter(pastCatalog.getRelations(), SequenceDefinition.class)) {
            boolean isOwned = sequence.isOwnedByTable(past.id());
            RelationDefinition existing = catalog.findRelation(sequence.id())
                    .or(() -> findRecreatedSequence(sequence.id()))
                    .orElse(null);
            if (existing instanceof SequenceDefinition current) {
                if (isOwned
                        && current.isOwnedByTable(target.id())
                        && current.options().counterId() != sequence.options().counterId()) {
                    changes.add(new SchemaChange.AlterRelation(
                            current.withOptions(sequence.options(), current.owningColumn())));
                }
            } else if (isOwned || (sequence.owningColumn() == null && usedIds.contains(sequence.id()))) {
                String schemaName = !isOwned && catalog.getSchemaNames().contains(sequence.schemaName())
                        ? sequence.schemaName()
                        : target.schemaName();
                Predicate<String> isUsed = name -> newNames.contains(name)
                        || ObjectNames.findOwner(catalog, schemaName, name).isPresent();
                String name = isUsed.test(sequence.name())
                        ? ObjectNames.generateName(sequence.name(), "", "restored", isUsed)
                        : sequence.name();
                newNames.add(name);
                changes.add(new SchemaChange.CreateRelation(sequence.withName(schemaName, name)
                        .withOptions(
                                sequence.options(),
                                sequence.owningColumn() instanceof SequenceDefinition.OwningColumn(long _, int columnId)
                                        ? new SequenceDefinition.OwningColumn(target.id(), columnId)
                                        : null)));
            }
        }
        return changes;
    }

    /** Returns the sequence that has the name and the owning column of the dropped sequence {@code pastId} of the past table. */
    private Optional<RelationDefinition> findRecreatedSequence(long pastId) {
        if (catalog.findRelation(pastId).isPresent()
                || !(pastCatalog.findRelation(pastId).orElse(null) instanceof SequenceDefinition dropped)
                || !(dropped.owningColumn() instanceof SequenceDefinition.OwningColumn(long tableId, int columnId))
                || tableId != past.id()) {
            return Optional.empty();
        }
        return catalog.findRelation(target.schemaName(), dropped.name())
                .filter(relation -> relation instanceof SequenceDefinition current
                        && new SequenceDefinition.OwningColumn(target.id(), columnId).equals(current.owningColumn()));
    }

    /** Returns the target with defaults on the sequences that exist after {@code sequenceChanges}. Throws 42P01 if one is missing. */
    private TableDefinition restoreDefaults(List<SchemaChange> sequenceChanges) {
        Set<Long> createdIds = Streams.stream(Iterables.filter(sequenceChanges, SchemaChange.CreateRelation.class))
                .map(create -> create.definition().id())
                .collect(Collectors.toSet());
        return TableLiterals.updatePastLiterals(target, pastCatalog, this::findRestored)
                .mapColumns(
                        column -> mapDefault(
                                        column,
                                        id -> createdIds.contains(id)
                                                ? Optional.of(id)
                                                : findRecreatedSequence(id)
                                                        .map(RelationDefinition::id)
                                                        .or(() -> findSequenceId(id, this::findRestored)))
                                .orElseThrow(
                                        () -> new WharfException(
                                                        SqlState.UNDEFINED_TABLE,
                                                        "the sequence of the default of column \"%s\" has been dropped with its column"
                                                                .formatted(column.name()))
                                                .withHint(
                                                        "Restore the table of that sequence first, or use CREATE TABLE ... CLONE with AS OF.")));
    }

    /**
     * Returns a sequence of the clone for each stored one that the past table owned and used, and that has been restarted since.
     * It has the past counter, which the engine replaces with a new one that continues it.
     *
     * @return the new sequences by the ids of the past ones
     */
    Map<Long, SequenceDefinition> copyRestartedSequences() {
        Map<Long, SequenceDefinition> copiesByPastId = new TreeMap<>();
        Predicate<String> isUsed = name -> ObjectNames.findOwner(catalog, target.schemaName(), name)
                        .isPresent()
                || copiesByPastId.values().stream().anyMatch(copy -> copy.name().equals(name));
        for (ColumnDefinition column : target.columns()) {
            for (long id : SequenceReferences.listIds(column)) {
                if (!copiesByPastId.containsKey(id)
                        && pastCatalog.findRelation(id).orElse(null) instanceof SequenceDefinition sequence
                        && sequence.isOwnedByTable(past.id())
                        && RelationIndex.of(catalog)
                                .findSequence(id)
                                .filter(current -> current.options().counterId()
                                        != sequence.options().counterId())
                                .isPresent()) {
                    copiesByPastId.put(
                            id,
                            new SequenceDefinition(
                                    GeneratedIds.generateId(),
                                    target.schemaName(),
                                    ObjectNames.generateName(target.name(), column.name(), "seq", isUsed),
                                    sequence.options(),
                                    new SequenceDefinition.OwningColumn(target.id(), column.id()),
                                    false,
                                    Map.of()));
                }
            }
        }
        return copiesByPastId;
    }

    /** Returns the target with defaults on the sequences in {@code copiesByPastId}, and without those whose sequences have been dropped. */
    TableDefinition cloneDefaults(Map<Long, SequenceDefinition> copiesByPastId) {
        return TableLiterals.updatePastLiterals(target, pastCatalog, this::findSuccessor)
                .mapColumns(column -> mapDefault(
                                column,
                                id -> Optional.ofNullable(copiesByPastId.get(id))
                                        .map(SequenceDefinition::id)
                                        .or(() -> findSequenceId(id, this::findSuccessor)))
                        .orElseGet(() -> {
                            notices.add(
                                    "the default of column \"%s\" is not copied, because its sequence has been dropped"
                                            .formatted(column.name()));
                            return column.withDefaultSql(null);
                        }));
    }

    private static Optional<ColumnDefinition> mapDefault(
            ColumnDefinition column, LongFunction<Optional<Long>> findNewId) {
        List<Long> ids = SequenceReferences.listIds(column);
        if (ids.stream().anyMatch(id -> findNewId.apply(id).isEmpty())) {
            return Optional.empty();
        }
        return Optional.of(
                ids.isEmpty()
                        ? column
                        : column.withDefaultSql(SequenceReferences.replaceArguments(
                                Objects.requireNonNull(column.defaultSql()),
                                reference -> Optional.ofNullable(SequenceReferences.findId(reference))
                                        .flatMap(findNewId::apply)
                                        .map(SequenceReferences::formatReference)
                                        .orElse(null))));
    }

    /** The id of an implicit sequence derives from that of its table. */
    private Optional<Long> findSequenceId(long pastId, LongFunction<Optional<RelationDefinition>> findTable) {
        return RelationIndex.of(pastCatalog)
                .findSequence(pastId)
                .filter(SequenceDefinition::implicit)
                .map(SequenceDefinition::owningColumn)
                .flatMap(column -> findTable
                        .apply(column.tableId())
                        .filter(TableDefinition.class::isInstance)
                        .map(TableDefinition.class::cast)
                        .flatMap(table -> table.identities().stream()
                                .filter(identity -> identity.columnId() == column.columnId())
                                .map(identity -> SequenceDefinition.describeIdentity(table, identity, "")
                                        .id())
                                .findFirst()))
                .or(() -> RelationIndex.of(catalog).findSequence(pastId).map(SequenceDefinition::id));
    }

    /** Returns the row security of a target with a new id: that of a current table if it is enabled there, or else that of the past version. */
    RowSecurity restoreRowSecurity() {
        RowSecurity current = catalog.getRowSecurity(target.id());
        RowSecurity earlier = pastCatalog.getRowSecurity(past.id());
        RowSecurity renamed = catalog.getRowSecurity(past.id());
        boolean isForced = current.forced() || earlier.forced() || renamed.forced();
        RowSecurity source = renamed.enabled() ? renamed : earlier;
        if (current.enabled() || (!source.enabled() && !current.policies().isEmpty())) {
            return new RowSecurity(current.enabled(), isForced, current.policies());
        }
        List<RowPolicy> policies = new ArrayList<>();
        for (RowPolicy policy : source.policies()) {
            RowPolicy mapped = policy.mapRelationIds(
                    id -> findRestored(id).map(RelationDefinition::id).orElse(id));
            if (isValid(policy, renamed.enabled() ? catalog : pastCatalog)) {
                policies.add(mapped);
            } else if (policy.permissive()) {
                notices.add("policy \"%s\" is not restored, because an object that it uses has been dropped or changed"
                        .formatted(policy.name()));
            } else {
                notices.add(
                        "no policy is restored, because an object that the restrictive policy \"%s\" uses has been dropped or changed"
                                .formatted(policy.name()));
                return new RowSecurity(source.enabled(), isForced, List.of());
            }
        }
        return new RowSecurity(source.enabled(), isForced, List.copyOf(policies));
    }

    private boolean isValid(RowPolicy policy, SchemaCatalog policyCatalog) {
        return policy.listDependencies().stream()
                        .allMatch(dependency -> findRestored(dependency.relationId())
                                .filter(relation -> dependency.hasSameUsedColumns(
                                        policyCatalog
                                                .findRelation(dependency.relationId())
                                                .orElse(relation),
                                        relation))
                                .isPresent())
                && policy.streamTexts()
                        .flatMap(ObjectReferences::streamIds)
                        .allMatch(id -> catalog.findRelation(id)
                                .filter(object -> !(object instanceof TypeDefinition type
                                        && policyCatalog.findRelation(id).orElse(null) instanceof TypeDefinition earlier
                                        && !type.hasLabelsOf(earlier)))
                                .isPresent());
    }
}
