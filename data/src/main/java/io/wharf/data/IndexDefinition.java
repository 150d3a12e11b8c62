package io.wharf.data;

import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An index, which CREATE INDEX or a constraint declared.
 *
 * @param predicateSql the text of the WHERE condition, or null
 * @param columnIds every column that the keys, the included columns or the predicate read
 */
public record IndexDefinition(
        String name,
        String method,
        List<Key> keys,
        List<Integer> includedColumnIds,
        @Nullable String predicateSql,
        List<Integer> columnIds,
        Kind kind,
        boolean nullsNotDistinct) {
    public enum Kind {
        PLAIN,
        UNIQUE_INDEX,
        UNIQUE_CONSTRAINT,
        /** Only {@link TableDefinition#describePrimaryKey} has this kind. */
        PRIMARY_KEY
    }

    public IndexDefinition(
            String name,
            String method,
            List<Key> keys,
            List<Integer> includedColumnIds,
            @Nullable String predicateSql,
            List<Integer> columnIds) {
        this(name, method, keys, includedColumnIds, predicateSql, columnIds, Kind.PLAIN, false);
    }

    /** Returns the index of a constraint. */
    public static IndexDefinition createForColumns(
            String name, Kind kind, List<Integer> keyIds, List<Integer> includedIds, boolean nullsNotDistinct) {
        return new IndexDefinition(
                name,
                "btree",
                keyIds.stream().map(id -> new Key(id, null, "", false, false)).toList(),
                includedIds,
                null,
                Stream.concat(keyIds.stream(), includedIds.stream()).distinct().toList(),
                kind,
                nullsNotDistinct);
    }

    public boolean isUnique() {
        return kind != Kind.PLAIN;
    }

    /** The column {@code columnId}, or an expression if {@code expressionSql} is present. {@code operatorClass} may be empty. */
    public record Key(
            int columnId,
            @Nullable String expressionSql,
            String operatorClass,
            boolean descending,
            boolean nullsFirst) {}

    /** Returns whether a key is an expression, or there is a predicate. */
    public boolean hasExpressions() {
        return predicateSql != null || keys.stream().anyMatch(key -> key.expressionSql != null);
    }

    public IndexDefinition withName(String newName) {
        return new IndexDefinition(
                newName, method, keys, includedColumnIds, predicateSql, columnIds, kind, nullsNotDistinct);
    }

    /** Returns this index with {@code idMapper} applied to each column id, and {@code sqlMapper} to each text. */
    public IndexDefinition mapColumns(UnaryOperator<Integer> idMapper, UnaryOperator<String> sqlMapper) {
        return new IndexDefinition(
                name,
                method,
                keys.stream()
                        .map(key -> key.expressionSql == null
                                ? new Key(
                                        idMapper.apply(key.columnId),
                                        null,
                                        key.operatorClass,
                                        key.descending,
                                        key.nullsFirst)
                                : new Key(
                                        key.columnId,
                                        sqlMapper.apply(key.expressionSql),
                                        key.operatorClass,
                                        key.descending,
                                        key.nullsFirst))
                        .toList(),
                includedColumnIds.stream().map(idMapper).toList(),
                predicateSql == null ? null : sqlMapper.apply(predicateSql),
                columnIds.stream().map(idMapper).toList(),
                kind,
                nullsNotDistinct);
    }
}
