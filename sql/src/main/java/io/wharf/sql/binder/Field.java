package io.wharf.sql.binder;

import io.wharf.data.ColumnDefinition;
import io.wharf.data.RelationDefinition;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Symbol;
import java.util.List;
import java.util.stream.IntStream;

/** A named column that expressions can refer to. */
record Field(String name, Expression value) {
    static List<Field> createAll(List<String> names, List<? extends Expression> values) {
        return IntStream.range(0, names.size())
                .mapToObj(index -> new Field(names.get(index), values.get(index)))
                .toList();
    }

    static List<Expression> referenceSymbols(List<Symbol> symbols) {
        return symbols.stream().<Expression>map(Expression.Column::new).toList();
    }

    static List<String> getColumnNames(RelationDefinition relation) {
        return relation.columns().stream().map(ColumnDefinition::name).toList();
    }
}
