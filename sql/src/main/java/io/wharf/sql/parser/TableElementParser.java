package io.wharf.sql.parser;

import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.ColumnDefinition;
import io.wharf.data.Identity;
import io.wharf.data.SqlType;
import io.wharf.sql.ast.ExpressionSyntax;
import io.wharf.sql.ast.Identifier;
import io.wharf.sql.ast.QualifiedName;
import io.wharf.sql.ast.SchemaSyntax;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Parses the columns and constraints of CREATE TABLE and the actions of ALTER TABLE. */
final class TableElementParser {
    private static final Set<String> CONSTRAINT_KEYWORDS =
            Set.of("constraint", "primary", "unique", "check", "foreign", "not");

    private static final Set<String> LIKE_PROPERTIES =
            Set.of("defaults", "indexes", "constraints", "identity", "comments", "generated");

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
        return isAtTableConstraint() ? parseTableConstraint() : parseColumn(tokens.parseIdentifier());
    }

    private boolean isAtTableConstraint() {
        return tokens.peek().matchesAny(CONSTRAINT_KEYWORDS)
                || tokens.isAt("exclude", "(")
                || tokens.isAt("exclude", "using");
    }

    private SchemaSyntax.LikeElement parseLike() {
        QualifiedName source = tokens.parseQualifiedName();
        Set<String> included = new HashSet<>();
        while (tokens.isAt("including") || tokens.isAt("excluding")) {
            boolean including = tokens.next().matches("including");
            String property = tokens.parseLabel();
            Set<String> properties = property.equals("all") ? LIKE_PROPERTIES : Set.of(property);
            if (including) {
                included.addAll(properties);
            } else {
                included.removeAll(properties);
            }
        }
        return new SchemaSyntax.LikeElement(
                source,
                included.contains("defaults"),
                included.contains("indexes"),
                included.contains("constraints"),
                included.contains("identity"),
                included.contains("comments"),
                included.contains("generated"));
    }

    /** Returns the constraint's name, or null if it has none. */
    private @Nullable String parseConstraintPrefix() {
        String name = tokens.accept("constraint") ? tokens.parseName() : null;

        tokens.rejectFeature("an exclusion constraint", "exclude");
        return name;
    }

    private SchemaSyntax.CheckElement parseCheck(@Nullable String name) {
        tokens.expect("(");
        int offset = tokens.getOffset();
        SchemaSyntax.CheckElement check =
                new SchemaSyntax.CheckElement(name, expressions.parseExpression(), tokens.getTextSince(offset), offset);
        tokens.expect(")");
        rejectConstraintOptions();
        return check;
    }

    private void rejectConstraintOptions() {
        if (tokens.isAt("no", "inherit")
                || tokens.isAt("not", "enforced")
                || tokens.isAt("enforced")
                || tokens.isAt("not", "valid")) {
            throw tokens.createUnsupported("NO INHERIT, NOT VALID, ENFORCED or NOT ENFORCED on a constraint");
        }
    }

    private void parseConstraintSuffix() {
        tokens.accept("not", "deferrable");
        tokens.accept("initially", "immediate");
        tokens.rejectFeature("a deferrable constraint", "deferrable", "initially");
        tokens.rejectFeature("this index parameter of a constraint", "include", "with", "using");
    }

    private SchemaSyntax.TableElement parseTableConstraint() {
        int offset = tokens.getOffset();
        String name = parseConstraintPrefix();
        if (tokens.accept("check")) {
            return parseCheck(name);
        }
        if (tokens.accept("foreign", "key")) {
            return new ForeignKeyParser(tokens).parseReferences(name, parseKeyColumns(), true);
        }
        if (tokens.accept("unique", "using", "index")) {
            SchemaSyntax.UniqueUsingIndex constraint = new SchemaSyntax.UniqueUsingIndex(name, tokens.parseName());
            parseConstraintSuffix();
            return constraint;
        } else if (tokens.accept("unique")) {
            boolean nullsNotDistinct = IndexParser.parseNullsNotDistinct(tokens);
            List<Identifier> columnNames = parseKeyColumns();
            List<Identifier> includedNames =
                    tokens.accept("include") ? tokens.parseParenthesizedList(tokens::parseIdentifier) : List.of();
            parseConstraintSuffix();
            return new SchemaSyntax.UniqueElement(name, columnNames, includedNames, nullsNotDistinct, offset);
        }
        tokens.rejectFeature("NOT NULL as a table constraint", "not");
        tokens.expect("primary", "key");
        tokens.rejectFeature("PRIMARY KEY USING INDEX", "using");
        List<Identifier> columnNames = parseKeyColumns();
        parseConstraintSuffix();
        return new SchemaSyntax.PrimaryKeyElement(name, columnNames, offset);
    }

    private List<Identifier> parseKeyColumns() {
        return tokens.parseParenthesizedList(() -> {
            if (tokens.peek(1).isIdentifier()) {
                tokens.rejectFeature("PERIOD", "period");
            }
            Identifier column = tokens.parseIdentifier();
            tokens.rejectFeature("WITHOUT OVERLAPS", "without");
            return column;
        });
    }

    /** Parses what follows the {@code name} of a column. */
    SchemaSyntax.ColumnElement parseColumn(Identifier name) {
        ColumnDefinition.Generation generation = null;
        SqlType serialType = new IdentityParser(tokens).parseSerialType();
        SqlType type = serialType != null ? serialType : new TypeParser(tokens).parseType();
        SchemaSyntax.IdentityClause identity =
                serialType != null ? new SchemaSyntax.IdentityClause(Identity.Kind.SERIAL, 1, 1) : null;
        List<SchemaSyntax.CheckElement> checks = new ArrayList<>();
        tokens.rejectFeature("a storage option of a column", "storage", "compression");
        List<SchemaSyntax.ForeignKeyElement> foreignKeys = new ArrayList<>();
        boolean notNull = false;
        String notNullName = null;
        boolean nullable = false;
        boolean hasAsciiCollation = false;
        SchemaSyntax.PrimaryKeyElement primaryKey = null;
        List<SchemaSyntax.UniqueElement> uniqueConstraints = new ArrayList<>();
        SchemaSyntax.SourceExpression defaultClause = null;
        while (!tokens.isAt(",") && !tokens.isAt(")") && !tokens.isAtStatementEnd()) {
            int offset = tokens.getOffset();
            String constraintName = parseConstraintPrefix();
            if (tokens.accept("check")) {
                checks.add(parseCheck(constraintName));
            } else if (tokens.isAt("references")) {
                foreignKeys.add(new ForeignKeyParser(tokens).parseReferences(constraintName, List.of(name), false));
            } else if (defaultClause == null
                    && tokens.peek(3).matches("(")
                    && tokens.accept("generated", "always", "as")) {
                defaultClause = parseGenerationExpression();
                generation = !tokens.accept("virtual") && tokens.accept("stored")
                        ? ColumnDefinition.Generation.STORED
                        : ColumnDefinition.Generation.VIRTUAL;
            } else if (identity == null && tokens.accept("generated")) {
                identity = new IdentityParser(tokens).parseIdentityClause();
            } else if (tokens.accept("not", "null")) {
                rejectConstraintOptions();
                notNull = true;
                notNullName = notNullName == null ? constraintName : notNullName;
            } else if (tokens.accept("unique")) {
                uniqueConstraints.add(new SchemaSyntax.UniqueElement(
                        constraintName, List.of(name), List.of(), IndexParser.parseNullsNotDistinct(tokens), offset));
                parseConstraintSuffix();
            } else if (tokens.accept("null")) {
                nullable = true;
            } else if (tokens.accept("collate")) {
                hasAsciiCollation = parseCollation(type);
            } else if (tokens.accept("default")) {
                if (defaultClause != null) {
                    throw tokens.createError(
                            SqlState.SYNTAX_ERROR,
                            "multiple default values specified for column \"" + name.name() + "\"",
                            offset);
                }
                defaultClause = parseDefault(expressions::parseDefault);
            } else {
                tokens.expect("primary", "key");
                parseConstraintSuffix();
                primaryKey = new SchemaSyntax.PrimaryKeyElement(constraintName, List.of(name), name.offset());
            }
            if (nullable && (notNull || identity != null)) {
                throw tokens.createError(
                        SqlState.SYNTAX_ERROR,
                        "conflicting NULL/NOT NULL declarations for column \"" + name.name() + "\"",
                        offset);
            }
        }
        if (identity != null && defaultClause != null) {
            throw tokens.createError(
                    SqlState.SYNTAX_ERROR,
                    "both default and identity specified for column \"" + name.name() + "\"",
                    name.offset());
        }
        return new SchemaSyntax.ColumnElement(
                name,
                type,
                hasAsciiCollation,
                notNull || identity != null,
                notNullName,
                primaryKey,
                uniqueConstraints,
                defaultClause,
                identity,
                checks,
                foreignKeys,
                generation);
    }

    /** Returns whether only ASCII characters are letters in the collation. */
    private boolean parseCollation(SqlType type) {
        String name = tokens.parseQualifiedName().getLastPart();
        Collations.checkCollation(name, type);
        return Collations.isAscii(name);
    }

    private SchemaSyntax.SourceExpression parseGenerationExpression() {
        return tokens.parseParenthesized(() -> parseDefault(expressions::parseExpression));
    }

    private SchemaSyntax.SourceExpression parseDefault(Supplier<ExpressionSyntax> parser) {
        int offset = tokens.getOffset();
        return new SchemaSyntax.SourceExpression(parser.get(), tokens.getTextSince(offset), offset);
    }

    List<SchemaSyntax.Alteration> parseAlterations() {
        if (tokens.accept("rename", "to")) {
            return List.of(new SchemaSyntax.RenameRelation(tokens.parseName()));
        }
        if (tokens.accept("set", "schema")) {
            return List.of(new SchemaSyntax.SetSchema(tokens.parseName()));
        }
        if (tokens.accept("rename")) {
            boolean isConstraint = !tokens.accept("column") && tokens.accept("constraint");
            String name = tokens.parseName();
            tokens.expect("to");
            return List.of(
                    isConstraint
                            ? new SchemaSyntax.RenameConstraint(name, tokens.parseName())
                            : new SchemaSyntax.RenameColumn(name, tokens.parseName()));
        }
        return tokens.parseList(this::parseAlteration);
    }

    SchemaSyntax.Alteration parseAlteration() {
        if (tokens.isAt("set", "(") || tokens.isAt("reset", "(")) {
            return IgnoredOptions.parseStorageParameters(tokens, tokens.next().matches("reset"));
        }
        if (tokens.accept("add")) {
            if (!tokens.accept("column") && isAtTableConstraint()) {
                return (SchemaSyntax.Alteration) parseTableConstraint();
            }
            boolean ifNotExists = tokens.accept("if", "not", "exists");
            return new SchemaSyntax.AddColumn(parseColumn(tokens.parseIdentifier()), ifNotExists);
        }
        if (tokens.accept("drop")) {
            boolean isConstraint = !tokens.accept("column") && tokens.accept("constraint");
            boolean ifExists = tokens.accept("if", "exists");
            String name = tokens.parseName();
            boolean cascade = parseCascade();
            return isConstraint
                    ? new SchemaSyntax.DropConstraint(name, ifExists, cascade)
                    : new SchemaSyntax.DropColumn(name, ifExists, cascade);
        }
        if (tokens.accept("validate", "constraint")) {
            return new SchemaSyntax.ValidateConstraint(tokens.parseName());
        } else if (tokens.accept("alter", "constraint")) {
            return new SchemaSyntax.AlterConstraint(
                    tokens.parseName(), new ForeignKeyParser(tokens).parseAttributes(false));
        } else if (!tokens.accept("alter")) {
            throw createUnsupportedAction("ALTER TABLE");
        }
        tokens.accept("column");
        return parseColumnAlteration(tokens.parseName());
    }

    SchemaSyntax.Alteration parseColumnAlteration(String columnName) {
        if (tokens.accept("set", "expression", "as")) {
            return new SchemaSyntax.SetExpression(columnName, parseGenerationExpression());
        } else if (tokens.accept("drop", "expression")) {
            return new SchemaSyntax.SetExpression(columnName, null);
        } else if (tokens.accept("restart")) {
            return new SchemaSyntax.RestartIdentity(columnName, new IdentityParser(tokens).parseRestartValue());
        } else if (tokens.accept("type") || tokens.accept("set", "data", "type")) {
            SqlType type = new TypeParser(tokens).parseType();
            boolean hasAsciiCollation = tokens.accept("collate") && parseCollation(type);
            return new SchemaSyntax.SetType(
                    columnName, type, hasAsciiCollation, tokens.accept("using") ? expressions.parseExpression() : null);
        } else if (tokens.accept("add", "generated")) {
            return new SchemaSyntax.AddIdentity(columnName, new IdentityParser(tokens).parseIdentityClause());
        } else if (tokens.accept("set", "generated")) {
            return new SchemaSyntax.SetIdentityKind(columnName, new IdentityParser(tokens).parseKind());
        } else if (tokens.accept("drop", "identity")) {
            return new SchemaSyntax.DropIdentity(columnName, tokens.accept("if", "exists"));
        } else if (tokens.accept("set", "default")) {
            return new SchemaSyntax.SetDefault(columnName, parseDefault(expressions::parseExpression));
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
