package io.wharf.engine.access;

import com.google.common.hash.Hashing;
import com.google.common.math.LongMath;
import io.wharf.commit.Database;
import io.wharf.data.Identity;
import io.wharf.data.RelationDefinition;
import io.wharf.data.SchemaCatalog;
import io.wharf.data.TableDefinition;
import io.wharf.sql.system.SystemCatalog;
import java.util.List;
import java.util.function.Predicate;

/** Lets a copy of a table share a generator only if its creator could also advance that generator through the source. */
record SharedGenerators(SchemaCatalog catalog, StatementChecker checker, Database database) {
    /** Unless {@code isClone}, a counter of the new {@code table} that no other table has is unused. */
    TableDefinition separateGenerators(TableDefinition table, boolean isClone) {
        return table.withIdentities(table.identities().stream()
                .map(identity -> separateGenerator(identity, table.id(), isClone))
                .toList());
    }

    private Identity separateGenerator(Identity identity, long tableId, boolean isClone) {
        List<RelationDefinition> sources = listSources(catalog, identity.counterId());
        if (!sources.isEmpty()) {
            return sources.stream()
                    .filter(checker::canInsert)
                    .findFirst()
                    .map(source -> identity.withSourceTableId(
                            sources.stream().anyMatch(checker::isDirectOwner) ? 0 : source.id()))
                    .orElseGet(() -> forkGenerator(identity, tableId));
        }
        List<RelationDefinition> tables = listTables(catalog, other -> other.counterId() == identity.counterId());
        return (tables.isEmpty() && !isClone) || tables.stream().anyMatch(checker::canInsert)
                ? identity
                : forkGenerator(identity, tableId);
    }

    /** Returns whether {@code identity} is that of a copy whose source still uses the counter. Otherwise the copy may have replaced it. */
    static boolean hasSource(SchemaCatalog catalog, Identity identity) {
        return identity.sourceTableId() != 0
                && catalog.findRelation(identity.sourceTableId()).orElse(null) instanceof TableDefinition source
                && source.identities().stream().anyMatch(other -> other.counterId() == identity.counterId());
    }

    /** Returns the permanent tables whose INSERT privilege includes the use of the counter. */
    static List<RelationDefinition> listSources(SchemaCatalog catalog, long counterId) {
        return listTables(catalog, identity -> identity.counterId() == counterId && !hasSource(catalog, identity))
                .stream()
                .filter(table -> !SystemCatalog.isTemporarySchema(table.schemaName()))
                .toList();
    }

    private static List<RelationDefinition> listTables(SchemaCatalog catalog, Predicate<Identity> identityFilter) {
        return catalog.getRelations().stream()
                .filter(relation -> relation instanceof TableDefinition table
                        && table.identities().stream().anyMatch(identityFilter))
                .toList();
    }

    /** The result starts above every value of {@code identity} so far. Each run of one statement gets the same counter. */
    private Identity forkGenerator(Identity identity, long tableId) {
        long counterId = Hashing.murmur3_128()
                        .newHasher()
                        .putLong(tableId)
                        .putLong(identity.counterId())
                        .hash()
                        .asLong()
                >>> 1;
        long reservedRange =
                LongMath.saturatedMultiply(identity.increment(), database.readCounterLimit(identity.counterId()));
        return new Identity(
                identity.columnId(),
                identity.kind(),
                counterId,
                identity.start(),
                LongMath.saturatedAdd(identity.restart(), reservedRange),
                identity.increment(),
                0);
    }
}
