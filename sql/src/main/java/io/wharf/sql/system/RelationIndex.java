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
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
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
    private final ListMultimap<Long, SequenceDefinition> storedSequencesByCounterId = ArrayListMultimap.create();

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

    /** Returns the permanent stored sequences of the counter {@code counterId}. Only those of former serial columns can share one. */
    public List<SequenceDefinition> listStoredSequences(long counterId) {
        return Collections.unmodifiableList(storedSequencesByCounterId.get(counterId));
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
