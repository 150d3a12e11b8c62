package io.wharf.sql.parser;

import io.wharf.sql.ast.Identifier;
import io.wharf.sql.ast.StatementSyntax;
import io.wharf.sql.ast.StatementSyntax.Option;
import io.wharf.sql.ast.TableSyntax;
import io.wharf.sql.command.BucketOptions;
import java.util.ArrayList;
import java.util.List;

/** Parses COPY, after its first keyword, with both the parenthesized and the older option syntax. */
final class CopyParser {
    private final TokenStream tokens;
    private final QueryParser queries;

    CopyParser(TokenStream tokens, QueryParser queries) {
        this.tokens = tokens;
        this.queries = queries;
    }

    StatementSyntax parseCopy() {
        TableSyntax source;
        List<Identifier> columnNames = List.of();
        boolean isInput = false;
        if (tokens.accept("(")) {
            tokens.rejectFeature("COPY of a data-modifying statement", "insert", "update", "delete", "merge");
            source = new TableSyntax.DerivedTable(queries.parseQuery(), false, null);
            tokens.expect(")");
        } else {
            source = new TableSyntax.NamedTable(tokens.parseQualifiedName(), null);
            columnNames = tokens.parseOptionalColumnNames();
            isInput = tokens.isAt("from");
        }
        tokens.expect(isInput ? "from" : "to");
        String url = null;
        if (tokens.peek().kind() == TokenKind.STRING && tokens.peek().text().startsWith(BucketOptions.URL_SCHEME)) {
            url = tokens.next().text();
        } else if (tokens.isAt("program") || tokens.peek().kind() == TokenKind.STRING) {
            throw tokens.createUnsupported("COPY with a file or program on the server")
                    .withHint("Use COPY FROM STDIN, COPY TO STDOUT, psql's \\copy or an s3:// URL.");
        } else {
            tokens.expect(tokens.isAt("stdin") ? "stdin" : "stdout");
        }
        tokens.accept("with");
        List<Option> options = tokens.isAt("(") ? parseOptions(tokens) : parseLegacyOptions();
        return new StatementSyntax.CopyStatement(
                source,
                columnNames,
                isInput,
                url,
                options,
                isInput ? queries.getExpressionParser().parseOptionalClause("where") : null);
    }

    /** Parses {@code (name [value], ...)}, where a value may be a parenthesized list or {@code *}. */
    static List<Option> parseOptions(TokenStream tokens) {
        return tokens.parseParenthesizedList(() -> {
            int offset = tokens.getOffset();
            String name = tokens.parseLabel();
            if (BucketOptions.TABLE_OPTION_NAMES.contains(name) && !tokens.isAt(",") && !tokens.isAt(")")) {
                return new Option(name, tokens.parseQualifiedName().parts(), offset);
            }
            List<String> values = tokens.isAt(",") || tokens.isAt(")")
                    ? List.of()
                    : tokens.isAt("(")
                            ? tokens.parseParenthesizedList(tokens::parseOptionValue)
                            : List.of(tokens.accept("*") ? "*" : tokens.parseOptionValue());
            return new Option(name, values, offset);
        });
    }

    private List<Option> parseLegacyOptions() {
        List<Option> options = new ArrayList<>();
        while (!tokens.isAtStatementEnd() && !tokens.isAt("where")) {
            int offset = tokens.getOffset();
            if (tokens.isAt("csv") || tokens.isAt("binary")) {
                options.add(new Option("format", List.of(tokens.next().text()), offset));
            } else if (tokens.isAt("header") || tokens.isAt("freeze")) {
                options.add(new Option(tokens.next().text(), List.of(), offset));
            } else if (tokens.accept("force")) {
                String name = (tokens.accept("not") ? "force_not_" : "force_") + tokens.parseLabel();
                options.add(new Option(
                        name, tokens.accept("*") ? List.of("*") : tokens.parseList(tokens::parseName), offset));
            } else {
                String name = tokens.expectKind(TokenKind.WORD).text();
                tokens.accept("as");
                options.add(new Option(
                        name, List.of(tokens.expectKind(TokenKind.STRING).text()), offset));
            }
        }
        return options;
    }
}
