package io.wharf.sql.parser;

import com.google.common.primitives.Longs;
import io.wharf.common.SqlState;
import io.wharf.data.Identity;
import io.wharf.data.SqlType;
import io.wharf.sql.ast.QualifiedName;
import io.wharf.sql.ast.SchemaSyntax;
import io.wharf.sql.ast.SchemaSyntax.SequenceParameter;
import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** Parses the serial types, the clauses of identity columns and the options of sequences. */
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
        Identity.Kind kind = parseKind();
        tokens.expect("as");
        tokens.rejectFeature("a generated column", "(");
        tokens.expect("identity");
        if (!tokens.isAt("(")) {
            return new SchemaSyntax.IdentityClause(kind, 1, 1);
        }
        SchemaSyntax.SequenceOptions options = tokens.parseParenthesized(this::parseSequenceOptions);
        if (options.type() != null
                || options.ownedBy() != null
                || options.parameters().containsKey(SequenceParameter.RESTART)
                || options.getValue(SequenceParameter.MINVALUE, 1, 1) != 1
                || options.getValue(SequenceParameter.MAXVALUE, Long.MAX_VALUE, Long.MAX_VALUE) != Long.MAX_VALUE) {
            throw tokens.createUnsupported("this option of an identity column");
        }
        return new SchemaSyntax.IdentityClause(
                kind,
                options.getValue(SequenceParameter.START, 1, 1),
                options.getValue(SequenceParameter.INCREMENT, 1, 1),
                options.sequenceName());
    }

    Identity.Kind parseKind() {
        if (tokens.accept("always")) {
            return Identity.Kind.ALWAYS;
        }
        tokens.expect("by", "default");
        return Identity.Kind.BY_DEFAULT;
    }

    SchemaSyntax.SequenceOptions parseSequenceOptions() {
        SqlType type = null;
        QualifiedName ownedBy = null;
        QualifiedName sequenceName = null;
        Map<SequenceParameter, OptionalLong> parameters = new EnumMap<>(SequenceParameter.class);
        while (!tokens.isAt(")") && !tokens.isAtStatementEnd()) {
            tokens.rejectFeature("a sequence with CYCLE", "cycle");
            if (tokens.accept("as")) {
                type = new TypeParser(tokens).parseType();
            } else if (tokens.accept("owned", "by")) {
                ownedBy = tokens.parseQualifiedName();
            } else if (tokens.accept("sequence", "name")) {
                sequenceName = tokens.parseQualifiedName();
            } else if (!tokens.accept("no", "cycle")) {
                parseParameter(parameters);
            }
        }
        return new SchemaSyntax.SequenceOptions(type, parameters, ownedBy, sequenceName);
    }

    private void parseParameter(Map<SequenceParameter, OptionalLong> parameters) {
        boolean isDefault = (tokens.isAt("no", "minvalue") || tokens.isAt("no", "maxvalue")) && tokens.accept("no");
        for (SequenceParameter parameter : SequenceParameter.values()) {
            if (!parameters.containsKey(parameter)
                    && tokens.accept(parameter.name().toLowerCase(Locale.ROOT))) {
                boolean hasPreposition = tokens.accept(parameter == SequenceParameter.INCREMENT ? "by" : "with");
                isDefault |= parameter == SequenceParameter.RESTART
                        && !hasPreposition
                        && (tokens.isAtStatementEnd() || tokens.peek().isLabel());
                parameters.put(parameter, isDefault ? OptionalLong.empty() : OptionalLong.of(parseInteger()));
                return;
            }
        }
        throw tokens.createSyntaxError();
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
