package io.wharf.sql.binder;

import io.wharf.sql.parser.Keywords;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The qualified columns, qualified stars and whole-row references of the stored text {@code sql}, with the FROM items to which they resolve. */
record RelationReferences(String sql, List<Reference> references) {
    /** {@code columnName} is null for a star or a whole row. */
    record Reference(
            int offset,
            Namespace.Relation relation,
            @Nullable String columnName) {}

    RelationReferences(String sql) {
        this(sql, new ArrayList<>());
    }

    /** Returns, by offset, the new dotted name of each reference to a relation for which {@code findAlias} returns a name. */
    Map<Integer, String> formatNames(Function<Namespace.Relation, @Nullable String> findAlias) {
        Map<Integer, String> namesByOffset = new HashMap<>();
        for (Reference reference : references) {
            String alias = findAlias.apply(reference.relation());
            String columnName = reference.columnName();
            if (alias != null) {
                namesByOffset.put(
                        reference.offset(),
                        Keywords.quoteIdentifier(alias)
                                + (columnName == null ? "" : "." + Keywords.quoteIdentifier(columnName)));
            }
        }
        return namesByOffset;
    }
}
