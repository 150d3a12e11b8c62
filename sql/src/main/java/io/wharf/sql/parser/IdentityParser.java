package io.wharf.sql.parser;

import com.google.common.primitives.Longs;
import io.wharf.common.SqlState;
import io.wharf.data.Identity;
import io.wharf.data.SqlType;
import io.wharf.sql.ast.SchemaSyntax;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Parses the serial types and the clauses of identity columns. */
final class IdentityParser {
    private static final Map<String, SqlType> SERIAL_TYPES = Map.of(
            "smallserial",
            SqlType.SMALLINT,
            "serial2",
            SqlType.SMALLINT,
            "serial",
            SqlType.INTEGER,
            "serial4",
            SqlType.INTEGER,
            "bigserial",
            SqlType.BIGINT,
            "serial8",
            SqlType.BIGINT);

    private final TokenStream tokens;

    IdentityParser(TokenStream tokens) {
        this.tokens = tokens;
    }

    /** Parses a serial type if one follows, and returns its integer type. */
    @Nullable
    SqlType parseSerialType() {
        return tokens.peek().matchesAny(SERIAL_TYPES.keySet())
                ? SERIAL_TYPES.get(tokens.next().text())
                : null;
    }

    /** Parses the text after GENERATED. */
    SchemaSyntax.IdentityClause parseIdentityClause() {
        Identity.Kind kind = tokens.accept("always") ? Identity.Kind.ALWAYS : Identity.Kind.BY_DEFAULT;
        if (kind == Identity.Kind.BY_DEFAULT) {
            tokens.expect("by", "default");
        }
        tokens.expect("as");
        tokens.rejectFeature("a generated column", "(");
        tokens.expect("identity");
        long start = 1;
        long increment = 1;
        boolean hasOptions = tokens.accept("(");
        while (hasOptions && !tokens.accept(")")) {
            if (tokens.accept("start")) {
                tokens.accept("with");
                start = parseInteger();
            } else if (tokens.accept("increment")) {
                tokens.accept("by");
                increment = parseInteger();
            } else if (tokens.accept("cache")) {
                parseInteger();
            } else if (!tokens.accept("no") || !tokens.acceptAny("minvalue", "maxvalue", "cycle")) {
                throw tokens.createUnsupported("this option of an identity column");
            }
        }
        return new SchemaSyntax.IdentityClause(kind, start, increment);
    }

    /** Parses the text after RESTART. Returns null if it names no value. */
    @Nullable
    Long parseRestartValue() {
        return !tokens.accept("with") && (tokens.isAt(",") || tokens.isAtStatementEnd()) ? null : (Long) parseInteger();
    }

    private long parseInteger() {
        int offset = tokens.getOffset();
        Long value = Longs.tryParse(tokens.parseOptionValue());
        if (value == null) {
            throw tokens.createError(SqlState.SYNTAX_ERROR, "the option's value must be an integer", offset);
        }
        return value;
    }
}
