package io.wharf.sql.parser;

import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.SqlType;
import io.wharf.sql.ast.Identifier;
import io.wharf.sql.ast.QualifiedName;
import io.wharf.sql.ast.SchemaSyntax;
import java.util.List;
import java.util.Locale;
import java.util.Set;

/** Parses the columns and constraints of CREATE TABLE and the actions of ALTER TABLE. */
final class TableElementParser {
    private static final Set<String> CONSTRAINT_KEYWORDS =
            Set.of("constraint", "primary", "unique", "check", "foreign");

    private final TokenStream tokens;
    private final ExpressionParser expressions;

    TableElementParser(TokenStream tokens, ExpressionParser expressions) {
        this.tokens = tokens;
        this.expressions = expressions;
    }

    SchemaSyntax.TableElement parseElement() {
        if (tokens.accept("like")) {
            return parseLike();
        }
        return isAtTableConstraint() ? parseTableConstraint() : parseColumn();
    }

    private boolean isAtTableConstraint() {
        return tokens.peek().matchesAny(CONSTRAINT_KEYWORDS)
                || tokens.isAt("exclude", "(")
                || tokens.isAt("exclude", "using");
    }

    private SchemaSyntax.LikeElement parseLike() {
        QualifiedName source = tokens.parseQualifiedName();
        boolean withDefaults = false;
        boolean withPrimaryKey = false;
        while (tokens.isAt("including") || tokens.isAt("excluding")) {
            boolean including = tokens.next().matches("including");
            String property = tokens.parseLabel();
            withDefaults = (property.equals("all") || property.equals("defaults")) ? including : withDefaults;
            withPrimaryKey = (property.equals("all") || property.equals("indexes")) ? including : withPrimaryKey;
        }
        return new SchemaSyntax.LikeElement(source, withDefaults, withPrimaryKey);
    }

    private void parseConstraintPrefix() {
        if (tokens.accept("constraint")) {
            tokens.parseName();
        }
        tokens.rejectFeature("a UNIQUE constraint", "unique");
        tokens.rejectFeature("a CHECK constraint", "check");
        tokens.rejectFeature("a FOREIGN KEY constraint", "foreign", "references");
        tokens.rejectFeature("an exclusion constraint", "exclude");
        tokens.rejectFeature("a generated or identity column", "generated");
    }

    private void parseConstraintSuffix() {
        tokens.accept("not", "deferrable");
        tokens.accept("initially", "immediate");
        tokens.rejectFeature("a deferrable constraint", "deferrable", "initially");
        tokens.rejectFeature("an index parameter of a primary key", "include", "with", "using");
    }

    private SchemaSyntax.PrimaryKeyElement parseTableConstraint() {
        int offset = tokens.getOffset();
        parseConstraintPrefix();
        tokens.rejectFeature("NOT NULL as a table constraint", "not");
        tokens.expect("primary", "key");
        tokens.rejectFeature("PRIMARY KEY USING INDEX", "using");
        List<Identifier> columnNames = tokens.parseParenthesizedList(tokens::parseIdentifier);
        parseConstraintSuffix();
        return new SchemaSyntax.PrimaryKeyElement(columnNames, offset);
    }

    private SchemaSyntax.ColumnElement parseColumn() {
        Identifier name = tokens.parseIdentifier();
        SqlType type = new TypeParser(tokens).parseType();
        tokens.rejectFeature("a storage option of a column", "storage", "compression");
        boolean notNull = false;
        boolean nullable = false;
        boolean primaryKey = false;
        SchemaSyntax.DefaultClause defaultClause = null;
        while (!tokens.isAt(",") && !tokens.isAt(")") && !tokens.isAtStatementEnd()) {
            int offset = tokens.getOffset();
            parseConstraintPrefix();
            if (tokens.accept("not", "null")) {
                notNull = true;
            } else if (tokens.accept("null")) {
                nullable = true;
            } else if (tokens.accept("collate")) {
                Collations.checkCollation(tokens.parseQualifiedName().getLastPart());
            } else if (tokens.accept("default")) {
                if (defaultClause != null) {
                    throw tokens.createError(
                            SqlState.SYNTAX_ERROR,
                            "multiple default values specified for column \"" + name.name() + "\"",
                            offset);
                }
                defaultClause = parseDefault();
            } else {
                tokens.expect("primary", "key");
                parseConstraintSuffix();
                primaryKey = true;
            }
            if (nullable && notNull) {
                throw tokens.createError(
                        SqlState.SYNTAX_ERROR,
                        "conflicting NULL/NOT NULL declarations for column \"" + name.name() + "\"",
                        offset);
            }
        }
        return new SchemaSyntax.ColumnElement(name, type, notNull, primaryKey, defaultClause);
    }

    private SchemaSyntax.DefaultClause parseDefault() {
        int offset = tokens.getOffset();
        return new SchemaSyntax.DefaultClause(expressions.parseDefault(), tokens.getTextSince(offset));
    }

    List<SchemaSyntax.Alteration> parseAlterations() {
        if (tokens.accept("rename", "to")) {
            return List.of(new SchemaSyntax.RenameRelation(tokens.parseName()));
        }
        if (tokens.accept("set", "schema")) {
            return List.of(new SchemaSyntax.SetSchema(tokens.parseName()));
        }
        if (tokens.accept("rename")) {
            tokens.rejectFeature("RENAME CONSTRAINT", "constraint");
            tokens.accept("column");
            String columnName = tokens.parseName();
            tokens.expect("to");
            return List.of(new SchemaSyntax.RenameColumn(columnName, tokens.parseName()));
        }
        return tokens.parseList(this::parseAlteration);
    }

    private SchemaSyntax.Alteration parseAlteration() {
        if (tokens.accept("add")) {
            if (!tokens.accept("column") && isAtTableConstraint()) {
                return parseTableConstraint();
            }
            boolean ifNotExists = tokens.accept("if", "not", "exists");
            return new SchemaSyntax.AddColumn(parseColumn(), ifNotExists);
        }
        if (tokens.accept("drop")) {
            boolean isConstraint = !tokens.accept("column") && tokens.accept("constraint");
            boolean ifExists = tokens.accept("if", "exists");
            String name = tokens.parseName();
            boolean cascade = parseCascade();
            return isConstraint
                    ? new SchemaSyntax.DropConstraint(name, ifExists)
                    : new SchemaSyntax.DropColumn(name, ifExists, cascade);
        }
        if (tokens.isAt("alter", "constraint") || !tokens.accept("alter")) {
            throw createUnsupportedAction("ALTER TABLE");
        }
        tokens.accept("column");
        String columnName = tokens.parseName();
        if (tokens.accept("set", "default")) {
            return new SchemaSyntax.SetDefault(columnName, parseDefault());
        } else if (tokens.accept("drop", "default")) {
            return new SchemaSyntax.SetDefault(columnName, null);
        } else if (tokens.accept("set", "not", "null")) {
            return new SchemaSyntax.SetNotNull(columnName, true);
        } else if (tokens.accept("drop", "not", "null")) {
            return new SchemaSyntax.SetNotNull(columnName, false);
        }
        throw createUnsupportedAction("ALTER COLUMN");
    }

    boolean parseCascade() {
        return !tokens.accept("restrict") && tokens.accept("cascade");
    }

    private WharfException createUnsupportedAction(String statement) {
        return tokens.peek().kind() == TokenKind.WORD
                ? tokens.createUnsupported(
                        statement + " ... " + tokens.peek().text().toUpperCase(Locale.ROOT))
                : tokens.createSyntaxError();
    }
}
