package io.wharf.sql.system;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.HashBasedTable;
import com.google.common.collect.HashMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Table;
import io.wharf.data.FunctionDefinition;
import io.wharf.data.Identity;
import io.wharf.data.RelationDefinition;
import io.wharf.data.SchemaCatalog;
import io.wharf.data.SequenceDefinition;
import io.wharf.data.TableDefinition;
import io.wharf.sql.parser.SequenceReferences;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** The relations of one catalog together with its implicit sequences, by name, id and OID. Immutable. */
public final class RelationIndex {
    private static final LoadingCache<SchemaCatalog, RelationIndex> INDEXES_BY_CATALOG =
            CacheBuilder.newBuilder().weakKeys().maximumSize(16).build(CacheLoader.from(RelationIndex::new));

    private final Table<String, String, RelationDefinition> relationsBySchemaAndName = HashBasedTable.create();
    private final Map<Long, RelationDefinition> relationsByOid = new HashMap<>();
    private final Map<Long, SequenceDefinition> sequencesById = new TreeMap<>();
    /** By counter, the permanent serial columns that take its values. */
    private final ListMultimap<Long, SerialColumn> serialColumnsByCounterId = ArrayListMultimap.create();

    private final ListMultimap<Long, SequenceDefinition> storedSequencesByCounterId = ArrayListMultimap.create();

    public record SerialColumn(TableDefinition table, Identity identity) {}

    private RelationIndex(SchemaCatalog catalog) {
        ObjectIdentifiers oids = new ObjectIdentifiers(catalog);
        SetMultimap<String, String> reservedNames = HashMultimap.create();
        List<TableDefinition> tables = new ArrayList<>();
        for (RelationDefinition relation : oids.getRelations()) {
            addRelation(relation, oids);
            if (relation instanceof TableDefinition table) {
                tables.add(table);
                reservedNames.putAll(table.schemaName(), table.listIndexNames());
                table.identities().stream()
                        .flatMap(identity -> Stream.ofNullable(identity.sequenceName()))
                        .forEach(name -> reservedNames.put(table.schemaName(), name));
            }
        }
        for (TableDefinition table : tables) {
            Predicate<String> isUsed = name -> relationsBySchemaAndName.contains(table.schemaName(), name);
            for (Identity identity : table.identities()) {
                String name = identity.sequenceName();
                if (name == null || isUsed.test(name)) {
                    name = ObjectNames.generateName(
                            table.name(),
                            table.getColumnById(identity.columnId()).name(),
                            "seq",
                            isUsed.or(reservedNames.get(table.schemaName())::contains));
                }
                addRelation(SequenceDefinition.describeIdentity(table, identity, name), oids);
                if (identity.kind() == Identity.Kind.SERIAL && !SystemCatalog.isTemporarySchema(table.schemaName())) {
                    serialColumnsByCounterId.put(identity.counterId(), new SerialColumn(table, identity));
                }
            }
        }
    }

    public static RelationIndex of(SchemaCatalog catalog) {
        return INDEXES_BY_CATALOG.getUnchecked(catalog);
    }

    private void addRelation(RelationDefinition relation, ObjectIdentifiers oids) {
        relationsBySchemaAndName.put(relation.schemaName(), relation.name(), relation);
        relationsByOid.put(oids.getRelationOid(relation), relation);
        if (relation instanceof SequenceDefinition sequence) {
            sequencesById.put(sequence.id(), sequence);
            if (!sequence.implicit() && !SystemCatalog.isTemporarySchema(sequence.schemaName())) {
                storedSequencesByCounterId.put(sequence.options().counterId(), sequence);
            }
        }
    }

    public Collection<SequenceDefinition> getSequences() {
        return sequencesById.values();
    }

    public Optional<SequenceDefinition> findSequence(long id) {
        return Optional.ofNullable(sequencesById.get(id));
    }

    /** Returns the sequences that {@code relation} depends on, if it is a function. */
    public Stream<SequenceDefinition> streamUsedSequences(RelationDefinition relation) {
        return relation instanceof FunctionDefinition function
                ? SequenceReferences.listIds(function).stream().flatMap(id -> findSequence(id).stream())
                : Stream.empty();
    }

    /** Returns whether {@code relation} is a function that depends on the sequence {@code sourceId}, or on one that the table {@code sourceId} owns. */
    public boolean usesSequenceOf(RelationDefinition relation, long sourceId) {
        return streamUsedSequences(relation)
                .anyMatch(sequence -> sequence.id() == sourceId || sequence.isOwnedByTable(sourceId));
    }

    public SequenceDefinition getSequence(TableDefinition table, Identity identity) {
        return findSequence(
                        SequenceDefinition.describeIdentity(table, identity, "").id())
                .orElseThrow();
    }

    /**
     * Returns the sequence that the catalog's texts name in place of {@code sequence}. All that share a counter are equivalent, and
     * the texts name the same one, so that they share their values in a dump too. It is that of the original table, if that exists.
     *
     * @param lockedTableIds the tables of the transaction's LOCK TABLE statements. Their sequences have priority, because pg_dump locks the
     *     tables that it selects, and omits the sequences of the others
     */
    public SequenceDefinition getDisplayedSequence(SequenceDefinition sequence, Set<Long> lockedTableIds) {
        long counterId = sequence.options().counterId();
        List<SequenceDefinition> candidates = Stream.concat(
                        listSerialColumns(counterId).stream()
                                .sorted(Comparator.comparing(
                                                (SerialColumn column) -> column.identity.sourceTableId() != 0)
                                        .thenComparing(column -> !column.identity.trusted())
                                        .thenComparingLong(column -> column.table.id()))
                                .map(column -> getSequence(column.table, column.identity)),
                        listStoredSequences(counterId).stream()
                                .sorted(Comparator.comparingLong(SequenceDefinition::id)))
                .toList();
        return candidates.stream()
                .filter(candidate -> candidate.owningColumn() != null
                        && lockedTableIds.contains(candidate.owningColumn().tableId()))
                .findFirst()
                .orElse(candidates.isEmpty() ? sequence : candidates.getFirst());
    }

    /** Returns the permanent stored sequences of the counter {@code counterId}. Only those of former serial columns can share one. */
    public List<SequenceDefinition> listStoredSequences(long counterId) {
        return Collections.unmodifiableList(storedSequencesByCounterId.get(counterId));
    }

    /** Returns the permanent serial columns that take the values of the counter {@code counterId}. */
    public List<SerialColumn> listSerialColumns(long counterId) {
        return Collections.unmodifiableList(serialColumnsByCounterId.get(counterId));
    }

    public Optional<RelationDefinition> findByOid(long oid) {
        return Optional.ofNullable(relationsByOid.get(oid));
    }

    /** Returns the relation {@code name} in the first of {@code schemaNames} that has one. */
    public Optional<RelationDefinition> findByName(List<String> schemaNames, String name) {
        return schemaNames.stream()
                .flatMap(schemaName -> Stream.ofNullable(relationsBySchemaAndName.get(schemaName, name)))
                .findFirst();
    }
}
