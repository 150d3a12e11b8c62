package io.wharf.table.state;

import com.google.common.collect.Lists;
import com.google.common.primitives.Longs;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.ColumnDefinition;
import io.wharf.data.FunctionDefinition;
import io.wharf.data.RelationDefinition;
import io.wharf.data.SchemaCatalog;
import io.wharf.data.SequenceDefinition;
import io.wharf.data.TableDefinition;
import io.wharf.table.proto.RelationPrecondition;
import io.wharf.table.proto.TransactionChanges;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Keeps concurrent DDL from dropping a sequence that a default or a function uses. A replay does not check this, since earlier releases committed such DDL. */
public final class SequenceUses {
    /** A stored default names a sequence by its id. */
    private static final Pattern REFERENCE = Pattern.compile("(?i)val\\s*\\(\\s*'#([0-9]+)'");

    private SequenceUses() {}

    /** Returns the ids of the sequences that the defaults of {@code relation} use, or the body of a function. */
    public static List<Long> listIds(RelationDefinition relation) {
        Stream<String> texts = relation instanceof FunctionDefinition function
                ? Stream.concat(Stream.of(function.getDependentSql()), streamDefaults(function.parameters()))
                : streamDefaults(relation.columns());
        return texts.flatMap(sql -> REFERENCE.matcher(sql).results())
                .flatMap(match -> Stream.ofNullable(Longs.tryParse(match.group(1))))
                .toList();
    }

    private static Stream<String> streamDefaults(List<ColumnDefinition> columns) {
        return columns.stream().flatMap(column -> Stream.ofNullable(column.defaultSql()));
    }

    /** Returns the ids of the tables of {@code base} whose implicit sequences {@code relation} uses, unless it does so in {@code base} too. */
    public static List<Long> listNewlyUsedTableIds(RelationDefinition relation, SchemaCatalog base) {
        Set<Long> sequenceIds = new HashSet<>(listIds(relation));
        base.findRelation(relation.id()).ifPresent(old -> listIds(old).forEach(sequenceIds::remove));
        sequenceIds.removeIf(id -> base.findRelation(id).isPresent());
        return sequenceIds.isEmpty()
                ? List.of()
                : base.getRelations().stream()
                        .filter(table -> streamDefinedIds(table).anyMatch(sequenceIds::contains))
                        .map(RelationDefinition::id)
                        .toList();
    }

    /** Returns the id of {@code relation} if it is a sequence, and the ids of its implicit sequences if it is a table. */
    private static Stream<Long> streamDefinedIds(RelationDefinition relation) {
        return switch (relation) {
            case SequenceDefinition sequence -> Stream.of(sequence.id());
            case TableDefinition table ->
                table.identities().stream()
                        .map(identity -> SequenceDefinition.describeIdentity(table, identity, "")
                                .id());
            default -> Stream.empty();
        };
    }

    private static Set<Long> collectDefinedIds(Collection<Long> relationIds, SchemaCatalog catalog) {
        return relationIds.stream()
                .flatMap(id -> catalog.findRelation(id).stream())
                .flatMap(SequenceUses::streamDefinedIds)
                .collect(Collectors.toCollection(HashSet::new));
    }

    /** Throws 2BP01 if a definition in {@code after} uses a stored or implicit sequence that {@code changes} remove from {@code before}. */
    public static void checkDrops(TransactionChanges changes, SchemaCatalog before, SchemaCatalog after) {
        // Each dropped or altered relation has a precondition.
        List<Long> changedIds = Lists.transform(changes.getPreconditionsList(), RelationPrecondition::getRelationId);
        Set<Long> sequenceIds = collectDefinedIds(changedIds, before);
        // A sequence keeps its id when it changes from stored to implicit, or from implicit to stored.
        sequenceIds.removeAll(collectDefinedIds(changedIds, after));
        sequenceIds.removeIf(id -> after.findRelation(id).isPresent());
        if (sequenceIds.isEmpty()) {
            return;
        }
        for (RelationDefinition relation : after.getRelations()) {
            if (!Collections.disjoint(sequenceIds, listIds(relation))) {
                throw new WharfException(
                        SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
                        "cannot drop a sequence because \"%s\" depends on it"
                                .formatted(
                                        relation instanceof FunctionDefinition function
                                                ? function.functionName()
                                                : relation.name()));
            }
        }
    }
}
