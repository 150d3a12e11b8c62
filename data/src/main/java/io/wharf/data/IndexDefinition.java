package io.wharf.data;

import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An index, which CREATE INDEX or a constraint declared.
 *
 * @param predicateSql the text of the WHERE condition, or null
 * @param columnIds every column that the keys, the included columns, the predicate or {@code projection} read
 * @param projection present if the method is {@link ProjectionDefinition#METHOD}
 */
public record IndexDefinition(
        String name,
        String method,
        List<Key> keys,
        List<Integer> includedColumnIds,
        @Nullable String predicateSql,
        List<Integer> columnIds,
        Kind kind,
        boolean nullsNotDistinct,
        @Nullable ProjectionDefinition projection) {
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
        this(name, method, keys, includedColumnIds, predicateSql, columnIds, Kind.PLAIN, false, null);
    }

    /** Returns the index of a constraint. */
    public static IndexDefinition createForColumns(
            String name, Kind kind, List<Integer> keyIds, List<Integer> includedIds, boolean nullsNotDistinct) {
        return new IndexDefinition(
                name,
                "btree",
                keyIds.stream().map(id -> Key.createValue(id, null)).toList(),
                includedIds,
                null,
                Stream.concat(keyIds.stream(), includedIds.stream()).distinct().toList(),
                kind,
                nullsNotDistinct,
                null);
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
            boolean nullsFirst) {
        /** Returns a key without options. */
        public static Key createValue(int columnId, @Nullable String expressionSql) {
            return new Key(columnId, expressionSql, "", false, false);
        }

        Key mapColumns(UnaryOperator<Integer> idMapper, UnaryOperator<String> sqlMapper) {
            return expressionSql == null
                    ? new Key(idMapper.apply(columnId), null, operatorClass, descending, nullsFirst)
                    : new Key(columnId, sqlMapper.apply(expressionSql), operatorClass, descending, nullsFirst);
        }
    }

    /** Returns the text of each expression, and of the predicate. */
    public Stream<String> streamTexts() {
        return Stream.of(
                        keys.stream().flatMap(key -> Stream.ofNullable(key.expressionSql)),
                        Stream.ofNullable(predicateSql),
                        projection == null ? Stream.<String>empty() : projection.streamTexts())
                .flatMap(texts -> texts);
    }

    public IndexDefinition withProjection(ProjectionDefinition newProjection, List<Integer> newColumnIds) {
        return new IndexDefinition(
                name,
                method,
                keys,
                includedColumnIds,
                predicateSql,
                newColumnIds,
                kind,
                nullsNotDistinct,
                newProjection);
    }

    /** Returns whether a key is an expression, or there is a predicate. */
    public boolean hasExpressions() {
        return predicateSql != null || keys.stream().anyMatch(key -> key.expressionSql != null);
    }

    public IndexDefinition withName(String newName) {
        return new IndexDefinition(
                newName, method, keys, includedColumnIds, predicateSql, columnIds, kind, nullsNotDistinct, projection);
    }

    /** Returns this index with {@code idMapper} applied to each column id, and {@code sqlMapper} to each text. */
    public IndexDefinition mapColumns(UnaryOperator<Integer> idMapper, UnaryOperator<String> sqlMapper) {
        return new IndexDefinition(
                name,
                method,
                keys.stream().map(key -> key.mapColumns(idMapper, sqlMapper)).toList(),
                includedColumnIds.stream().map(idMapper).toList(),
                predicateSql == null ? null : sqlMapper.apply(predicateSql),
                columnIds.stream().map(idMapper).toList(),
                kind,
                nullsNotDistinct,
                projection == null ? null : projection.mapColumns(idMapper, sqlMapper));
    }
}
