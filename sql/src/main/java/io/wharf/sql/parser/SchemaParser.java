package io.wharf.sql.parser;

import com.google.common.collect.Maps;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.CommentKey;
import io.wharf.data.ViewDefinition;
import io.wharf.sql.ast.Identifier;
import io.wharf.sql.ast.QualifiedName;
import io.wharf.sql.ast.QuerySyntax;
import io.wharf.sql.ast.SchemaSyntax;
import io.wharf.sql.ast.SchemaSyntax.ObjectKind;
import io.wharf.sql.ast.StatementSyntax;
import io.wharf.sql.ast.StatementSyntax.UtilityStatement;
import io.wharf.sql.ast.TableSyntax;
import io.wharf.sql.command.AccessEdit;
import io.wharf.sql.command.Command;
import java.util.List;
import java.util.Locale;
import java.util.Set;

/** Parses CREATE, DROP, ALTER, COMMENT, RESTORE and TRUNCATE, each after its first keyword. */
final class SchemaParser {
    private static final Set<String> UNSUPPORTED_OBJECTS = Keywords.splitWords("""
            access aggregate cast collation constraint conversion database default domain event extension foreign
            function group index language large materialized operator owned policy procedural procedure publication
            recursive role routine rule schema sequence server statistics subscription system tablespace text transform
            trigger trusted type user""");

    private final TokenStream tokens;
    private final QueryParser queries;
    private final TableElementParser elements;

    SchemaParser(TokenStream tokens, QueryParser queries) {
        this.tokens = tokens;
        this.queries = queries;
        this.elements = new TableElementParser(tokens, queries.getExpressionParser());
    }

    StatementSyntax parseCreate() {
        if (tokens.accept("policy")) {
            return new PolicyParser(tokens, queries).parseCreate();
        }
        if (tokens.accept("database")) {
            return new UtilityStatement(DatabaseOptions.parseCreateDatabase(tokens));
        }
        if (tokens.accept("schema")) {
            boolean ifNotExists = tokens.accept("if", "not", "exists");
            String name = tokens.accept("authorization") ? null : tokens.parseName();
            StatementSyntax statement = name == null || tokens.accept("authorization")
                    ? new UtilityStatement(new AccessEdit.CreateOwnedSchema(
                            name, ifNotExists, new AccessParser(tokens).parseRoleName()))
                    : new SchemaSyntax.CreateSchema(name, ifNotExists);
            tokens.rejectFeature("CREATE SCHEMA with elements", "create", "grant");
            return statement;
        }
        boolean unique = tokens.accept("unique", "index");
        if (unique || tokens.accept("index")) {
            return new IndexParser(tokens, queries).parseCreate(unique);
        }
        boolean orReplace = tokens.accept("or", "replace");
        if (tokens.acceptAny("global", "local") && !tokens.isAt("temporary") && !tokens.isAt("temp")) {
            throw tokens.createSyntaxError();
        }
        // An unlogged table is allowed to lose its rows in a crash; keeping them is always correct.
        boolean unlogged = tokens.accept("unlogged");
        boolean temporary = !unlogged && tokens.acceptAny("temporary", "temp");
        if (!unlogged && tokens.accept("view")) {
            return parseView(new SchemaSyntax.NewRelation(tokens.parseQualifiedName(), temporary, false), orReplace);
        }
        if (!orReplace && !unlogged && !temporary && tokens.accept("materialized", "view")) {
            return parseMaterializedView();
        }
        if (!unlogged && !temporary && tokens.accept("stream")) {
            return new StreamParser(tokens, queries.getExpressionParser()).parseCreate(orReplace);
        }
        if (!orReplace && tokens.accept("sequence")) {
            return parseSequence(temporary);
        }
        if (orReplace || !tokens.accept("table")) {
            throw createUnknownObjectError("CREATE");
        }
        boolean ifNotExists = tokens.accept("if", "not", "exists");
        SchemaSyntax.NewRelation table =
                new SchemaSyntax.NewRelation(tokens.parseQualifiedName(), temporary, ifNotExists);
        if (unlogged && table.isInTemporarySchema()) {
            throw new WharfException(
                    SqlState.INVALID_TABLE_DEFINITION, "only temporary relations may be created in temporary schemas");
        }
        return parseTable(table);
    }

    private StatementSyntax parseMaterializedView() {
        boolean ifNotExists = tokens.accept("if", "not", "exists");
        SchemaSyntax.NewRelation relation =
                new SchemaSyntax.NewRelation(tokens.parseQualifiedName(), false, ifNotExists);
        List<Identifier> columnNames = tokens.parseOptionalColumnNames();
        SchemaSyntax.NewRelation table = parseTableOptions(relation);
        tokens.expect("as");
        int offset = tokens.getOffset();
        QuerySyntax query = queries.parseQuery();
        String querySql = tokens.getTextSince(offset);
        return new SchemaSyntax.CreateMaterializedView(
                new SchemaSyntax.CreateTableAs(table, columnNames, query, parseWithData()), querySql, offset);
    }

    StatementSyntax parseRefresh() {
        // No refresh blocks readers.
        tokens.accept("concurrently");
        return new SchemaSyntax.Refresh(tokens.parseQualifiedName(), parseWithData());
    }

    private boolean parseWithData() {
        return tokens.accept("with", "data") || !tokens.accept("with", "no", "data");
    }

    private StatementSyntax parseSequence(boolean temporary) {
        boolean ifNotExists = tokens.accept("if", "not", "exists");
        SchemaSyntax.NewRelation sequence =
                new SchemaSyntax.NewRelation(tokens.parseQualifiedName(), temporary, ifNotExists);
        return new SchemaSyntax.CreateSequence(sequence, new IdentityParser(tokens).parseSequenceOptions());
    }

    private WharfException createUnknownObjectError(String verb) {
        if (!tokens.peek().matchesAny(UNSUPPORTED_OBJECTS)) {
            return tokens.createSyntaxError();
        }
        String object = tokens.peek().text() + (tokens.isAt("materialized") ? " view" : "");
        return tokens.createUnsupported(verb + " " + object.toUpperCase(Locale.ROOT));
    }

    private StatementSyntax parseView(SchemaSyntax.NewRelation relation, boolean orReplace) {
        StreamParser streams = new StreamParser(tokens, queries.getExpressionParser());
        if (streams.isAtDumpedStream()) {
            return streams.parseDumpedStream(relation, orReplace);
        }
        List<Identifier> columnNames = tokens.parseOptionalColumnNames();
        Set<ViewDefinition.Option> options = tokens.accept("with")
                ? Set.copyOf(Maps.filterValues(
                                new PolicyParser(tokens, queries).parseViewOptions(true), Boolean::booleanValue)
                        .keySet())
                : Set.of();
        tokens.expect("as");
        int offset = tokens.getOffset();
        QuerySyntax query = queries.parseQuery();
        tokens.rejectFeature("WITH CHECK OPTION", "with");
        return new SchemaSyntax.CreateView(
                relation, orReplace, columnNames, query, tokens.getTextSince(offset), offset, options);
    }

    private StatementSyntax parseTable(SchemaSyntax.NewRelation relation) {
        tokens.rejectFeature("a typed table", "of");
        if (tokens.accept("partition", "of")) {
            return new PartitionParser(tokens, queries).parseBound(relation, true, tokens.parseQualifiedName());
        }
        if (tokens.accept("clone")) {
            FromParser tables = queries.getFromParser();
            QualifiedName source = tables.parseTableName();
            return new SchemaSyntax.CloneTable(
                    relation,
                    tables.isAtPastPoint()
                            ? tables.parsePastTable(source, "for", false)
                            : new TableSyntax.NamedTable(source, null));
        }
        if (tokens.accept("(", ")")) {
            throw tokens.createUnsupported("a table without columns");
        }
        if (tokens.isAt("(") && !tokens.peek(2).matches(",") && !tokens.peek(2).matches(")")) {
            List<SchemaSyntax.TableElement> tableElements = tokens.parseParenthesizedList(elements::parseElement);
            if (tokens.accept("partition", "by")) {
                return new PartitionParser(tokens, queries)
                        .parseKey(() -> new SchemaSyntax.CreateTable(parseTableOptions(relation), tableElements));
            }
            return new SchemaSyntax.CreateTable(parseTableOptions(relation), tableElements);
        }
        List<Identifier> columnNames = tokens.parseOptionalColumnNames();
        SchemaSyntax.NewRelation table = parseTableOptions(relation);
        tokens.expect("as");
        tokens.rejectFeature("CREATE TABLE AS EXECUTE", "execute");
        QuerySyntax query = queries.parseQuery();
        return new SchemaSyntax.CreateTableAs(table, columnNames, query, parseWithData());
    }

    /** Applies ON COMMIT DROP, skips the options that only tune PostgreSQL's heap storage, and rejects the others. */
    private SchemaSyntax.NewRelation parseTableOptions(SchemaSyntax.NewRelation relation) {
        tokens.rejectFeature("table inheritance", "inherits");
        tokens.rejectFeature("table partitioning", "partition");
        tokens.accept("using", "heap");
        tokens.accept("without", "oids");
        SchemaSyntax.StorageParameters parameters = tokens.accept("with")
                ? IgnoredOptions.parseStorageParameters(tokens, false)
                : SchemaSyntax.StorageParameters.NONE;
        boolean dropOnCommit =
                !tokens.accept("on", "commit", "preserve", "rows") && tokens.accept("on", "commit", "drop");
        if (dropOnCommit && !relation.isInTemporarySchema()) {
            throw new WharfException(
                    SqlState.INVALID_TABLE_DEFINITION, "ON COMMIT can only be used on temporary tables");
        }
        tokens.rejectFeature("ON COMMIT DELETE ROWS", "on");
        tokens.rejectFeature("a tablespace or access method", "tablespace", "using");
        return new SchemaSyntax.NewRelation(
                relation.name(), relation.temporary(), relation.ifNotExists(), dropOnCommit, parameters);
    }

    StatementSyntax parseDrop() {
        if (tokens.accept("policy")) {
            return new PolicyParser(tokens, queries).parseDrop();
        }
        if (tokens.accept("database")) {
            boolean ifExists = tokens.accept("if", "exists");
            String name = tokens.parseName();
            tokens.accept("with");
            tokens.accept("(", "force", ")");
            return new UtilityStatement(new Command.DropDatabase(name, ifExists));
        }
        if (tokens.accept("index")) {
            return new IndexParser(tokens, queries).parseDrop();
        }
        ObjectKind kind = tokens.accept("schema") ? ObjectKind.SCHEMA : parseRelationKind("DROP");
        boolean ifExists = tokens.accept("if", "exists");
        return new SchemaSyntax.Drop(
                kind,
                tokens.parseList(kind == ObjectKind.SCHEMA ? this::parseSchemaName : tokens::parseQualifiedName),
                ifExists,
                elements.parseCascade());
    }

    private QualifiedName parseSchemaName() {
        Identifier name = tokens.parseIdentifier();
        return new QualifiedName(List.of(name.name()), name.offset());
    }

    private ObjectKind parseRelationKind(String verb) {
        if (tokens.accept("table")) {
            return ObjectKind.TABLE;
        } else if (tokens.accept("view")) {
            return ObjectKind.VIEW;
        } else if (tokens.accept("materialized", "view")) {
            return ObjectKind.MATERIALIZED_VIEW;
        } else if (tokens.accept("sequence")) {
            return ObjectKind.SEQUENCE;
        } else if (tokens.accept("stream")) {
            return ObjectKind.STREAM;
        }
        throw createUnknownObjectError(verb);
    }

    StatementSyntax parseAlter() {
        if (tokens.accept("policy")) {
            return new PolicyParser(tokens, queries).parseAlter();
        }
        if (tokens.accept("database")) {
            return new UtilityStatement(parseDatabaseSetting(tokens.parseName()));
        }
        if (tokens.accept("index")) {
            return new IndexParser(tokens, queries).parseAlter();
        }
        ObjectKind kind = parseRelationKind("ALTER");
        boolean ifExists = tokens.accept("if", "exists");
        QualifiedName name = queries.getFromParser().parseTableName();
        if (kind == ObjectKind.TABLE && !ifExists && tokens.accept("attach", "partition")) {
            return new PartitionParser(tokens, queries)
                    .parseBound(new SchemaSyntax.NewRelation(tokens.parseQualifiedName(), false, false), false, name);
        }
        if (kind == ObjectKind.STREAM && !ifExists && tokens.accept("advance")) {
            return new SchemaSyntax.AdvanceStream(name);
        }
        if (kind == ObjectKind.VIEW && (tokens.isAt("set", "(") || tokens.isAt("reset", "("))) {
            return new SchemaSyntax.Alter(
                    kind,
                    name,
                    ifExists,
                    List.of(new SchemaSyntax.SetViewOptions(new PolicyParser(tokens, queries)
                            .parseViewOptions(tokens.next().matches("set")))));
        }
        return new SchemaSyntax.Alter(
                kind,
                name,
                ifExists,
                kind == ObjectKind.SEQUENCE && !tokens.isAt("rename") && !tokens.isAt("set")
                        ? List.of(
                                new SchemaSyntax.SetSequenceOptions(new IdentityParser(tokens).parseSequenceOptions()))
                        : elements.parseAlterations());
    }

    private Command.Utility parseDatabaseSetting(String name) {
        if (tokens.accept("reset", "history_retention")) {
            return new Command.SetHistoryRetention(name, null);
        }
        boolean isRetention = tokens.accept("set", "history_retention");
        if (!isRetention && !tokens.accept("set", "owner_group")) {
            if (tokens.isAt("set", "tablespace") || !(tokens.isAt("set") || tokens.isAt("reset"))) {
                throw tokens.createUnsupported("ALTER DATABASE, other than OWNER TO or a change of a parameter,");
            }
            return new SessionParser(tokens).parseDefaultChange(null, name);
        }
        tokens.expect(tokens.isAt("to") ? "to" : "=");
        return isRetention
                ? new Command.SetHistoryRetention(name, tokens.accept("default") ? null : tokens.parseOptionValue())
                : new Command.SetOwnerGroup(name, tokens.parseOptionValue());
    }

    StatementSyntax parseRestore() {
        tokens.expect("table");
        FromParser tables = queries.getFromParser();
        return new SchemaSyntax.RestoreTable(
                tables.parsePastTable(tables.parseTableName(), tokens.isAt("for") ? "for" : "to", false));
    }

    StatementSyntax parseTruncate() {
        tokens.accept("table");
        List<QualifiedName> names = tokens.parseList(queries.getFromParser()::parseTableName);
        boolean restartsIdentities = !tokens.accept("continue", "identity") && tokens.accept("restart", "identity");
        return new SchemaSyntax.Truncate(names, restartsIdentities, elements.parseCascade());
    }

    String parseCommentText() {
        tokens.expect("is");
        return tokens.accept("null") ? "" : tokens.expectKind(TokenKind.STRING).text();
    }

    StatementSyntax parseComment() {
        tokens.expect("on");
        for (CommentKey.Kind kind : CommentKey.Kind.values()) {
            if (tokens.accept(kind.name().toLowerCase(Locale.ROOT))) {
                QualifiedName name = kind == CommentKey.Kind.INDEX ? tokens.parseQualifiedName() : parseSchemaName();
                QualifiedName relationName = name;
                if (kind == CommentKey.Kind.CONSTRAINT) {
                    tokens.expect("on");
                    relationName = tokens.parseQualifiedName();
                }
                return new SchemaSyntax.ObjectComment(kind, name.getLastPart(), relationName, parseCommentText());
            }
        }
        ObjectKind kind = tokens.accept("column") ? null : parseRelationKind("COMMENT ON");
        QualifiedName name = tokens.parseQualifiedName();
        String text = parseCommentText();
        if (kind != null) {
            return new SchemaSyntax.Comment(kind, name, null, text);
        } else if (name.getQualifier() == null) {
            throw tokens.createError(SqlState.SYNTAX_ERROR, "column name must be qualified", name.offset());
        }
        return new SchemaSyntax.Comment(
                null,
                new QualifiedName(name.parts().subList(0, name.parts().size() - 1), name.offset()),
                name.getLastPart(),
                text);
    }
}
