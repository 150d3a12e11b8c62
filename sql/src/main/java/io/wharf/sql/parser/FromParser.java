package io.wharf.sql.parser;

import io.wharf.common.SqlState;
import io.wharf.data.SqlType;
import io.wharf.sql.ast.ExpressionSyntax;
import io.wharf.sql.ast.Identifier;
import io.wharf.sql.ast.QualifiedName;
import io.wharf.sql.ast.TableSyntax;
import io.wharf.sql.plan.Plan;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Parses the items of a FROM clause. */
final class FromParser {
    private static final Set<String> JOIN_KEYWORDS =
            Set.of("join", "inner", "left", "right", "full", "cross", "natural");

    private static final Set<String> PAST_POINT_KINDS = Set.of("version", "system_time", "timestamp");

    private final TokenStream tokens;
    private final ExpressionParser expressions;
    private final QueryParser queries;

    FromParser(TokenStream tokens, ExpressionParser expressions, QueryParser queries) {
        this.tokens = tokens;
        this.expressions = expressions;
        this.queries = queries;
    }

    /** Parses {@code keyword} and a list of tables if they follow; otherwise returns none. */
    List<TableSyntax> parseOptionalTables(String keyword) {
        return tokens.accept(keyword) ? tokens.parseList(this::parseTable) : List.of();
    }

    /** Parses a table name. ONLY and {@code *} have no effect, because tables have no children. */
    QualifiedName parseTableName() {
        if (tokens.accept("only")) {
            QualifiedName name = tokens.isAt("(")
                    ? tokens.parseParenthesized(tokens::parseQualifiedName)
                    : tokens.parseQualifiedName();
            return new QualifiedName(name.parts(), name.offset(), true);
        }
        QualifiedName name = tokens.parseQualifiedName();
        tokens.accept("*");
        return name;
    }

    /** Returns whether FOR VERSION AS OF, FOR SYSTEM_TIME AS OF or FOR TIMESTAMP AS OF follows. */
    boolean isAtPastPoint() {
        return tokens.isAt("for") && tokens.peek(1).matchesAny(PAST_POINT_KINDS);
    }

    /** Parses {@code keyword}, the kind of point, AS OF and its argument. */
    TableSyntax.PastTable parsePastTable(QualifiedName name, String keyword, boolean allowsAlias) {
        tokens.expect(keyword);
        if (!tokens.peek().matchesAny(PAST_POINT_KINDS)) {
            throw tokens.createSyntaxError();
        }
        boolean isVersion = tokens.next().matches("version");
        tokens.expect("as", "of");
        return new TableSyntax.PastTable(
                name, isVersion, expressions.parseExpression(), allowsAlias ? parseAlias() : null);
    }

    TableSyntax parseTable() {
        return tokens.parseNested(() -> {
            TableSyntax table = parsePrimary();
            while (tokens.peek().matchesAny(JOIN_KEYWORDS)) {
                table = parseJoin(table);
            }
            return table;
        });
    }

    private TableSyntax parseJoin(TableSyntax left) {
        boolean cross = tokens.accept("cross");
        boolean natural = !cross && tokens.accept("natural");
        Plan.JoinKind kind = Plan.JoinKind.INNER;
        if (!cross && !tokens.accept("inner") && (tokens.isAt("left") || tokens.isAt("right") || tokens.isAt("full"))) {
            kind = Plan.JoinKind.valueOf(tokens.next().text().toUpperCase(Locale.ROOT));
            tokens.accept("outer");
        }
        tokens.expect("join");
        if (cross || natural) {
            return new TableSyntax.JoinedTable(kind, left, parsePrimary(), null, List.of(), natural);
        }
        TableSyntax right = parseTable();
        if (tokens.accept("on")) {
            return new TableSyntax.JoinedTable(kind, left, right, expressions.parseExpression(), List.of(), false);
        }
        tokens.expect("using");
        List<Identifier> columnNames = tokens.parseParenthesizedList(tokens::parseIdentifier);
        tokens.rejectFeature("an alias for USING columns", "as");
        return new TableSyntax.JoinedTable(kind, left, right, null, columnNames, false);
    }

    private TableSyntax parsePrimary() {
        boolean lateral = tokens.accept("lateral");
        if (queries.isAtParenthesizedQuery()) {
            return new TableSyntax.DerivedTable(tokens.parseParenthesized(queries::parseQuery), lateral, parseAlias());
        }
        if (tokens.isAt("(")) {
            TableSyntax join = tokens.parseParenthesized(() -> {
                TableSyntax table = parseTable();
                if (!(table instanceof TableSyntax.JoinedTable)) {
                    tokens.rejectLegacySyntax();
                }
                return table;
            });
            TableSyntax.Alias alias = parseAlias();
            return alias == null ? join : new TableSyntax.AliasedJoin(join, alias);
        }
        if (tokens.isAt("rows", "from") || tokens.isAt("json_table", "(") || tokens.isAt("xmltable", "(")) {
            throw tokens.createUnsupported("ROWS FROM, JSON_TABLE or XMLTABLE");
        }
        CallParser calls = new CallParser(tokens, expressions, queries);
        if (calls.isAtReservedCall()) {
            throw tokens.createUnsupported(tokens.peek().text() + " in FROM");
        }
        QualifiedName name = parseTableName();
        if (tokens.isAt("(") && name.getLastPart().matches("jsonb?_(to|populate)_record(set)?")) {
            return parseJsonRecords(name.getLastPart());
        } else if (tokens.isAt("(")) {
            ExpressionSyntax.FunctionCall call = calls.parseCall(name);
            return new TableSyntax.FunctionTable(call, tokens.accept("with", "ordinality"), parseAlias());
        }
        StreamParser changes = new StreamParser(tokens, expressions);
        if (changes.isAtChanges()) {
            return changes.parseChanges(name, this::parseAlias);
        }
        TableSyntax table =
                isAtPastPoint() ? parsePastTable(name, "for", true) : new TableSyntax.NamedTable(name, parseAlias());
        if (isAtPastPoint()) {
            throw tokens.createSyntaxError()
                    .withHint(
                            "FOR VERSION AS OF or FOR SYSTEM_TIME AS OF must directly follow the table name, before the alias.");
        }
        if (!tokens.accept("tablesample")) {
            return table;
        } else if (!tokens.acceptAny("system", "bernoulli")) {
            throw tokens.createError(
                    SqlState.UNDEFINED_OBJECT,
                    "tablesample method " + tokens.peek().text() + " does not exist",
                    tokens.getOffset());
        }
        return new TableSyntax.SampledTable(
                table,
                tokens.parseParenthesized(expressions::parseExpression),
                tokens.accept("repeatable") ? tokens.parseParenthesized(expressions::parseExpression) : null);
    }

    private TableSyntax parseJsonRecords(String functionName) {
        tokens.expect("(");
        QualifiedName rowTypeName = functionName.contains("populate") ? parseNullRow() : null;
        ExpressionSyntax json = expressions.parseExpression();
        tokens.expect(")");
        if (rowTypeName != null) {
            return new TableSyntax.JsonRecords(
                    functionName, json, rowTypeName, List.of(), tokens.accept("with", "ordinality"), parseAlias());
        }
        String aliasName = tokens.accept("as") && tokens.isAt("(") ? functionName : tokens.parseName();
        List<Identifier> names = new ArrayList<>();
        List<SqlType> types = tokens.parseParenthesizedList(() -> {
            names.add(tokens.parseIdentifier());
            return new TypeParser(tokens).parseType();
        });
        return new TableSyntax.JsonRecords(
                functionName, json, null, types, false, new TableSyntax.Alias(aliasName, names));
    }

    /** Parses {@code NULL::name} and the comma after it. */
    private QualifiedName parseNullRow() {
        boolean isStandardCast = tokens.accept("cast", "(", "null", "as");
        if (!isStandardCast && !tokens.accept("null", "::")) {
            throw tokens.createUnsupported("a base record other than NULL::table_name");
        }
        QualifiedName name = tokens.parseQualifiedName();
        if (isStandardCast) {
            tokens.expect(")");
        }
        tokens.expect(",");
        return name;
    }

    private TableSyntax.@Nullable Alias parseAlias() {
        if (!tokens.accept("as") && !tokens.peek().isIdentifier()) {
            return null;
        }
        if (tokens.isAt("(")
                || (tokens.peek(1).matches("(")
                        && tokens.peek(2).isLabel()
                        && tokens.peek(3).isLabel())) {
            throw tokens.createUnsupported("a column definition list");
        }
        return new TableSyntax.Alias(tokens.parseName(), tokens.parseOptionalColumnNames());
    }
}
