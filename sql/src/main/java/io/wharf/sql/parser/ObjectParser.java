package io.wharf.sql.parser;

import io.wharf.sql.ast.Identifier;
import io.wharf.sql.ast.ObjectSyntax;
import io.wharf.sql.ast.QualifiedName;
import io.wharf.sql.ast.SchemaSyntax;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Parses the statements on enums, domains and functions. */
record ObjectParser(TokenStream tokens, QueryParser queries) {
    private static final Set<String> KIND_WORDS = Set.of("type", "domain", "function");
    private static final String VALUE = "value";

    /** Returns null, and consumes nothing, if another statement follows. */
    @Nullable
    ObjectSyntax parseStatement() {
        boolean orReplace = tokens.accept("create", "or", "replace", "function");
        if (orReplace || tokens.accept("create", "function")) {
            return new FunctionParser(tokens, queries).parseCreate(orReplace);
        } else if (tokens.peek(2).matchesAny(KIND_WORDS) && tokens.accept("comment", "on")) {
            return new ObjectSyntax.Comment(
                    parseName(parseKind()), new SchemaParser(tokens, queries).parseCommentText());
        } else if (!tokens.peek(1).matchesAny(KIND_WORDS)) {
            return null;
        } else if (tokens.accept("create", "type")) {
            return parseEnum(tokens.parseQualifiedName());
        } else if (tokens.accept("create", "domain")) {
            QualifiedName name = tokens.parseQualifiedName();
            tokens.accept("as");
            return new ObjectSyntax.CreateDomain(
                    name, createElementParser().parseColumn(new Identifier(VALUE, name.offset())));
        } else if (tokens.accept("drop")) {
            SchemaSyntax.ObjectKind kind = parseKind();
            boolean ifExists = tokens.accept("if", "exists");
            return new ObjectSyntax.Drop(
                    tokens.parseList(() -> parseName(kind)),
                    ifExists,
                    createElementParser().parseCascade());
        }
        return tokens.accept("alter") ? parseAlter(parseName(parseKind())) : null;
    }

    private ObjectSyntax parseEnum(QualifiedName name) {
        if (!tokens.accept("as", "enum")) {
            throw tokens.createUnsupported("CREATE TYPE, other than AS ENUM,");
        }
        return new ObjectSyntax.CreateEnum(
                name, tokens.accept("(", ")") ? List.of() : tokens.parseParenthesizedList(this::parseString));
    }

    private ObjectSyntax parseAlter(ObjectSyntax.ObjectName object) {
        if (tokens.accept("owner", "to")) {
            return new ObjectSyntax.SetOwner(object, new AccessParser(tokens).parseRoleName());
        } else if (tokens.isAt("rename", "to") || tokens.isAt("set", "schema")) {
            return new ObjectSyntax.Alter(
                    object, createElementParser().parseAlterations().getFirst());
        } else if (object.kind() == SchemaSyntax.ObjectKind.DOMAIN) {
            return new ObjectSyntax.Alter(
                    object,
                    tokens.isAt("set") || (tokens.isAt("drop") && !tokens.isAt("drop", "constraint"))
                            ? createElementParser().parseColumnAlteration(VALUE)
                            : createElementParser().parseAlteration());
        } else if (object.kind() == SchemaSyntax.ObjectKind.TYPE && tokens.accept("add", VALUE)) {
            boolean ifNotExists = tokens.accept("if", "not", "exists");
            String label = parseString();
            boolean isBefore = tokens.isAt("before");
            return new ObjectSyntax.AddLabel(
                    object, label, ifNotExists, tokens.acceptAny("before", "after") ? parseString() : null, isBefore);
        } else if (object.kind() == SchemaSyntax.ObjectKind.TYPE && tokens.accept("rename", VALUE)) {
            String label = parseString();
            tokens.expect("to");
            return new ObjectSyntax.RenameLabel(object, label, parseString());
        }
        throw tokens.createUnsupported("this form of ALTER " + object.kind());
    }

    private SchemaSyntax.ObjectKind parseKind() {
        return SchemaSyntax.ObjectKind.valueOf(tokens.next().text().toUpperCase(Locale.ROOT));
    }

    private ObjectSyntax.ObjectName parseName(SchemaSyntax.ObjectKind kind) {
        return new ObjectSyntax.ObjectName(
                kind,
                tokens.parseQualifiedName(),
                kind == SchemaSyntax.ObjectKind.FUNCTION && tokens.isAt("(")
                        ? new FunctionParser(tokens, queries).parseParameters()
                        : null);
    }

    private String parseString() {
        return tokens.expectKind(TokenKind.STRING).text();
    }

    private TableElementParser createElementParser() {
        return new TableElementParser(tokens, queries.getExpressionParser());
    }
}
