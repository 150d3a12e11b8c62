package io.wharf.sql.function;

import com.google.common.collect.ImmutableBiMap;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.CatalogType;
import io.wharf.data.SqlType;
import io.wharf.data.TypeKind;
import io.wharf.data.UserObject;
import io.wharf.data.format.TextFormat;
import io.wharf.sql.parser.Keywords;
import io.wharf.sql.parser.Parser;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The catalog functions that need no catalog: they convert between names, type OIDs and sizes and their text. */
public final class TypeNameFunctions {
    private static final List<String> SIZE_UNITS = List.of("bytes", "kB", "MB", "GB", "TB", "PB");
    private static final BigDecimal MAX_SIZE_IN_UNITS = BigDecimal.valueOf(10 * 1024);

    /** The names of the catalog types, their arrays and the pseudo-types, by OID. */
    private static final ImmutableBiMap<Long, String> SYSTEM_TYPE_NAMES = indexSystemTypeNames();

    private TypeNameFunctions() {}

    private static ImmutableBiMap<Long, String> indexSystemTypeNames() {
        ImmutableBiMap.Builder<Long, String> names = ImmutableBiMap.builder();
        for (CatalogType type : CatalogType.values()) {
            names.put((long) type.getOid(), type.getCatalogName());
            names.put((long) type.getArrayOid(), type.getCatalogName() + "[]");
        }
        for (PseudoType type : PseudoType.values()) {
            names.put(type.getOid(), Keywords.quoteIdentifier(type.getCatalogName()));
        }
        return names.buildOrThrow();
    }

    /** Parses the input of {@code regtype}. */
    public static long parseTypeOid(String text) {
        Long oid = SYSTEM_TYPE_NAMES
                .inverse()
                .get(text.strip().toLowerCase(Locale.ROOT).replaceFirst("^pg_catalog\\.", ""));
        return oid != null ? oid : Parser.parseType(text).getOid();
    }

    static void defineAll(Registry registry) {
        registry.define("format_type(oid, int4) -> text")
                .withNullArguments()
                .withVolatility(Volatility.STABLE)
                .withJava(call ->
                        call.findValue(0) instanceof Long oid ? formatType(call, oid, (Long) call.findValue(1)) : null);
        registry.define("wharf_format_types(oid[]) -> text")
                .withJava(call -> ((List<?>) call.getValue(0))
                        .stream()
                                .map(oid -> oid instanceof Long number ? formatType(number, null) : "-")
                                .collect(Collectors.joining(", ")));
        registry.define("to_regtype(text) -> oid")
                .withVolatility(Volatility.STABLE)
                .withJava(TypeNameFunctions::findTypeOid);
        registry.define("regtypeout(oid) -> text")
                .withVolatility(Volatility.STABLE)
                .withJava(
                        call -> formatType(call, call.getLong(0), null).replace("???", Long.toString(call.getLong(0))));
        registry.define("regprocout(oid) -> text").withJava(call -> Procedures.formatName(call.getLong(0)));
        registry.define("wharf_get_function(text) -> oid").withJava(call -> Procedures.parseName(call.getText(0)));
        registry.define("to_regproc(text) -> oid").withJava(call -> {
            List<Long> oids = Procedures.findOids(call.getText(0));
            return oids.size() == 1 ? oids.getFirst() : null;
        });
        registry.define("wharf_append_oid(text, oid) -> text")
                .withJava(call -> CatalogType.createAliasResult(call.getText(0), call.getLong(1)));
        registry.define("pg_input_is_valid(text, text) -> bool")
                .withSession()
                .withJava(TypeNameFunctions::isValidInput);
        registry.define("wharf_compute_database_size(text) -> int8")
                .withVolatility(Volatility.VOLATILE)
                .withJava(call -> call.getSession().computeDatabaseSizeBytes(call.getText(0)));
        registry.define("wharf_normalize_name(text) -> text").withJava(call -> normalizeName(call.getText(0)));
        registry.define("wharf_reject_name(text, text) -> oid")
                .withVolatility(Volatility.VOLATILE)
                .withJava(call -> {
                    SqlState sqlState = switch (call.getText(0)) {
                        case "relation" -> SqlState.UNDEFINED_TABLE;
                        case "column" -> SqlState.UNDEFINED_COLUMN;
                        case "schema" -> SqlState.INVALID_SCHEMA_NAME;
                        case "database" -> SqlState.INVALID_CATALOG_NAME;
                        default -> SqlState.UNDEFINED_OBJECT;
                    };
                    throw new WharfException(sqlState, call.getText(0) + " \"" + call.getText(1) + "\" does not exist");
                });
        registry.define("pg_size_pretty(T) -> text for T in int8, numeric")
                .withJava(call -> formatSize(
                        call.getValue(0) instanceof Long size ? BigDecimal.valueOf(size) : call.getDecimal(0)));
    }

    private static boolean isValidInput(Arguments call) {
        SqlType type = Parser.parseType(call.getText(1));
        try {
            Objects.requireNonNull(TextFormat.parseValue(call.getText(0), type, call.getTimeZone()));
            return true;
        } catch (WharfException error) {
            if (error.getSqlState() == SqlState.FEATURE_NOT_SUPPORTED) {
                throw error;
            }
            return false;
        }
    }

    private static String formatType(Arguments call, long oid, @Nullable Long modifiers) {
        return oid < UserObject.FIRST_OID
                ? formatType(oid, modifiers)
                : call.getSession().findTypeName(oid).orElse("???");
    }

    public static String formatType(long oid, @Nullable Long modifiers) {
        return SqlType.findByOid((int) oid)
                .map(type -> {
                    TypeKind kind =
                            Objects.requireNonNullElse(type.elementType(), type).kind();
                    String name =
                            modifiers == null ? kind.getDisplayName() : formatModifiedType(kind, modifiers.intValue());
                    return type.elementType() == null ? name : name + "[]";
                })
                .orElse(oid == 0 ? "-" : SYSTEM_TYPE_NAMES.getOrDefault(oid, "???"));
    }

    private static String formatModifiedType(TypeKind kind, int modifiers) {
        if (modifiers < 0) {
            return kind == TypeKind.CHAR ? kind.getCatalogName() : kind.getDisplayName();
        }
        int payload = modifiers - Integer.BYTES;
        SqlType type = switch (kind) {
            case NUMERIC -> SqlType.createNumeric(payload >> Short.SIZE, (short) payload);
            case VARCHAR, CHAR -> SqlType.of(kind, payload);
            case BOOLEAN, SMALLINT, INTEGER, BIGINT, REAL, DOUBLE -> SqlType.of(kind);
            default -> SqlType.of(kind, modifiers);
        };
        return type.toString();
    }

    private static @Nullable Long findTypeOid(Arguments call) {
        String typeName = call.getText(0);
        try {
            return parseTypeOid(typeName);
        } catch (WharfException error) {
            if (error.getSqlState() == SqlState.SYNTAX_ERROR) {
                throw error;
            }
            return error.getSqlState() == SqlState.UNDEFINED_OBJECT
                    ? call.getSession().findTypeOid(typeName).orElse(null)
                    : null;
        }
    }

    private static @Nullable String normalizeName(String text) {
        try {
            return Parser.parseName(text).parts().stream()
                    .map(Keywords::quoteIdentifier)
                    .collect(Collectors.joining("."));
        } catch (WharfException _) {
            // Text that is no name matches no object.
            return null;
        }
    }

    private static String formatSize(BigDecimal sizeBytes) {
        int unitIndex = 0;
        BigDecimal size = sizeBytes;
        while (size.abs().compareTo(MAX_SIZE_IN_UNITS) >= 0 && unitIndex < SIZE_UNITS.size() - 1) {
            unitIndex++;
            size = sizeBytes.divide(BigDecimal.valueOf(1L << (10 * unitIndex)), 0, RoundingMode.HALF_UP);
        }
        return size.toPlainString() + " " + SIZE_UNITS.get(unitIndex);
    }
}
