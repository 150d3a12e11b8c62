package io.wharf.sql.parser;

import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.SqlType;
import io.wharf.sql.ast.ExpressionSyntax;
import io.wharf.sql.ast.ObjectSyntax;
import io.wharf.sql.ast.QualifiedName;
import io.wharf.sql.ast.QuerySyntax;
import io.wharf.sql.ast.SchemaSyntax;
import io.wharf.sql.ast.StatementSyntax;
import io.wharf.sql.ast.StatementSyntax.UtilityStatement;
import io.wharf.sql.ast.WriteSyntax;
import io.wharf.sql.command.Command;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.Function;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Parses PostgreSQL's dialect by recursive descent. Invalid text is error 42601, and valid text that uses an
 * unsupported feature is error 0A000.
 */
public final class Parser {
    private static final Set<String> UNSUPPORTED_STATEMENTS =
            Keywords.splitWords("call cluster do import listen load notify reassign refresh security");
    private static final Set<String> IGNORED_EXPLAIN_OPTIONS =
            Set.of("verbose", "costs", "settings", "buffers", "wal", "timing", "summary", "memory");
    private static final Set<String> KEYWORD_OPERATORS =
            Keywords.splitWords("all and any at between collate ilike in is isnull like not notnull or similar some");
    private static final Set<String> FALSE_WORDS = Set.of("false", "off", "0");

    private final TokenStream tokens;
    private final QueryParser queries;

    private Parser(TokenStream tokens) {
        this.tokens = tokens;
        this.queries = new QueryParser(tokens);
    }

    /** Parses zero or more statements separated by semicolons. */
    public static List<ParsedStatement> parseStatements(String sql) {
        return parseStatements(sql, null);
    }

    /** {@code reserveTokens} gets the result of {@link #countTokens} before a syntax tree is built, and may throw. */
    public static List<ParsedStatement> parseStatements(String sql, @Nullable LongConsumer reserveTokens) {
        Lexer lexer = new Lexer(sql, 0);
        if (reserveTokens != null) {
            reserveTokens.accept(lexer.countTokens());
        }
        Parser parser = new Parser(new TokenStream(sql, lexer, sql.length()));
        TokenStream tokens = parser.tokens;
        List<ParsedStatement> statements = new ArrayList<>(1);
        while (tokens.peek().kind() != TokenKind.END) {
            if (!tokens.accept(";")) {
                int startOffset = tokens.getOffset();
                int startIndex = tokens.getIndex();
                StatementSyntax syntax =
                        parser.queries.applyLockingClause(parser.queries.applyIntoClause(parser.parseStatement()));
                if (!tokens.isAtStatementEnd()) {
                    throw tokens.createSyntaxError();
                }
                statements.add(new ParsedStatement(
                        syntax,
                        sql,
                        startOffset,
                        tokens.getEndOffset(),
                        statements.isEmpty() ? List.copyOf(tokens.getNotices()) : List.of(),
                        syntax instanceof WriteSyntax ? tokens.findOnlyListedRows(startIndex) : null));
            }
        }
        return statements;
    }

    /** Returns the size of the syntax tree of {@code sql} as a number of tokens, with the elements of array literals. */
    public static long countTokens(String sql) {
        return new Lexer(sql, 0).countTokens();
    }

    /** Parses the query of a stored definition. */
    public static QuerySyntax parseQuery(String sql) {
        return parseWhole(sql, parser -> parser.queries.parseQuery());
    }

    /** Parses the expression of a stored definition. */
    public static ExpressionSyntax parseExpression(String sql) {
        return parseWhole(sql, parser -> parser.queries.getExpressionParser().parseExpression());
    }

    /** Returns whether the expression {@code sql} has an operator such as AND or AT TIME ZONE outside all parentheses. */
    public static boolean hasOuterKeywordOperator(String sql) {
        TokenStream tokens = new TokenStream(sql);
        for (int depth = 0; tokens.peek().kind() != TokenKind.END; ) {
            Token token = tokens.next();
            depth += token.matches("(") ? 1 : token.matches(")") ? -1 : 0;
            if (depth == 0 && token.matchesAny(KEYWORD_OPERATORS)) {
                return true;
            }
        }
        return false;
    }

    /** Throws 42704 unless the type is built in. */
    public static SqlType parseType(String sql) {
        SqlType type = parseTypeName(sql);
        if (type.findScalarName() != null) {
            throw new WharfException(SqlState.UNDEFINED_OBJECT, "type \"" + sql + "\" does not exist");
        }
        return type;
    }

    public static SqlType parseTypeName(String sql) {
        return parseWhole(sql, parser -> new TypeParser(parser.tokens).parseType());
    }

    /** Parses a dotted name in which any keyword is allowed, as the input of {@code regclass} is. */
    public static QualifiedName parseName(String sql) {
        return parseWhole(sql, parser -> parser.tokens.parseNameSuffix(parser.tokens.parseLabel(), 0));
    }

    /** Returns the value of the string literal that starts at {@code offset} of {@code sql}. */
    public static String parseStringAt(String sql, int offset) {
        return new Lexer(sql, offset).tokenize(offset + 1).getFirst().text();
    }

    /** Parses a result of {@link ParsedStatement#formatTemplate}. */
    public static ParsedStatement parseTemplate(String sql, boolean insertsRows) {
        ParsedStatement write = parseStatements(sql).getFirst();
        StatementSyntax template = new StatementSyntax.WriteTemplate((WriteSyntax) write.syntax(), insertsRows);
        return new ParsedStatement(template, sql, 0, sql.length(), List.of(), null);
    }

    /** Parses the rows of a VALUES list, which span {@code sql} between the offsets. */
    static List<List<ExpressionSyntax>> parseValuesRows(String sql, int startOffset, int endOffset) {
        TokenStream tokens = new TokenStream(sql, startOffset, endOffset);
        return tokens.parseList(new QueryParser(tokens)::parseValuesRow);
    }

    private static <T> T parseWhole(String sql, Function<Parser, T> rule) {
        Parser parser = new Parser(new TokenStream(sql));
        parser.tokens.markAsStoredText();
        T result = rule.apply(parser);
        if (parser.tokens.peek().kind() != TokenKind.END) {
            throw parser.tokens.createSyntaxError();
        }
        return result;
    }

    private StatementSyntax parseStatement() {
        if (tokens.peek().kind() != TokenKind.WORD) {
            return queries.parseQuery();
        }
        Command iceberg = parseIcebergPublication();
        if (iceberg != null) {
            return new UtilityStatement(iceberg);
        }
        Command subscription = new SubscriptionParser(tokens).parseCommand();
        if (subscription != null) {
            return new UtilityStatement(subscription);
        }
        ObjectSyntax objectSyntax = new ObjectParser(tokens, queries).parseStatement();
        if (objectSyntax != null) {
            return new SchemaSyntax.ObjectStatement(objectSyntax);
        }
        Command accessCommand = new AccessParser(tokens).parseAccessCommand();
        Command utility = accessCommand != null ? accessCommand : new SessionParser(tokens).parseUtility();
        if (utility != null) {
            return new UtilityStatement(utility);
        } else if (tokens.accept("create")) {
            return new SchemaParser(tokens, queries).parseCreate();
        } else if (tokens.accept("drop")) {
            return new SchemaParser(tokens, queries).parseDrop();
        } else if (tokens.accept("alter")) {
            return new SchemaParser(tokens, queries).parseAlter();
        } else if (tokens.accept("truncate")) {
            return new SchemaParser(tokens, queries).parseTruncate();
        } else if (tokens.accept("refresh", "materialized", "view")) {
            return new SchemaParser(tokens, queries).parseRefresh();
        } else if (tokens.accept("restore")) {
            return new SchemaParser(tokens, queries).parseRestore();
        } else if (tokens.accept("comment")) {
            return new SchemaParser(tokens, queries).parseComment();
        } else if (tokens.accept("copy")) {
            return new CopyParser(tokens, queries).parseCopy();
        } else if (tokens.accept("explain")) {
            return parseExplain();
        } else if (tokens.accept("prepare")) {
            return parsePrepare();
        } else if (tokens.accept("execute")) {
            return new StatementSyntax.ExecuteStatement(
                    tokens.parseName(), tokens.isAt("(") ? queries.parseValuesRow() : List.of());
        } else if (tokens.accept("declare")) {
            return parseDeclare();
        } else if (tokens.peek().matchesAny(UNSUPPORTED_STATEMENTS)) {
            throw tokens.createUnsupported(tokens.peek().text().toUpperCase(Locale.ROOT));
        }
        return new WriteParser(tokens, queries).parseWriteOrQuery();
    }

    private StatementSyntax parseExplain() {
        boolean analyze = tokens.acceptAny("analyze", "analyse");
        boolean asJson = false;
        if (!tokens.accept("verbose") && tokens.isAt("(") && !queries.isAtParenthesizedQuery()) {
            for (StatementSyntax.Option option : CopyParser.parseOptions(tokens)) {
                String value = String.join(" ", option.values()).toLowerCase(Locale.ROOT);
                if (option.name().equals("analyze")) {
                    analyze = !FALSE_WORDS.contains(value);
                } else if (option.name().equals("format") && (value.equals("text") || value.equals("json"))) {
                    asJson = value.equals("json");
                } else if (!IGNORED_EXPLAIN_OPTIONS.contains(option.name())) {
                    throw tokens.createUnsupported(("EXPLAIN option " + option.name() + " " + value).strip());
                }
            }
        }
        tokens.rejectFeature("EXPLAIN of this statement", "create", "execute", "declare");
        StatementSyntax statement = queries.applyIntoClause(new WriteParser(tokens, queries).parseWriteOrQuery());
        if (statement instanceof SchemaSyntax) {
            throw tokens.createUnsupported("EXPLAIN of SELECT INTO");
        }
        return new StatementSyntax.ExplainStatement(statement, analyze, asJson);
    }

    private StatementSyntax parsePrepare() {
        tokens.rejectFeature("two-phase commit", "transaction");
        String name = tokens.parseName();
        List<SqlType> parameterTypes =
                tokens.isAt("(") ? tokens.parseParenthesizedList(new TypeParser(tokens)::parseType) : List.of();
        tokens.expect("as");
        int offset = tokens.getOffset();
        queries.applyLockingClause(new WriteParser(tokens, queries).parseWriteOrQuery());
        return new UtilityStatement(new Command.Prepare(
                name,
                parameterTypes.stream()
                        .map(type -> type.findScalarName() == null ? type.removeModifiers() : SqlType.UNKNOWN)
                        .toList(),
                LiteralReplacement.addParameterCasts(tokens.getTextSince(offset), parameterTypes)));
    }

    private StatementSyntax parseDeclare() {
        String name = tokens.parseName();
        while (!tokens.accept("cursor")) {
            tokens.rejectFeature("a BINARY or SCROLL cursor", "binary", "scroll");
            if (!tokens.acceptAny("insensitive", "asensitive")) {
                tokens.expect("no", "scroll");
            }
        }
        boolean withHold = !tokens.accept("without", "hold") && tokens.accept("with", "hold");
        tokens.expect("for");
        return new StatementSyntax.DeclareStatement(name, withHold, queries.parseQuery());
    }

    /** Returns null without consuming a token if the next statement is of another kind. */
    private @Nullable Command parseIcebergPublication() {
        if (!tokens.isAt("alter", "table")) {
            return null;
        }
        int actionIndex = 3;
        while (tokens.peek(actionIndex).matches(".")) {
            actionIndex += 2;
        }
        if (!tokens.peek(actionIndex).matchesAny(Set.of("enable", "disable"))
                || !tokens.peek(actionIndex + 1).matches("iceberg")) {
            return null;
        }
        tokens.expect("alter", "table");
        Command command = new Command.SetIcebergPublication(
                tokens.parseQualifiedName().parts(), tokens.next().matches("enable"));
        tokens.expect("iceberg");
        return command;
    }

    /** Returns whether a string literal of {@code sql} is {@code value}, or an array that may have it. */
    public static boolean hasLiteralWith(String sql, String value) {
        for (TokenStream tokens = new TokenStream(sql); tokens.peek().kind() != TokenKind.END; ) {
            Token token = tokens.next();
            if (token.kind() == TokenKind.STRING
                    && (token.text().equals(value)
                            || (token.text().contains("{") && token.text().contains(value)))) {
                return true;
            }
        }
        return false;
    }
}
