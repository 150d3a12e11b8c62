package io.wharf.table.state;

import com.google.common.primitives.Longs;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.RelationDefinition;
import io.wharf.data.SchemaCatalog;
import io.wharf.data.SequenceDefinition;
import io.wharf.data.TableDefinition;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Keeps concurrent DDL from dropping a sequence that a default uses. A replay does not check this, since earlier releases committed such DDL. */
public final class SequenceUses {
    /** A stored default names a sequence by its id. */
    private static final Pattern REFERENCE = Pattern.compile("(?i)val\\s*\\(\\s*'#([0-9]+)'");

    private SequenceUses() {}

    /** Returns the ids of the sequences that the defaults of {@code relation} use. */
    public static List<Long> listIds(RelationDefinition relation) {
        return relation.columns().stream()
                .flatMap(column -> Stream.ofNullable(column.defaultSql()))
                .flatMap(sql -> REFERENCE.matcher(sql).results())
                .flatMap(match -> Stream.ofNullable(Longs.tryParse(match.group(1))))
                .toList();
    }

    /** Throws 2BP01 if a default in {@code after} uses one of {@code droppedIds}, which are relations of {@code before}. */
    public static void checkDrops(Collection<Long> droppedIds, SchemaCatalog before, SchemaCatalog after) {
        List<Long> sequenceIds = droppedIds.stream()
                .filter(id -> before.findRelation(id).orElse(null) instanceof SequenceDefinition
                        && after.findRelation(id).isEmpty())
                .toList();
        if (sequenceIds.isEmpty()) {
            return;
        }
        for (RelationDefinition relation : after.getRelations()) {
            if (relation instanceof TableDefinition && !Collections.disjoint(listIds(relation), sequenceIds)) {
                throw new WharfException(
                        SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
                        "cannot drop a sequence because a default of table \"%s\" depends on it"
                                .formatted(relation.name()));
            }
        }
    }
}
