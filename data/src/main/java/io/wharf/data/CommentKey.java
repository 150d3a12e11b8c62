package io.wharf.data;

import com.google.common.collect.Streams;
import java.util.HashSet;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Identifies a comment that is not part of a {@link RelationDefinition}. {@code tableId} is 0 for a schema. */
public record CommentKey(Kind kind, long tableId, String name) {
    /** The names are stored. */
    public enum Kind {
        SCHEMA,
        INDEX,
        CONSTRAINT
    }

    public static CommentKey createForSchema(String schemaName) {
        return new CommentKey(Kind.SCHEMA, 0, schemaName);
    }

    /** Returns the keys of the indexes of {@code relation}, and of its constraints other than NOT NULL. */
    public static Set<CommentKey> listKeys(@Nullable RelationDefinition relation) {
        Set<CommentKey> keys = new HashSet<>();
        if (relation instanceof TableDefinition table) {
            table.listIndexNames().forEach(name -> keys.add(new CommentKey(Kind.INDEX, table.id(), name)));
            Streams.concat(
                            table.checks().stream().map(CheckConstraint::name),
                            table.foreignKeys().stream().map(ForeignKey::name),
                            table.primaryKey().isEmpty()
                                    ? Stream.<String>empty()
                                    : Stream.of(table.getPrimaryKeyName()),
                            table.indexes().stream()
                                    .filter(index -> index.kind() == IndexDefinition.Kind.UNIQUE_CONSTRAINT)
                                    .map(IndexDefinition::name))
                    .forEach(name -> keys.add(new CommentKey(Kind.CONSTRAINT, table.id(), name)));
        }
        return keys;
    }
}
