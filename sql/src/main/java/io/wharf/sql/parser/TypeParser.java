package io.wharf.sql.parser;

import io.wharf.common.SqlState;
import io.wharf.data.SqlType;
import io.wharf.data.TypeKind;
import io.wharf.data.TypeName;
import io.wharf.sql.ast.ExpressionSyntax;
import io.wharf.sql.ast.QualifiedName;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** Parses type names. It resolves the built-in types, and the binder those with a {@link TypeName}. */
final class TypeParser {
    private static final int MAX_STRING_LENGTH = 10_485_760;
    private static final int MAX_SECOND_DIGITS = 6;
    private static final int MAX_REAL_BITS = 24;
    private static final int MAX_DOUBLE_BITS = 53;
    private static final Map<String, TypeKind> KINDS_BY_CATALOG_NAME = Arrays.stream(TypeKind.values())
            .filter(kind -> kind != TypeKind.ARRAY && kind != TypeKind.UNKNOWN)
            .collect(Collectors.toUnmodifiableMap(TypeKind::getCatalogName, kind -> kind));
    private static final Map<String, String> CATALOG_NAMES_BY_KEYWORD = Map.of(
            "int",
            "int4",
            "integer",
            "int4",
            "smallint",
            "int2",
            "bigint",
            "int8",
            "real",
            "float4",
            "boolean",
            "bool",
            "decimal",
            "numeric",
            "dec",
            "numeric");
    private static final Set<String> OBJECT_IDENTIFIER_TYPES =
            Set.of("regclass", "regtype", "regnamespace", "regrole", "regproc");
    private static final Set<String> INTERVAL_FIELDS = Set.of("year", "month", "day", "hour", "minute", "second");
    private static final Set<String> UNSUPPORTED_TYPES = Keywords.splitWords("""
            serial serial2 serial4 serial8 smallserial bigserial timetz money bit varbit macaddr macaddr8 xml
            point line lseg box path polygon circle tsvector tsquery numrange
            int4multirange int8multirange nummultirange tsmultirange tstzmultirange datemultirange jsonpath
            pg_lsn pg_snapshot txid_snapshot xid xid8 tid cid record void regclass regtype regnamespace regrole regproc
            regprocedure regoper regoperator regconfig regdictionary regcollation int2vector oidvector aclitem unknown""");

    private final TokenStream tokens;

    TypeParser(TokenStream tokens) {
        this.tokens = tokens;
    }

    /** Parses a type name and returns the cast of {@code operand} to it. */
    ExpressionSyntax parseCastTarget(ExpressionSyntax operand, int offset) {
        tokens.accept("pg_catalog", ".");
        if (tokens.peek().isLabel()
                && OBJECT_IDENTIFIER_TYPES.contains(tokens.peek().text())) {
            String typeName = tokens.next().text();
            return new ExpressionSyntax.ObjectIdentifierCast(
                    operand, tokens.accept("[", "]") ? typeName + "[]" : typeName, offset);
        }
        return new ExpressionSyntax.TypeCast(operand, parseType(), offset);
    }

    SqlType parseType() {
        SqlType type = parseBaseType();
        if (type.kind() == TypeKind.INTERVAL && tokens.peek().matchesAny(INTERVAL_FIELDS)) {
            throw tokens.createUnsupported("an interval type with a field restriction");
        }
        boolean isArray = tokens.accept("array");
        while (tokens.accept("[")) {
            if (!tokens.isAt("]")) {
                tokens.expectKind(TokenKind.INTEGER);
            }
            tokens.expect("]");
            isArray = true;
        }
        return isArray ? SqlType.createArray(type) : type;
    }

    /** Returns whether a literal of the form {@code type 'text'} follows. */
    boolean isAtTypedLiteral() {
        Token first = tokens.peek();
        if (!first.isIdentifier()) {
            return false;
        }
        int distance = tokens.peek(1).matches(".") ? 3 : 1;
        if (tokens.isAt("double", "precision") || tokens.peek(1).matches("varying")) {
            distance++;
        }
        if (tokens.peek(distance).matches("(") && tokens.peek(distance + 1).kind() == TokenKind.INTEGER) {
            distance += tokens.peek(distance + 2).matches(",") ? 5 : 3;
            if (!tokens.peek(distance - 1).matches(")")) {
                return false;
            }
        }
        if (tokens.peek(distance + 1).matches("time")
                && tokens.peek(distance + 2).matches("zone")
                && !tokens.peek(distance).matches("at")
                && (first.matches("time") || first.matches("timestamp"))) {
            distance += 3;
        }
        return tokens.peek(distance).kind() == TokenKind.STRING;
    }

    ExpressionSyntax parseTypedLiteral() {
        int offset = tokens.getOffset();
        boolean isBareCharacter = (tokens.isAt("char") || tokens.isAt("character"))
                && tokens.peek(1).kind() == TokenKind.STRING;
        SqlType type = parseBaseType();
        Token literal = tokens.expectKind(TokenKind.STRING);
        String text = literal.text();
        if (type.kind() == TypeKind.INTERVAL && tokens.peek().matchesAny(INTERVAL_FIELDS)) {
            String field = tokens.next().text();
            if (tokens.isAt("to")
                    || tokens.isAt("(")
                    || !text.matches(field.equals("second") ? "\\s*[+-]?\\d+(\\.\\d*)?\\s*" : "\\s*[+-]?\\d+\\s*")) {
                throw tokens.createUnsupported(
                        "an interval literal with a field restriction, other than a number with one field,");
            }
            text += " " + field;
        }
        return new ExpressionSyntax.TypeCast(
                new ExpressionSyntax.UntypedLiteral(text, literal.offset()),
                isBareCharacter ? SqlType.of(TypeKind.CHAR) : type,
                offset);
    }

    private SqlType parseBaseType() {
        int offset = tokens.getOffset();
        tokens.accept("pg_catalog", ".");
        tokens.accept("national");
        if (tokens.accept("double", "precision")) {
            return SqlType.DOUBLE;
        }
        if (tokens.accept("float")) {
            return selectFloatType(parseModifiers(), offset);
        }
        if (tokens.acceptAny("character", "char", "nchar")) {
            TypeKind kind = tokens.accept("varying") ? TypeKind.VARCHAR : TypeKind.CHAR;
            List<Long> modifiers = parseModifiers();
            return applyModifiers(kind, modifiers.isEmpty() && kind == TypeKind.CHAR ? List.of(1L) : modifiers, offset);
        }
        boolean isKeyword = tokens.peek().kind() == TokenKind.WORD;
        QualifiedName qualifiedName = tokens.parseQualifiedName();
        String name = qualifiedName.toString();
        name = isKeyword ? CATALOG_NAMES_BY_KEYWORD.getOrDefault(name, name) : name;
        List<Long> modifiers = parseModifiers();
        if (name.equals("time") || name.equals("timestamp")) {
            name += tokens.accept("with", "time", "zone") ? "tz" : "";
            tokens.accept("without", "time", "zone");
        }
        boolean isArrayName = name.startsWith("_");
        TypeKind kind = KINDS_BY_CATALOG_NAME.get(isArrayName ? name.substring(1) : name);
        if (kind == null) {
            if (!UNSUPPORTED_TYPES.contains(name) && modifiers.isEmpty() && qualifiedName.offset() == offset) {
                return SqlType.createNamed(new TypeName(0, qualifiedName.parts(), offset));
            }
            throw UNSUPPORTED_TYPES.contains(name)
                    ? tokens.createError(SqlState.FEATURE_NOT_SUPPORTED, "type " + name + " is not supported", offset)
                    : tokens.createError(SqlState.UNDEFINED_OBJECT, "type \"" + name + "\" does not exist", offset);
        }
        SqlType type = applyModifiers(kind, modifiers, offset);
        return isArrayName ? SqlType.createArray(type) : type;
    }

    private List<Long> parseModifiers() {
        return tokens.isAt("(") ? tokens.parseParenthesizedList(this::parseModifier) : List.of();
    }

    private long parseModifier() {
        if (tokens.peek().kind() == TokenKind.STRING || tokens.isAt("(")) {
            throw tokens.createUnsupported("a type modifier that is not an integer literal");
        }
        return (tokens.accept("-") ? -1 : 1)
                * tokens.expectKind(TokenKind.INTEGER).number();
    }

    private SqlType selectFloatType(List<Long> modifiers, int offset) {
        long bitCount = modifiers.isEmpty() ? MAX_DOUBLE_BITS : modifiers.getFirst();
        checkModifier(
                bitCount >= 1 && bitCount <= MAX_DOUBLE_BITS,
                "precision for type float must be between 1 and 53 bits",
                offset);
        return bitCount <= MAX_REAL_BITS ? SqlType.REAL : SqlType.DOUBLE;
    }

    private SqlType applyModifiers(TypeKind kind, List<Long> modifiers, int offset) {
        if (modifiers.isEmpty()) {
            return SqlType.of(kind);
        }
        checkModifier(modifiers.size() <= (kind == TypeKind.NUMERIC ? 2 : 1), "invalid type modifier", offset);
        long precision = modifiers.getFirst();
        return switch (kind) {
            case NUMERIC -> {
                long scale = modifiers.size() == 2 ? modifiers.get(1) : 0;
                checkModifier(
                        precision >= 1 && precision <= 1000,
                        "NUMERIC precision " + precision + " must be between 1 and 1000",
                        offset);
                if (precision > SqlType.MAX_NUMERIC_PRECISION || scale < 0 || scale > precision) {
                    throw tokens.createError(
                                    SqlState.FEATURE_NOT_SUPPORTED,
                                    "numeric(" + precision + "," + scale + ") is not supported",
                                    offset)
                            .withHint("The precision must be at most 38, and the scale between 0 and the precision.");
                }
                yield SqlType.createNumeric((int) precision, (int) scale);
            }
            case VARCHAR, CHAR -> {
                String subject = "length for type " + (kind == TypeKind.CHAR ? "char" : "varchar");
                checkModifier(precision >= 1, subject + " must be at least 1", offset);
                checkModifier(precision <= MAX_STRING_LENGTH, subject + " cannot exceed " + MAX_STRING_LENGTH, offset);
                yield SqlType.of(kind, (int) precision);
            }
            case TIME, TIMESTAMP, TIMESTAMPTZ -> {
                checkModifier(precision >= 0, "precision must not be negative", offset);
                yield SqlType.of(kind, (int) Math.min(precision, MAX_SECOND_DIGITS));
            }
            case INTERVAL -> throw tokens.createUnsupported("an interval type with a precision");
            default ->
                throw tokens.createError(
                        SqlState.SYNTAX_ERROR,
                        "type modifier is not allowed for type \"" + kind.getCatalogName() + "\"",
                        offset);
        };
    }

    private void checkModifier(boolean valid, String message, int offset) {
        if (!valid) {
            throw tokens.createError(SqlState.INVALID_PARAMETER_VALUE, message, offset);
        }
    }
}
