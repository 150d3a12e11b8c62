package io.wharf.sql.parser;

import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.FunctionDefinition.Attribute;
import io.wharf.data.SqlType;
import io.wharf.sql.ast.ObjectSyntax;
import io.wharf.sql.ast.QualifiedName;
import io.wharf.sql.ast.SchemaSyntax;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Parses CREATE FUNCTION. */
final class FunctionParser {
    private final TokenStream tokens;
    private final QueryParser queries;
    private final Set<Attribute> attributes = EnumSet.noneOf(Attribute.class);
    private @Nullable String bodySql;
    private @Nullable List<String> searchPath;

    FunctionParser(TokenStream tokens, QueryParser queries) {
        this.tokens = tokens;
        this.queries = queries;
    }

    ObjectSyntax parseCreate(boolean orReplace) {
        QualifiedName name = tokens.parseQualifiedName();
        List<ObjectSyntax.Parameter> parameters = parseParameters();
        tokens.expect("returns");
        tokens.rejectFeature("a trigger function", "trigger", "event_trigger");
        boolean returnsTable = tokens.accept("table");
        if (returnsTable || tokens.accept("setof")) {
            attributes.add(Attribute.RETURNS_SET);
        }
        List<ObjectSyntax.Parameter> results = returnsTable
                ? tokens.parseParenthesizedList(() -> new ObjectSyntax.Parameter(tokens.parseName(), parseType(), null))
                : List.of(new ObjectSyntax.Parameter("", parseType(), null));
        while (!tokens.isAtStatementEnd()) {
            parseOption();
        }
        if (bodySql == null) {
            throw new WharfException(SqlState.INVALID_FUNCTION_DEFINITION, "no function body specified");
        }
        return new ObjectSyntax.CreateFunction(
                name, orReplace, parameters, results, Set.copyOf(attributes), bodySql, searchPath);
    }

    List<ObjectSyntax.Parameter> parseParameters() {
        return tokens.accept("(", ")") ? List.of() : tokens.parseParenthesizedList(this::parseParameter);
    }

    private ObjectSyntax.Parameter parseParameter() {
        tokens.rejectFeature("an OUT, INOUT or VARIADIC parameter", "out", "inout", "variadic");
        tokens.accept("in");
        boolean hasName = tokens.peek(1).isLabel()
                && !tokens.peek(1).matchesAny(Set.of("precision", "varying", "with", "without", "default", "array"));
        String name = hasName ? tokens.parseName() : "";
        return new ObjectSyntax.Parameter(
                name, parseType(), tokens.acceptAny("default", "=") ? parseExpression() : null);
    }

    private SchemaSyntax.SourceExpression parseExpression() {
        int offset = tokens.getOffset();
        return new SchemaSyntax.SourceExpression(
                queries.getExpressionParser().parseExpression(), tokens.getTextSince(offset), offset);
    }

    /** As in PostgreSQL, the modifiers have no effect. */
    private SqlType parseType() {
        return new TypeParser(tokens).parseType().removeModifiers();
    }

    private void parseOption() {
        if (tokens.accept("language")) {
            String language = tokens.parseOptionValue();
            if (!language.equalsIgnoreCase("sql")) {
                throw tokens.createUnsupported("CREATE FUNCTION in the language " + language);
            }
        } else if (tokens.accept("as")) {
            bodySql = tokens.expectKind(TokenKind.STRING).text();
        } else if (tokens.accept("return")) {
            attributes.add(Attribute.STANDARD_BODY);
            bodySql = "SELECT " + parseExpression().sql();
        } else if (tokens.accept("begin", "atomic")) {
            attributes.add(Attribute.STANDARD_BODY);
            bodySql = tokens.accept("return") ? "SELECT " + parseExpression().sql() : parseQueryText();
            if (!tokens.accept(";", "end")) {
                throw tokens.createUnsupported("a function with several statements");
            }
        } else if (tokens.accept("set", "search_path", "to") || tokens.accept("set", "search_path", "=")) {
            searchPath = tokens.parseList(() -> {
                tokens.rejectFeature("SET search_path TO DEFAULT in a function", "default");
                return tokens.parseOptionValue();
            });
            if (searchPath.contains("$user")) {
                throw tokens.createUnsupported("\"$user\" in the search path of a function");
            }
        } else if (tokens.accept("immutable")) {
            attributes.add(Attribute.IMMUTABLE);
        } else if (tokens.accept("stable")) {
            attributes.add(Attribute.STABLE);
        } else if (tokens.accept("strict") || tokens.accept("returns", "null", "on", "null", "input")) {
            attributes.add(Attribute.STRICT);
        } else if (tokens.accept("parallel", "safe")) {
            attributes.add(Attribute.PARALLEL_SAFE);
        } else if (tokens.accept("parallel", "restricted")) {
            attributes.add(Attribute.PARALLEL_RESTRICTED);
        } else if (tokens.acceptAny("cost", "rows")) {
            tokens.parseOptionValue();
        } else if (!tokens.accept("volatile")
                && !tokens.accept("parallel", "unsafe")
                && !tokens.accept("called", "on", "null", "input")
                && !tokens.accept("security", "invoker")
                && !tokens.accept("not", "leakproof")) {
            throw tokens.createUnsupported(
                    "the function option " + tokens.peek().text().toUpperCase(Locale.ROOT));
        }
    }

    private String parseQueryText() {
        tokens.rejectFeature("a function that writes", "insert", "update", "delete", "merge");
        int offset = tokens.getOffset();
        queries.parseQuery();
        return tokens.getTextSince(offset);
    }
}
