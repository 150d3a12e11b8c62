package io.wharf.sql.binder;

import com.google.common.collect.Lists;
import io.wharf.data.ColumnDefinition;
import io.wharf.data.RelationDefinition;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Symbol;
import java.util.List;
import java.util.stream.IntStream;

/** A named column that expressions can refer to. {@code domainId} is 0 unless its type is a domain. */
record Field(String name, Expression value, long domainId) {
    Field(String name, Expression value) {
        this(name, value, 0);
    }

    static List<Field> createAll(List<String> names, List<? extends Expression> values) {
        return createAll(names, values, List.of());
    }

    /** The fields after the last of {@code domainIds} have no domain. */
    static List<Field> createAll(List<String> names, List<? extends Expression> values, List<Long> domainIds) {
        return IntStream.range(0, names.size())
                .mapToObj(index -> new Field(
                        names.get(index), values.get(index), index < domainIds.size() ? domainIds.get(index) : 0))
                .toList();
    }

    static List<Long> getDomainIds(List<ColumnDefinition> columns) {
        return Lists.transform(columns, ColumnDefinition::domainId);
    }

    Field withName(String newName) {
        return new Field(newName, value, domainId);
    }

    static List<Expression> referenceSymbols(List<Symbol> symbols) {
        return symbols.stream().<Expression>map(Expression.Column::new).toList();
    }

    static List<String> getColumnNames(RelationDefinition relation) {
        return relation.columns().stream().map(ColumnDefinition::name).toList();
    }
}
