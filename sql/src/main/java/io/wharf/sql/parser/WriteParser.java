package io.wharf.sql.parser;

import io.wharf.common.SqlState;
import io.wharf.sql.ast.ExpressionSyntax;
import io.wharf.sql.ast.Identifier;
import io.wharf.sql.ast.QualifiedName;
import io.wharf.sql.ast.QuerySyntax;
import io.wharf.sql.ast.StatementSyntax;
import io.wharf.sql.ast.TableSyntax;
import io.wharf.sql.ast.WriteSyntax;
import io.wharf.sql.ast.WriteSyntax.MatchKind;
import io.wharf.sql.ast.WriteSyntax.SetClause;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Parses INSERT, UPDATE, DELETE and MERGE. */
final class WriteParser {
    private final TokenStream tokens;
    private final QueryParser queries;
    private final ExpressionParser expressions;
    private final FromParser tables;

    WriteParser(TokenStream tokens, QueryParser queries) {
        this.tokens = tokens;
        this.queries = queries;
        this.expressions = queries.getExpressionParser();
        this.tables = queries.getFromParser();
    }

    /** Parses a write or a query. Both may start with WITH. */
    StatementSyntax parseWriteOrQuery() {
        QuerySyntax.WithClause with = queries.parseWith();
        TableSyntax.NamedTable target;
        WriteSyntax.Operation operation;
        if (tokens.accept("insert")) {
            tokens.expect("into");
            target = parseTarget(false);
            operation = parseInsert();
        } else if (tokens.accept("update")) {
            target = parseTarget(true);
            operation = new WriteSyntax.Update(parseSetClauses(), tables.parseOptionalTables("from"), parseWhere());
        } else if (tokens.accept("delete")) {
            tokens.expect("from");
            target = parseTarget(true);
            operation = new WriteSyntax.Delete(tables.parseOptionalTables("using"), parseWhere());
        } else if (tokens.accept("merge")) {
            if (with != null && with.recursive()) {
                throw tokens.createError(
                        SqlState.SYNTAX_ERROR, "MERGE does not allow WITH RECURSIVE", tokens.getOffset());
            }
            tokens.expect("into");
            target = parseTarget(true);
            operation = parseMerge();
        } else {
            return queries.parseQueryAfter(with);
        }
        if (!tokens.accept("returning")) {
            return new WriteSyntax(with, target, operation, List.of());
        }
        tokens.rejectFeature("RETURNING WITH", "with");
        return new WriteSyntax(with, target, operation, queries.parseSelectItems());
    }

    private TableSyntax.NamedTable parseTarget(boolean allowsBareAlias) {
        QualifiedName name = tables.parseTableName();
        boolean hasAlias =
                tokens.accept("as") || (allowsBareAlias && tokens.peek().isIdentifier() && !tokens.isAt("set"));
        return new TableSyntax.NamedTable(name, hasAlias ? new TableSyntax.Alias(tokens.parseName(), List.of()) : null);
    }

    private @Nullable ExpressionSyntax parseWhere() {
        if (tokens.accept("where", "current", "of")) {
            throw tokens.createUnsupported("WHERE CURRENT OF");
        }
        return expressions.parseOptionalClause("where");
    }

    private List<Identifier> parseInsertColumns() {
        return tokens.isAt("(") && !queries.isAtParenthesizedQuery()
                ? tokens.parseParenthesizedList(this::parseTargetColumn)
                : List.of();
    }

    private boolean parseOverriding() {
        if (tokens.isAt("overriding", "user")) {
            throw tokens.createUnsupported("OVERRIDING USER VALUE");
        }
        return tokens.accept("overriding", "system", "value");
    }

    private Identifier parseTargetColumn() {
        Identifier column = tokens.parseIdentifier();
        tokens.rejectFeature("assignment to an element of a column", "[");
        if (tokens.isAt(".")) {
            throw tokens.createError(
                            SqlState.UNDEFINED_COLUMN,
                            "column \"" + column.name() + "\" does not exist",
                            column.offset())
                    .withHint("Target columns cannot be qualified with the relation name.");
        }
        return column;
    }

    private WriteSyntax.Insert parseInsert() {
        List<Identifier> columnNames = parseInsertColumns();
        boolean overridesIdentity = parseOverriding();
        QuerySyntax source = columnNames.isEmpty() && !overridesIdentity && tokens.accept("default", "values")
                ? null
                : queries.parseQuery();
        return new WriteSyntax.Insert(
                columnNames, overridesIdentity, source, tokens.isAt("on") ? parseOnConflict() : null);
    }

    private WriteSyntax.OnConflict parseOnConflict() {
        int offset = tokens.getOffset();
        tokens.expect("on", "conflict");
        String constraintName = tokens.accept("on", "constraint") ? tokens.parseName() : null;
        List<ExpressionSyntax> keys = constraintName == null && tokens.isAt("(")
                ? tokens.parseParenthesizedList(this::parseConflictKey)
                : List.of();
        ExpressionSyntax predicate = keys.isEmpty() ? null : parseWhere();
        tokens.expect("do");
        if (tokens.accept("nothing")) {
            return new WriteSyntax.OnConflict(keys, predicate, constraintName, List.of(), null);
        }
        tokens.expect("update");
        if (constraintName == null && keys.isEmpty()) {
            throw tokens.createError(
                            SqlState.SYNTAX_ERROR,
                            "ON CONFLICT DO UPDATE requires inference specification or constraint name",
                            offset)
                    .withHint("For example, ON CONFLICT (column_name).");
        }
        return new WriteSyntax.OnConflict(keys, predicate, constraintName, parseSetClauses(), parseWhere());
    }

    private ExpressionSyntax parseConflictKey() {
        boolean hasCollation = tokens.peek(1).matches("collate");
        ExpressionSyntax key = expressions.parseExpression();
        if (hasCollation || tokens.peek().isLabel()) {
            throw tokens.createUnsupported("a collation or operator class in the target of ON CONFLICT");
        }
        return key;
    }

    private List<SetClause> parseSetClauses() {
        tokens.expect("set");
        return tokens.parseList(this::parseSetClause).stream()
                .flatMap(List::stream)
                .toList();
    }

    private List<SetClause> parseSetClause() {
        boolean multiple = tokens.isAt("(");
        List<Identifier> columns =
                multiple ? tokens.parseParenthesizedList(this::parseTargetColumn) : List.of(parseTargetColumn());
        tokens.expect("=");
        ExpressionSyntax value = expressions.parseExpression();
        if (!multiple) {
            return List.of(new SetClause(columns.getFirst(), value));
        }
        List<ExpressionSyntax> fields = switch (value) {
            case ExpressionSyntax.Row row -> row.fields();
            case ExpressionSyntax.Subquery subquery ->
                IntStream.range(0, columns.size())
                        .<ExpressionSyntax>mapToObj(index -> new ExpressionSyntax.SubqueryColumn(
                                subquery.query(), index, columns.size(), subquery.offset()))
                        .toList();
            default ->
                throw tokens.createError(
                        SqlState.FEATURE_NOT_SUPPORTED,
                        "source for a multiple-column UPDATE item must be a sub-SELECT or ROW() expression",
                        value.offset());
        };
        if (fields.stream().anyMatch(ExpressionSyntax.Star.class::isInstance)) {
            throw tokens.createUnsupported("a whole-row reference outside a JSON function");
        }
        if (fields.size() != columns.size()) {
            throw tokens.createError(
                    SqlState.SYNTAX_ERROR, "number of columns does not match number of values", value.offset());
        }
        return IntStream.range(0, columns.size())
                .mapToObj(index -> new SetClause(columns.get(index), fields.get(index)))
                .toList();
    }

    private WriteSyntax.Merge parseMerge() {
        tokens.expect("using");
        TableSyntax source = tables.parseTable();
        tokens.expect("on");
        ExpressionSyntax condition = expressions.parseExpression();
        List<WriteSyntax.MergeClause> clauses = new ArrayList<>();
        do {
            tokens.expect("when");
            MatchKind matchKind = parseMatchKind();
            ExpressionSyntax clauseCondition = expressions.parseOptionalClause("and");
            tokens.expect("then");
            clauses.add(new WriteSyntax.MergeClause(matchKind, clauseCondition, parseMergeAction(matchKind)));
        } while (tokens.isAt("when"));
        return new WriteSyntax.Merge(source, condition, clauses);
    }

    private MatchKind parseMatchKind() {
        boolean negated = tokens.accept("not");
        tokens.expect("matched");
        if (!negated) {
            return MatchKind.MATCHED;
        }
        return !tokens.accept("by", "target") && tokens.accept("by", "source")
                ? MatchKind.NOT_MATCHED_BY_SOURCE
                : MatchKind.NOT_MATCHED_BY_TARGET;
    }

    private WriteSyntax.@Nullable Operation parseMergeAction(MatchKind matchKind) {
        if (tokens.accept("do", "nothing")) {
            return null;
        }
        if (matchKind == MatchKind.NOT_MATCHED_BY_TARGET) {
            tokens.expect("insert");
            List<Identifier> columnNames = parseInsertColumns();
            boolean overridesIdentity = parseOverriding();
            if (columnNames.isEmpty() && !overridesIdentity && tokens.accept("default", "values")) {
                return new WriteSyntax.Insert(columnNames, overridesIdentity, null, null);
            }
            tokens.expect("values");
            return new WriteSyntax.Insert(
                    columnNames,
                    overridesIdentity,
                    QuerySyntax.of(new QuerySyntax.ValuesList(List.of(queries.parseValuesRow()))),
                    null);
        }
        if (tokens.accept("delete")) {
            return new WriteSyntax.Delete(List.of(), null);
        }
        tokens.expect("update");
        return new WriteSyntax.Update(parseSetClauses(), List.of(), null);
    }
}
