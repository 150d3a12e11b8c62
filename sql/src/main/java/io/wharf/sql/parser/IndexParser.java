package io.wharf.sql.parser;

import io.wharf.data.ProjectionDefinition;
import io.wharf.sql.ast.ExpressionSyntax;
import io.wharf.sql.ast.Identifier;
import io.wharf.sql.ast.QualifiedName;
import io.wharf.sql.ast.SchemaSyntax;
import java.util.List;

/** Parses CREATE, ALTER and DROP INDEX, each after its second keyword. */
final class IndexParser {
    private final TokenStream tokens;
    private final QueryParser queries;

    IndexParser(TokenStream tokens, QueryParser queries) {
        this.tokens = tokens;
        this.queries = queries;
    }

    SchemaSyntax parseCreate(boolean unique) {
        tokens.accept("concurrently");
        boolean ifNotExists = tokens.accept("if", "not", "exists");
        String name = ifNotExists || !tokens.isAt("on") ? tokens.parseName() : null;
        tokens.expect("on");
        QualifiedName tableName = queries.getFromParser().parseTableName();
        String method = tokens.accept("using") ? tokens.parseName() : "btree";
        List<SchemaSyntax.IndexKey> keys = tokens.parseParenthesizedList(this::parseKey);
        List<Identifier> includedNames =
                tokens.accept("include") ? tokens.parseParenthesizedList(tokens::parseIdentifier) : List.of();
        boolean nullsNotDistinct = parseNullsNotDistinct(tokens);
        SchemaSyntax.ProjectionOptions options = method.equals(ProjectionDefinition.METHOD) && tokens.accept("with")
                ? ProjectionOptionParser.parseOptions(tokens)
                : new SchemaSyntax.ProjectionOptions(null, null);
        tokens.rejectFeature("this clause of CREATE INDEX", "with", "tablespace");
        return new SchemaSyntax.CreateIndex(
                name,
                ifNotExists,
                tableName,
                method,
                keys,
                includedNames,
                tokens.accept("where") ? parseExpression() : null,
                unique,
                unique && nullsNotDistinct,
                options);
    }

    static boolean parseNullsNotDistinct(TokenStream tokens) {
        return !tokens.accept("nulls", "distinct") && tokens.accept("nulls", "not", "distinct");
    }

    SchemaSyntax.SourceExpression parseExpression() {
        int offset = tokens.getOffset();
        ExpressionSyntax expression = queries.getExpressionParser().parseExpression();
        return new SchemaSyntax.SourceExpression(expression, tokens.getTextSince(offset), offset);
    }

    private SchemaSyntax.IndexKey parseKey() {
        SchemaSyntax.SourceExpression value = parseExpression();
        String operatorClass = tokens.peek().isIdentifier() && !tokens.isAt("nulls")
                ? tokens.parseQualifiedName().getLastPart()
                : "";
        tokens.rejectFeature("a parameter of an operator class", "(");
        boolean descending = !tokens.accept("asc") && tokens.accept("desc");
        return new SchemaSyntax.IndexKey(value, operatorClass, descending, queries.parseNullsFirst(descending));
    }

    SchemaSyntax parseAlter() {
        boolean ifExists = tokens.accept("if", "exists");
        QualifiedName name = tokens.parseQualifiedName();
        if (tokens.accept("attach", "partition")) {
            tokens.parseQualifiedName();
            return new SchemaSyntax.AttachIndex(name);
        }
        if (!tokens.accept("rename", "to")) {
            throw tokens.createUnsupported("ALTER INDEX, other than RENAME TO,");
        }
        return new SchemaSyntax.RenameIndex(name, ifExists, tokens.parseName());
    }

    SchemaSyntax parseDrop() {
        tokens.accept("concurrently");
        boolean ifExists = tokens.accept("if", "exists");
        List<QualifiedName> names = tokens.parseList(tokens::parseQualifiedName);
        return new SchemaSyntax.DropIndex(names, ifExists, !tokens.accept("restrict") && tokens.accept("cascade"));
    }
}
