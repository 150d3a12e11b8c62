package io.wharf.table.state;

import com.google.common.base.Suppliers;
import com.google.common.collect.ImmutableListMultimap;
import com.google.common.collect.Iterables;
import com.google.common.collect.Sets;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.AccessKey;
import io.wharf.data.AccessList;
import io.wharf.data.CommentKey;
import io.wharf.data.FunctionDefinition;
import io.wharf.data.ObjectReferences;
import io.wharf.data.RelationDefinition;
import io.wharf.data.RowPolicy;
import io.wharf.data.SchemaCatalog;
import io.wharf.data.SchemaChange;
import io.wharf.data.SqlType;
import io.wharf.data.StreamOptions;
import io.wharf.data.TableDefinition;
import io.wharf.data.TableReference;
import io.wharf.data.TypeDefinition;
import io.wharf.data.TypeKind;
import io.wharf.data.ViewDefinition;
import io.wharf.data.ViewStates;
import io.wharf.table.ColumnLists;
import io.wharf.table.encoding.DefinitionEncoding;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.pcollections.HashTreePMap;
import org.pcollections.PMap;
import org.pcollections.PSet;
import org.pcollections.TreePSet;

/** A schema catalog whose versions share structure. */
public final class PersistentCatalog implements SchemaCatalog {
    public static final PersistentCatalog EMPTY = new PersistentCatalog(
            HashTreePMap.empty(),
            TreePSet.empty(),
            HashTreePMap.empty(),
            HashTreePMap.empty(),
            HashTreePMap.empty(),
            HashTreePMap.empty(),
            0);

    // The objects of a definition, its table state and its map entries, without the content of their strings.
    private static final long BYTES_PER_ENTRY = 1000;
    private static final long BYTES_PER_COLUMN = 160;
    private static final long BYTES_PER_COMMENT = 200;

    private record QualifiedName(String schemaName, String relationName) {
        QualifiedName(RelationDefinition relation) {
            this(relation.schemaName(), relation.name());
        }
    }

    private final PSet<String> schemaNames;
    private final PMap<QualifiedName, RelationDefinition> relationsByName;
    private final PMap<Long, RelationDefinition> relationsById;

    /** For each relation, how often it has been altered or truncated. */
    private final PMap<Long, Long> definitionVersions;

    private final PMap<AccessKey, AccessList> accessLists;
    private final PMap<CommentKey, String> comments;
    /** Includes the comments. */
    private final long relationBytes;

    private final Supplier<ImmutableListMultimap<Long, TableReference>> referencesByTableId =
            Suppliers.memoize(() -> TableReference.indexReferences(this));

    private final Supplier<ImmutableListMultimap<String, FunctionDefinition>> functionsByName =
            Suppliers.memoize(() -> FunctionDefinition.indexFunctions(this));

    private PersistentCatalog(
            PMap<CommentKey, String> comments,
            PSet<String> schemaNames,
            PMap<QualifiedName, RelationDefinition> relationsByName,
            PMap<Long, RelationDefinition> relationsById,
            PMap<Long, Long> definitionVersions,
            PMap<AccessKey, AccessList> accessLists,
            long relationBytes) {
        this.relationBytes = relationBytes;
        this.schemaNames = schemaNames;
        this.relationsByName = relationsByName;
        this.relationsById = relationsById;
        this.definitionVersions = definitionVersions;
        this.accessLists = accessLists;
        this.comments = comments;
    }

    @Override
    public Set<String> getSchemaNames() {
        return schemaNames;
    }

    @Override
    public Collection<RelationDefinition> getRelations() {
        return relationsById.values();
    }

    @Override
    public Optional<RelationDefinition> findRelation(String schemaName, String relationName) {
        return Optional.ofNullable(relationsByName.get(new QualifiedName(schemaName, relationName)));
    }

    @Override
    public Optional<RelationDefinition> findRelation(long relationId) {
        return Optional.ofNullable(relationsById.get(relationId));
    }

    @Override
    public Map<AccessKey, AccessList> getAccessLists() {
        return accessLists;
    }

    @Override
    public Map<CommentKey, String> getComments() {
        return comments;
    }

    @Override
    public List<TableReference> listReferences(long tableId) {
        return referencesByTableId.get().get(tableId);
    }

    @Override
    public List<FunctionDefinition> listFunctions(String functionName) {
        return functionsByName.get().get(functionName);
    }

    /** Throws 2BP01 if a foreign key refers to no unique key. */
    void checkReferences() {
        var _ = referencesByTableId.get();
    }

    public long estimateHeapBytes() {
        return relationBytes + BYTES_PER_ENTRY * (schemaNames.size() + accessLists.size());
    }

    private static long estimateRelationBytes(RelationDefinition relation) {
        return BYTES_PER_ENTRY
                + DefinitionEncoding.encodeRelation(relation).getSerializedSize()
                + (relation instanceof TableDefinition table
                        ? BYTES_PER_COLUMN * table.columns().size()
                        : 0);
    }

    /** Returns -1 if the relation does not exist. */
    public long getDefinitionVersion(long relationId) {
        return definitionVersions.getOrDefault(relationId, -1L);
    }

    /** For a type, it returns the relations of any kind that use it. */
    public List<Long> listDependentViewIds(long relationId) {
        if (relationsById.get(relationId) instanceof TypeDefinition) {
            return relationsById.values().stream()
                    .filter(relation -> ObjectReferences.listIds(relation).contains(relationId))
                    .map(RelationDefinition::id)
                    .toList();
        }
        return relationsById.values().stream()
                .filter(relation -> relation.describeAsView() instanceof ViewDefinition view
                        && view.dependencyIds().contains(relationId))
                .map(RelationDefinition::id)
                .toList();
    }

    /** Returns the catalog after {@code change}, or throws the error that PostgreSQL reports for it. */
    public PersistentCatalog applyChange(SchemaChange change) {
        return switch (change) {
            case SchemaChange.CreateSchema create -> createSchema(create.schemaName());
            case SchemaChange.DropSchema drop ->
                dropSchema(drop.schemaName()).withComment(CommentKey.createForSchema(drop.schemaName()), null);
            case SchemaChange.CreateRelation create -> addRelation(create.definition(), 0);
            case SchemaChange.AlterRelation alter ->
                removeDependentEntries(alter.definition().id(), alter.definition())
                        .replaceRelation(alter.definition())
                        .updateStreamColumns(alter.definition());
            case SchemaChange.DropRelation drop ->
                removeDependentEntries(drop.relationId(), null)
                        .removeRelation(drop.relationId())
                        .withAccessList(new AccessKey.Relation(drop.relationId()), null);
            case SchemaChange.TruncateTable truncate -> replaceRelation(getRelation(truncate.tableId()));
            case SchemaChange.ReplaceAccessList replace -> replaceAccessList(replace);
            case SchemaChange.SetComment(CommentKey key, String text) -> setComment(key, text);
            case SchemaChange.RequireOwner require -> requireOwner(require);
        };
    }

    /** Throws if a view depends on a relation that does not exist. One statement may drop both in any order. */
    void checkViewDependencies() {
        for (RelationDefinition relation : relationsById.values()) {
            if (relation.describeAsView() instanceof ViewDefinition view
                    && !relationsById.keySet().containsAll(view.dependencyIds())) {
                throw new WharfException(
                        SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
                        "cannot drop a relation because view \"%s\" depends on it".formatted(view.name()));
            }
        }
    }

    /** Throws if a policy refers to a relation or a column that {@code previous} has, and that is now absent or has another type. */
    void checkPolicyDependencies(SchemaCatalog previous) {
        for (AccessList list : accessLists.values()) {
            for (RowPolicy policy : list.getRowSecurity().policies()) {
                if (policy.losesDependency(previous, this::findRelation)) {
                    throw new WharfException(
                            SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
                            "cannot drop or alter a relation or column because policy \"%s\" depends on it"
                                    .formatted(policy.name()));
                }
            }
        }
    }

    public PersistentCatalog addRelation(RelationDefinition relation, long definitionVersion) {
        if (!ViewStates.isStateTable(relation)) {
            checkSchemaExists(relation.schemaName());
        }
        if (relation instanceof TableDefinition table) {
            ColumnLists.listKeyColumns(table).forEach(column -> checkKeyType(column.type()));
        }
        QualifiedName name = new QualifiedName(relation);
        if (relationsByName.containsKey(name) || relationsById.containsKey(relation.id())) {
            throw new WharfException(
                    SqlState.DUPLICATE_TABLE, "relation \"%s\" already exists".formatted(relation.name()));
        }
        return new PersistentCatalog(
                comments,
                schemaNames,
                relationsByName.plus(name, relation),
                relationsById.plus(relation.id(), relation),
                definitionVersions.plus(relation.id(), definitionVersion),
                accessLists,
                relationBytes + estimateRelationBytes(relation));
    }

    public PersistentCatalog createSchema(String schemaName) {
        if (schemaNames.contains(schemaName)) {
            throw new WharfException(SqlState.DUPLICATE_SCHEMA, "schema \"%s\" already exists".formatted(schemaName));
        }
        return new PersistentCatalog(
                comments,
                schemaNames.plus(schemaName),
                relationsByName,
                relationsById,
                definitionVersions,
                accessLists,
                relationBytes);
    }

    /** Removes the entry if {@code accessList} is null. */
    public PersistentCatalog withAccessList(AccessKey key, @Nullable AccessList accessList) {
        return new PersistentCatalog(
                comments,
                schemaNames,
                relationsByName,
                relationsById,
                definitionVersions,
                accessList == null ? accessLists.minus(key) : accessLists.plus(key, accessList),
                relationBytes);
    }

    private PersistentCatalog replaceAccessList(SchemaChange.ReplaceAccessList change) {
        boolean objectExists = switch (change.key()) {
            case AccessKey.Schema schema -> schemaNames.contains(schema.schemaName());
            case AccessKey.Relation relation -> relationsById.containsKey(relation.relationId());
            case AccessKey.DefaultPrivileges defaults ->
                defaults.schemaName() == null || schemaNames.contains(defaults.schemaName());
            case AccessKey.ColumnSequence key ->
                listSequenceKeys(relationsById.get(key.tableId())).contains(key);
            case AccessKey.PolicyDecision _, AccessKey.LockFence _ -> true;
        };
        if (!objectExists || !Objects.equals(accessLists.get(change.key()), change.expected())) {
            throw new WharfException(SqlState.SERIALIZATION_FAILURE, "an object's owner or grants have changed");
        }
        return withAccessList(change.key(), change.replacement());
    }

    /** Removes the grants and comments of the implicit sequences, indexes and constraints that {@code replacement} lacks. */
    private PersistentCatalog removeDependentEntries(long relationId, @Nullable RelationDefinition replacement) {
        PersistentCatalog result = this;
        for (AccessKey key :
                Sets.difference(listSequenceKeys(relationsById.get(relationId)), listSequenceKeys(replacement))) {
            result = result.withAccessList(key, null);
        }
        if (!comments.isEmpty()) {
            for (CommentKey key : Sets.difference(
                    CommentKey.listKeys(relationsById.get(relationId)), CommentKey.listKeys(replacement))) {
                result = result.withComment(key, null);
            }
        }
        return result;
    }

    private static Set<AccessKey> listSequenceKeys(@Nullable RelationDefinition relation) {
        return relation instanceof TableDefinition table
                ? table.identities().stream()
                        .map(identity -> new AccessKey.ColumnSequence(table.id(), identity.columnId()))
                        .collect(Collectors.toSet())
                : Set.of();
    }

    private PersistentCatalog setComment(CommentKey key, String text) {
        boolean objectExists = key.kind() == CommentKey.Kind.SCHEMA
                ? schemaNames.contains(key.name())
                : CommentKey.listKeys(relationsById.get(key.tableId())).contains(key);
        if (!objectExists) {
            throw new WharfException(
                    SqlState.SERIALIZATION_FAILURE, "\"%s\" has been dropped or renamed".formatted(key.name()));
        }
        return withComment(key, text);
    }

    /** Removes the entry if {@code text} is null. */
    private PersistentCatalog withComment(CommentKey key, @Nullable String text) {
        return new PersistentCatalog(
                text == null ? comments.minus(key) : comments.plus(key, text),
                schemaNames,
                relationsByName,
                relationsById,
                definitionVersions,
                accessLists,
                relationBytes + estimateCommentBytes(text) - estimateCommentBytes(comments.get(key)));
    }

    private static long estimateCommentBytes(@Nullable String text) {
        return text == null ? 0 : BYTES_PER_COMMENT + text.length();
    }

    private PersistentCatalog requireOwner(SchemaChange.RequireOwner requirement) {
        AccessList accessList = accessLists.get(requirement.key());
        if (accessList != null && !Objects.equals(accessList.owner(), requirement.owner())) {
            throw new WharfException(SqlState.SERIALIZATION_FAILURE, "an object's owner has changed");
        }
        return this;
    }

    private PersistentCatalog dropSchema(String schemaName) {
        checkSchemaExists(schemaName);
        if (relationsById.values().stream()
                .anyMatch(relation -> relation.schemaName().equals(schemaName))) {
            throw new WharfException(
                    SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
                    "cannot drop schema %s because other objects depend on it".formatted(schemaName));
        }
        List<AccessKey> defaultKeys = accessLists.keySet().stream()
                .filter(key ->
                        key instanceof AccessKey.DefaultPrivileges defaults && schemaName.equals(defaults.schemaName()))
                .toList();
        return new PersistentCatalog(
                comments,
                schemaNames.minus(schemaName),
                relationsByName,
                relationsById,
                definitionVersions,
                accessLists.minus(new AccessKey.Schema(schemaName)).minusAll(defaultKeys),
                relationBytes);
    }

    private PersistentCatalog replaceRelation(RelationDefinition relation) {
        return removeRelation(relation.id()).addRelation(relation, getDefinitionVersion(relation.id()) + 1);
    }

    /** The columns of a stream follow those of its table. */
    private PersistentCatalog updateStreamColumns(RelationDefinition altered) {
        PersistentCatalog result = this;
        for (ViewDefinition view : Iterables.filter(relationsById.values(), ViewDefinition.class)) {
            if (view.stream() != null && altered instanceof TableDefinition table && view.readsRelation(table.id())) {
                result = result.removeRelation(view.id())
                        .addRelation(
                                view.withColumns(StreamOptions.listColumns(table)), getDefinitionVersion(view.id()));
            }
        }
        return result;
    }

    private PersistentCatalog removeRelation(long relationId) {
        return new PersistentCatalog(
                comments,
                schemaNames,
                relationsByName.minus(new QualifiedName(getRelation(relationId))),
                relationsById.minus(relationId),
                definitionVersions.minus(relationId),
                accessLists,
                relationBytes - estimateRelationBytes(getRelation(relationId)));
    }

    private RelationDefinition getRelation(long relationId) {
        RelationDefinition relation = relationsById.get(relationId);
        if (relation == null) {
            throw createUndefinedError(relationId);
        }
        return relation;
    }

    static WharfException createUndefinedError(long relationId) {
        return new WharfException(SqlState.UNDEFINED_TABLE, "relation with id " + relationId + " does not exist");
    }

    /** Equal jsonb values can have different texts, and json has no equality. */
    private static void checkKeyType(SqlType type) {
        TypeKind kind = Objects.requireNonNullElse(type.elementType(), type).kind();
        if (kind == TypeKind.JSON || kind == TypeKind.JSONB) {
            throw WharfException.createUnsupported("a primary key column of type " + type);
        }
    }

    private void checkSchemaExists(String schemaName) {
        if (!schemaNames.contains(schemaName)) {
            throw new WharfException(
                    SqlState.INVALID_SCHEMA_NAME, "schema \"%s\" does not exist".formatted(schemaName));
        }
    }
}
