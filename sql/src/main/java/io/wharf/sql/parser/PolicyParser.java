package io.wharf.sql.parser;

import com.google.common.base.Enums;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.Privilege;
import io.wharf.data.SqlType;
import io.wharf.data.ViewDefinition;
import io.wharf.data.format.TextFormat;
import io.wharf.sql.ast.QualifiedName;
import io.wharf.sql.ast.SchemaSyntax;
import java.time.ZoneOffset;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/** Parses CREATE, ALTER and DROP POLICY, each after its second keyword, and the security options of views. */
final class PolicyParser {
    private final TokenStream tokens;
    private final QueryParser queries;

    PolicyParser(TokenStream tokens, QueryParser queries) {
        this.tokens = tokens;
        this.queries = queries;
    }

    SchemaSyntax parseCreate() {
        String name = tokens.parseName();
        QualifiedName tableName = parseTableName();
        boolean permissive = tokens.accept("as", "permissive") || !tokens.accept("as", "restrictive");
        Privilege command = null;
        if (tokens.accept("for") && !tokens.accept("all")) {
            if (!tokens.peek().matchesAny(Set.of("select", "insert", "update", "delete"))) {
                throw tokens.createSyntaxError();
            }
            command = Privilege.valueOf(tokens.next().text().toUpperCase(Locale.ROOT));
        }
        return new SchemaSyntax.CreatePolicy(name, tableName, permissive, command, parseClauses());
    }

    SchemaSyntax parseAlter() {
        String name = tokens.parseName();
        QualifiedName tableName = parseTableName();
        return tokens.accept("rename", "to")
                ? new SchemaSyntax.AlterPolicy(
                        name, tableName, tokens.parseName(), new SchemaSyntax.PolicyClauses(List.of(), null, null))
                : new SchemaSyntax.AlterPolicy(name, tableName, null, parseClauses());
    }

    SchemaSyntax parseDrop() {
        boolean ifExists = tokens.accept("if", "exists");
        SchemaSyntax drop = new SchemaSyntax.DropPolicy(tokens.parseName(), parseTableName(), ifExists);
        tokens.acceptAny("cascade", "restrict");
        return drop;
    }

    /** Parses a parenthesized list. An option without a value gets {@code defaultValue}. */
    Map<ViewDefinition.Option, Boolean> parseViewOptions(boolean defaultValue) {
        Map<ViewDefinition.Option, Boolean> values = new EnumMap<>(ViewDefinition.Option.class);
        tokens.parseParenthesizedList(() -> {
            String name = tokens.parseLabel();
            if (name.equals("check_option")) {
                throw tokens.createUnsupported("the view option check_option");
            }
            ViewDefinition.Option option = Enums.getIfPresent(
                            ViewDefinition.Option.class, name.toUpperCase(Locale.ROOT))
                    .toJavaUtil()
                    .orElseThrow(() -> new WharfException(
                            SqlState.INVALID_PARAMETER_VALUE, "unrecognized parameter \"" + name + "\""));
            values.put(
                    option,
                    defaultValue
                            && (!tokens.accept("=")
                                    || Objects.equals(
                                            TextFormat.parseValue(
                                                    tokens.parseOptionValue(), SqlType.BOOLEAN, ZoneOffset.UTC),
                                            true)));
            return option;
        });
        return values;
    }

    private QualifiedName parseTableName() {
        tokens.expect("on");
        return tokens.parseQualifiedName();
    }

    private SchemaSyntax.PolicyClauses parseClauses() {
        return new SchemaSyntax.PolicyClauses(
                tokens.accept("to") ? tokens.parseList(new AccessParser(tokens)::parseRoleName) : List.of(),
                tokens.accept("using") ? parseCondition() : null,
                tokens.accept("with", "check") ? parseCondition() : null);
    }

    private SchemaSyntax.SourceExpression parseCondition() {
        tokens.expect("(");
        int offset = tokens.getOffset();
        SchemaSyntax.SourceExpression condition = new SchemaSyntax.SourceExpression(
                queries.getExpressionParser().parseExpression(), tokens.getTextSince(offset), offset);
        tokens.expect(")");
        return condition;
    }
}
