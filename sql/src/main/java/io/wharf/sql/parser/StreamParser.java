package io.wharf.sql.parser;

import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.Retentions;
import io.wharf.data.SqlType;
import io.wharf.data.StreamOptions;
import io.wharf.data.format.TextFormat;
import io.wharf.sql.ast.ExpressionSyntax;
import io.wharf.sql.ast.QualifiedName;
import io.wharf.sql.ast.SchemaSyntax;
import io.wharf.sql.ast.TableSyntax;
import java.time.ZoneOffset;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Parses the CHANGES clause and the definitions of streams. */
record StreamParser(TokenStream tokens, ExpressionParser expressions) {
    private static final Set<String> OPTION_NAMES = Set.of("append_only", "show_initial_rows", "retention");

    /** {@code changes} can also be an alias, with or without column names. */
    boolean isAtChanges() {
        return tokens.isAt("changes")
                && ((tokens.peek(1).matches("at") && tokens.peek(2).matches("("))
                        || (tokens.peek(1).matches("(") && tokens.peek(3).matches("=>")));
    }

    TableSyntax parseChanges(QualifiedName name, Supplier<TableSyntax.@Nullable Alias> aliasParser) {
        tokens.expect("changes");
        boolean isAppendOnly = false;
        if (tokens.accept("(")) {
            tokens.expect("information", "=>");
            isAppendOnly = tokens.accept("append_only");
            if (!isAppendOnly) {
                tokens.expect("default");
            }
            tokens.expect(")");
        }
        tokens.expect("at");
        TableSyntax.PastTable start = parsePoint(name);
        return new TableSyntax.ChangedTable(
                start, tokens.accept("end") ? parsePoint(name) : null, isAppendOnly, aliasParser.get());
    }

    /** An offset is a number of seconds from the start of the transaction. */
    private TableSyntax.PastTable parsePoint(QualifiedName name) {
        tokens.expect("(");
        tokens.rejectFeature("a point other than VERSION, TIMESTAMP or OFFSET", "stream", "statement");
        int offset = tokens.getOffset();
        boolean isVersion = tokens.accept("version");
        boolean isOffset = !isVersion && tokens.accept("offset");
        if (!isVersion && !isOffset) {
            tokens.expect("timestamp");
        }
        tokens.expect("=>");
        ExpressionSyntax point = expressions.parseExpression();
        tokens.expect(")");
        if (isOffset) {
            ExpressionSyntax second = new ExpressionSyntax.TypeCast(
                    new ExpressionSyntax.UntypedLiteral("1 second", offset), SqlType.INTERVAL, offset);
            point = new ExpressionSyntax.Operator(
                    "+",
                    ExpressionSyntax.FunctionCall.of("now", offset, List.of()),
                    new ExpressionSyntax.Operator("*", second, point, offset),
                    offset);
        }
        return new TableSyntax.PastTable(name, isVersion, point, null);
    }

    /** Parses what follows CREATE STREAM. */
    SchemaSyntax parseCreate(boolean orReplace) {
        boolean ifNotExists = !orReplace && tokens.accept("if", "not", "exists");
        SchemaSyntax.NewRelation relation =
                new SchemaSyntax.NewRelation(tokens.parseQualifiedName(), false, ifNotExists);
        tokens.expect("on");
        if (tokens.isAt("view") && tokens.peek(1).isIdentifier()) {
            throw tokens.createUnsupported("a stream on a view");
        }
        var _ = tokens.accept("table") || tokens.accept("materialized", "view");
        QualifiedName tableName = tokens.parseQualifiedName();
        TableSyntax.PastTable point = tokens.accept("at") ? parsePoint(tableName) : null;
        Map<String, String> values = new HashMap<>();
        if (tokens.accept("with")) {
            var _ = tokens.parseParenthesizedList(() -> parseOption(values));
        }
        while (!tokens.isAtStatementEnd()) {
            var _ = parseOption(values);
        }
        boolean showsInitialRows = parseBoolean(values, "show_initial_rows");
        if (showsInitialRows && point != null) {
            throw new WharfException(
                    SqlState.INVALID_PARAMETER_VALUE, "a stream cannot have both AT and show_initial_rows");
        }
        return new SchemaSyntax.CreateStream(
                relation,
                orReplace,
                tableName,
                createOptions(values),
                showsInitialRows ? SchemaSyntax.StreamStart.INITIAL_ROWS : SchemaSyntax.StreamStart.SNAPSHOT,
                point);
    }

    /** Returns whether the options of CREATE VIEW follow, as a dump has them for a stream. */
    boolean isAtDumpedStream() {
        return tokens.isAt("with", "(") && tokens.peek(2).matches("stream");
    }

    SchemaSyntax parseDumpedStream(SchemaSyntax.NewRelation relation, boolean orReplace) {
        tokens.expect("with", "(", "stream", "=");
        var _ = tokens.parseOptionValue();
        Map<String, String> values = new HashMap<>();
        while (tokens.accept(",")) {
            var _ = parseOption(values);
        }
        tokens.expect(")", "as", "select", "*", "from");
        return new SchemaSyntax.CreateStream(
                relation,
                orReplace,
                tokens.parseQualifiedName(),
                createOptions(values),
                SchemaSyntax.StreamStart.UNKNOWN,
                null);
    }

    private String parseOption(Map<String, String> values) {
        int offset = tokens.getOffset();
        String name = tokens.parseLabel();
        if (!OPTION_NAMES.contains(name)) {
            throw tokens.createError(
                            SqlState.INVALID_PARAMETER_VALUE, "unrecognized parameter \"" + name + "\"", offset)
                    .withHint("A stream has append_only, show_initial_rows and retention.");
        }
        if (values.put(name, tokens.accept("=") ? tokens.parseOptionValue() : "true") != null) {
            throw tokens.createError(
                    SqlState.INVALID_PARAMETER_VALUE, "parameter \"" + name + "\" specified more than once", offset);
        }
        return name;
    }

    private static boolean parseBoolean(Map<String, String> values, String name) {
        return Objects.equals(
                TextFormat.parseValue(values.getOrDefault(name, "false"), SqlType.BOOLEAN, ZoneOffset.UTC), true);
    }

    private static StreamOptions createOptions(Map<String, String> values) {
        String retention = values.get("retention");
        return new StreamOptions(
                parseBoolean(values, "append_only"),
                retention == null
                        ? StreamOptions.DEFAULT_RETENTION
                        : Retentions.parseRetention("retention", retention, StreamOptions.MAX_RETENTION));
    }
}
