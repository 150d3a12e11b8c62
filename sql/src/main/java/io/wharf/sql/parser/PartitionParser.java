package io.wharf.sql.parser;

import io.wharf.sql.ast.ExpressionSyntax;
import io.wharf.sql.ast.QualifiedName;
import io.wharf.sql.ast.SchemaSyntax;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/** Parses partition keys and bounds. */
record PartitionParser(TokenStream tokens, QueryParser queries) {
    /** Parses what follows PARTITION BY. {@code table} parses the options after the key. */
    SchemaSyntax parseKey(Supplier<SchemaSyntax.CreateTable> table) {
        boolean isRange = tokens.isAt("range");
        if (!tokens.acceptAny("range", "list") || !tokens.peek(2).matches(")")) {
            throw tokens.createUnsupported("partitioning, other than by RANGE or LIST of one column,");
        }
        String columnName = tokens.parseParenthesized(tokens::parseName);
        return new SchemaSyntax.CreatePartitionedTable(table.get(), columnName, isRange);
    }

    SchemaSyntax parseBound(SchemaSyntax.NewRelation partition, boolean isNew, QualifiedName parentName) {
        tokens.rejectFeature("a partition with its own constraints or defaults", "(");
        List<ExpressionSyntax> values = new ArrayList<>();
        boolean isRange = tokens.accept("for", "values", "from");
        if (isRange) {
            values.add(tokens.parseParenthesized(queries.getExpressionParser()::parseExpression));
            tokens.expect("to");
            values.add(tokens.parseParenthesized(queries.getExpressionParser()::parseExpression));
        } else if (tokens.accept("for", "values", "in")) {
            values.addAll(tokens.parseParenthesizedList(queries.getExpressionParser()::parseExpression));
        } else {
            tokens.expect("default");
        }
        tokens.rejectFeature("a partitioned partition", "partition");
        return new SchemaSyntax.AddPartition(partition, isNew, parentName, isRange, values);
    }
}
