package io.wharf.engine.access;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import com.google.common.collect.ImmutableListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.hash.Hashing;
import com.google.common.math.LongMath;
import io.wharf.commit.Database;
import io.wharf.data.AccessKey;
import io.wharf.data.AccessList;
import io.wharf.data.ColumnDefinition;
import io.wharf.data.Generator;
import io.wharf.data.Identity;
import io.wharf.data.SchemaCatalog;
import io.wharf.data.SchemaChange;
import io.wharf.data.SequenceDefinition;
import io.wharf.data.SqlType;
import io.wharf.data.TableDefinition;
import io.wharf.engine.statement.CommandQueries;
import io.wharf.sql.command.Write;
import io.wharf.sql.parser.SequenceReferences;
import io.wharf.sql.system.RelationIndex;
import io.wharf.sql.system.SystemCatalog;
import io.wharf.table.write.Workspace;
import java.security.SecureRandom;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Decides which tables may share a generator, and gives the others their own. */
record SharedGenerators(SchemaCatalog catalog, StatementChecker checker, Database database) {
    private static final LoadingCache<SchemaCatalog, ListMultimap<Long, Use>> USES_BY_CATALOG =
            CacheBuilder.newBuilder().weakKeys().maximumSize(64).build(CacheLoader.from(SharedGenerators::indexUses));

    private record Use(TableDefinition table, Identity identity) {}

    /** Unless {@code isClone}, a counter of the new {@code table} that no other table has is unused. */
    TableDefinition separateGenerators(TableDefinition table, boolean isClone) {
        return table.withIdentities(table.identities().stream()
                .map(identity -> separateGenerator(identity, table.id(), isClone))
                .toList());
    }

    private Identity separateGenerator(Identity identity, long tableId, boolean isClone) {
        List<TableDefinition> sources = listSources(identity.counterId());
        List<TableDefinition> usableSources = listUsableSources(identity.counterId());
        if (checker.isSuperuser()) {
            // Earlier releases may have left several tables without a source, and a past version may have no live table
            // at all.
            return listSourceUses(identity.counterId()).stream()
                    .min(Comparator.comparing((Use use) -> use.identity.sourceTableId() != 0)
                            .thenComparing(use -> !checker.isDirectOwner(use.table)))
                    .map(source -> identity.withSource(source.table.id(), true))
                    .orElse(identity.withSource(0, false));
        }
        if (!sources.isEmpty()) {
            return usableSources.stream()
                    .filter(checker::canInsert)
                    .findFirst()
                    .map(source -> identity.withSource(
                            source.id(), usableSources.stream().anyMatch(checker::isDirectOwner)))
                    .orElseGet(() -> forkGenerator(identity, tableId));
        }
        List<Use> uses = listUses(identity.counterId());
        return (uses.isEmpty() && !isClone) || uses.stream().anyMatch(use -> checker.canInsert(use.table))
                ? identity
                : forkGenerator(identity, tableId);
    }

    /** Returns whether {@code identity} is that of a grantee's copy whose source still uses the counter. Otherwise the copy may have replaced it. */
    boolean dependsOnSource(Identity identity) {
        return !identity.trusted()
                && identity.sourceTableId() != 0
                && listUses(identity.counterId()).stream().anyMatch(use -> use.table.id() == identity.sourceTableId());
    }

    /** Returns the permanent tables that use the counter without depending on a source. */
    List<TableDefinition> listSources(long counterId) {
        return listSourceUses(counterId).stream().map(Use::table).toList();
    }

    /** Returns those of {@link #listSources} whose INSERT privilege includes the use of the counter. */
    List<TableDefinition> listUsableSources(long counterId) {
        return listSourceUses(counterId).stream()
                .filter(use -> !lacksPrivilege(use))
                .map(Use::table)
                .toList();
    }

    /** Returns the generator that {@code write} calls although its table must first stop sharing it. */
    Optional<Identity> findUnauthorizedGenerator(Write write) {
        return write.table().identities().stream()
                .flatMap(identity -> listUses(identity.counterId()).stream())
                .filter(use -> use.table.id() == write.table().id() && isSource(use) && lacksPrivilege(use))
                .map(Use::identity)
                .filter(identity -> CommandQueries.callsFunction(write, Set.of(identity.formatFunctionName())))
                .findFirst();
    }

    /**
     * Returns {@code workspace} with a new generator in place of {@code identity} for {@code table}, the other tables of its owner,
     * and their copies. It records them as read, since a concurrent insert could take a value above the new start.
     */
    Workspace replaceGenerator(Workspace workspace, TableDefinition table, Identity identity) {
        List<Use> uses = listUses(identity.counterId());
        Set<Long> ownedIds = uses.stream()
                .filter(use -> isSource(use) && checker.haveSameOwner(use.table, table))
                .map(use -> use.table.id())
                .collect(Collectors.toSet());
        Identity fork = forkGenerator(identity, new SecureRandom().nextLong());
        Workspace changed = workspace;
        for (Use use : uses) {
            if (ownedIds.contains(use.table.id()) || ownedIds.contains(use.identity.sourceTableId())) {
                // The owner's tables are the originals of the new counter.
                UnaryOperator<Identity> replacement =
                        old -> (ownedIds.contains(use.table.id()) && !old.trusted() ? old.withSource(0, false) : old)
                                .withCounter(fork.counterId(), fork.restart());
                TableDefinition altered = use.table.withIdentities(use.table.identities().stream()
                        .map(old -> old.counterId() == identity.counterId() ? replacement.apply(old) : old)
                        .toList());
                changed = changed.applySchemaChanges(List.of(new SchemaChange.AlterRelation(altered)))
                        .recordRead(altered.id());
            }
        }
        return changed;
    }

    /**
     * Returns whether {@code use} shares its counter with other owners' tables, into none of which the user or its owner may insert.
     * Of two tables without a recorded source, either may be the copy; such a table is never the copy of one that records its source.
     */
    private boolean lacksPrivilege(Use use) {
        if (use.identity.trusted() || checker.isSuperuser()) {
            return false;
        }
        List<TableDefinition> foreignTables = listSourceUses(use.identity.counterId()).stream()
                .filter(other -> use.identity.sourceTableId() != 0 || other.identity.sourceTableId() == 0)
                .filter(other -> other.identity.sourceTableId() != use.table.id())
                .map(Use::table)
                .filter(other -> other.id() != use.table.id() && !checker.haveSameOwner(other, use.table))
                .toList();
        return !foreignTables.isEmpty()
                && foreignTables.stream()
                        .noneMatch(other -> checker.canInsert(other) || checker.canOwnerInsert(use.table, other));
    }

    /**
     * Returns whether a permanent table other than the owner of {@code sequence}, or another stored sequence, takes values from its counter.
     * For the original table's sequence, that of a former copy counts only while a definition uses it.
     */
    static boolean isShared(SequenceDefinition sequence, SchemaCatalog catalog) {
        long counterId = sequence.options().counterId();
        List<Use> uses = USES_BY_CATALOG.getUnchecked(catalog).get(counterId);
        boolean isOriginal = uses.stream()
                .anyMatch(use -> sequence.isOwnedByTable(use.table.id()) && use.identity.sourceTableId() == 0);
        return uses.stream()
                        .anyMatch(use -> !sequence.isOwnedByTable(use.table.id())
                                && !SystemCatalog.isTemporarySchema(use.table.schemaName()))
                || RelationIndex.of(catalog).listStoredSequences(counterId).stream()
                        .anyMatch(
                                other -> other.id() != sequence.id() && (!isOriginal || isReferenced(other, catalog)));
    }

    private static boolean isReferenced(SequenceDefinition sequence, SchemaCatalog catalog) {
        return catalog.getRelations().stream()
                .anyMatch(relation -> RelationIndex.of(catalog).usesSequenceOf(relation, sequence.id())
                        || relation.columns().stream()
                                .anyMatch(column ->
                                        SequenceReferences.listIds(column).contains(sequence.id())));
    }

    /**
     * Returns whether the implicit {@code sequence} shares its counter by a grant that can end, as a temporary copy or a grantee's
     * copy does with its source. Only the uses of a table's generator are checked against that grant, not those of a stored sequence.
     */
    static boolean isSharedByGrant(SequenceDefinition sequence, SchemaCatalog catalog) {
        if (SystemCatalog.isTemporarySchema(sequence.schemaName())) {
            return isShared(sequence, catalog);
        }
        List<Use> uses = USES_BY_CATALOG
                .getUnchecked(catalog)
                .get(sequence.options().counterId())
                .stream()
                .filter(use -> !SystemCatalog.isTemporarySchema(use.table.schemaName()))
                .toList();
        return uses.stream()
                .filter(use -> sequence.isOwnedByTable(use.table.id()) && !use.identity.trusted())
                .anyMatch(use -> uses.stream()
                        .anyMatch(other -> (!other.identity.trusted() || use.identity.sourceTableId() != 0)
                                && !findOwner(other.table, catalog).equals(findOwner(use.table, catalog))));
    }

    private static Optional<String> findOwner(TableDefinition table, SchemaCatalog catalog) {
        return Optional.ofNullable(catalog.getAccessLists().get(new AccessKey.Relation(table.id())))
                .map(AccessList::owner);
    }

    /** Returns {@code sequence} with a new counter, which starts after every value of its current counter so far. */
    SequenceDefinition forkSequence(SequenceDefinition sequence) {
        SequenceDefinition.Options options = sequence.options();
        return sequence.withOptions(
                options.withCounter(
                        deriveCounterId(options.counterId(), sequence.id()), readNextValue(sequence.createGenerator())),
                sequence.owningColumn());
    }

    private List<Use> listSourceUses(long counterId) {
        return listUses(counterId).stream().filter(this::isSource).toList();
    }

    private boolean isSource(Use use) {
        return !dependsOnSource(use.identity) && !SystemCatalog.isTemporarySchema(use.table.schemaName());
    }

    private List<Use> listUses(long counterId) {
        return USES_BY_CATALOG.getUnchecked(catalog).get(counterId);
    }

    private static ListMultimap<Long, Use> indexUses(SchemaCatalog catalog) {
        return catalog.getRelations().stream()
                .flatMap(relation -> relation instanceof TableDefinition table
                        ? table.identities().stream().map(identity -> new Use(table, identity))
                        : Stream.empty())
                .collect(ImmutableListMultimap.toImmutableListMultimap(use -> use.identity.counterId(), use -> use));
    }

    /** The result starts above every value of {@code identity} so far. An equal {@code seed} yields the same counter, as each run of one statement needs. */
    private Identity forkGenerator(Identity identity, long seed) {
        return identity.withCounter(
                        deriveCounterId(identity.counterId(), seed),
                        readNextValue(identity.createGenerator(new ColumnDefinition(0, "", SqlType.BIGINT, true))))
                .withSource(0, false);
    }

    static long deriveCounterId(long counterId, long seed) {
        return Hashing.murmur3_128()
                        .newHasher()
                        .putLong(seed)
                        .putLong(counterId)
                        .hash()
                        .asLong()
                >>> 1;
    }

    private long readNextValue(Generator generator) {
        Generator.State state = database.getGenerators().readState(generator);
        return LongMath.saturatedAdd(state.lastValue(), state.isCalled() ? generator.increment() : 0);
    }
}
