package io.wharf.sql.function;

import com.google.common.collect.ImmutableListMultimap;
import com.google.common.collect.Multimaps;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.CatalogType;
import io.wharf.data.SqlType;
import io.wharf.data.TypeKind;
import io.wharf.sql.ast.QualifiedName;
import io.wharf.sql.parser.Keywords;
import io.wharf.sql.parser.Parser;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/** The functions that {@code pg_proc} lists, and the conversions of {@code regproc}. Each OID is a hash of the signature. */
public final class Procedures {
    /** {@code kind} is the value of {@code prokind}. */
    public record Procedure(
            String name, String kind, boolean returnsSet, List<Long> parameterTypeOids, long resultTypeOid) {}

    /** The types whose input and output functions have an underscore after the type name. */
    private static final Set<String> SEPARATED_TYPE_NAMES =
            Set.of("array", "json", "jsonb", "date", "time", "timestamp", "timestamptz", "interval", "numeric", "uuid");

    private static final int FIRST_OID = 16_384;
    private static final int OID_COUNT = 1 << 30;
    private static final Map<Long, Procedure> PROCEDURES_BY_OID = new LinkedHashMap<>();
    private static final ImmutableListMultimap<String, Map.Entry<Long, Procedure>> ENTRIES_BY_NAME;

    static {
        for (TypeKind kind : TypeKind.values()) {
            if (kind.getArrayOid() != 0) {
                addConversions(kind.getCatalogName(), kind.getOid());
            }
        }
        for (CatalogType type : CatalogType.values()) {
            addConversions(type.getCatalogName(), type.getOid());
        }
        addConversions("array", PseudoType.ANYARRAY.getOid());
        FunctionCatalog.listProcedures().forEach(Procedures::addProcedure);
        ENTRIES_BY_NAME = Multimaps.index(
                PROCEDURES_BY_OID.entrySet(), entry -> entry.getValue().name());
    }

    private Procedures() {}

    public static Map<Long, Procedure> getProceduresByOid() {
        return Collections.unmodifiableMap(PROCEDURES_BY_OID);
    }

    /** Returns the OID of the function of {@code typeName} whose name ends in {@code suffix}: in, out, recv or send. */
    public static long getConversionOid(String typeName, String suffix) {
        return ENTRIES_BY_NAME
                .get(getConversionName(typeName, suffix))
                .getFirst()
                .getKey();
    }

    /** Returns the OID of the function that {@code text} names, or throws 42883 or 42725. */
    public static long parseName(String text) {
        List<Long> oids = findOids(text);
        if (oids.isEmpty()) {
            throw new WharfException(SqlState.UNDEFINED_FUNCTION, "function \"" + text + "\" does not exist");
        } else if (oids.size() > 1) {
            throw new WharfException(SqlState.AMBIGUOUS_FUNCTION, "more than one function named \"" + text + "\"");
        }
        return oids.getFirst();
    }

    static Procedure describeOverload(Overload overload, String kind) {
        return new Procedure(
                overload.name(),
                kind,
                false,
                listParameterTypeOids(overload),
                overload.result().getOid());
    }

    /** {@code overload} returns the values of one column as an array. It is named {@code function.column} if there are several. */
    static Procedure describeSetColumn(Overload overload) {
        String name = overload.name().replaceFirst("\\..*", "");
        SqlType arrayType = overload.result().concreteType();
        long columnTypeOid = arrayType == null
                ? PseudoType.ANYELEMENT.getOid()
                : Objects.requireNonNull(arrayType.elementType()).getOid();
        return new Procedure(
                name,
                "f",
                true,
                listParameterTypeOids(overload),
                name.equals(overload.name()) ? columnTypeOid : PseudoType.RECORD.getOid());
    }

    private static List<Long> listParameterTypeOids(Overload overload) {
        return overload.parameters().stream().map(ParameterType::getOid).toList();
    }

    static List<Long> findOids(String text) {
        QualifiedName name = Parser.parseName(text);
        return name.getQualifier() == null || "pg_catalog".equals(name.getQualifier())
                ? ENTRIES_BY_NAME.get(name.getLastPart()).stream()
                        .map(Map.Entry::getKey)
                        .toList()
                : List.of();
    }

    /** An overloaded name is qualified, as in PostgreSQL. */
    static String formatName(long oid) {
        Procedure procedure = PROCEDURES_BY_OID.get(oid);
        if (procedure == null) {
            return oid == 0 ? "-" : Long.toString(oid);
        }
        return (ENTRIES_BY_NAME.get(procedure.name()).size() > 1 ? "pg_catalog." : "")
                + Keywords.quoteIdentifier(procedure.name());
    }

    private static String getConversionName(String typeName, String suffix) {
        return typeName + (SEPARATED_TYPE_NAMES.contains(typeName) ? "_" : "") + suffix;
    }

    private static void addConversions(String typeName, long typeOid) {
        addConversion(typeName, "in", PseudoType.CSTRING.getOid(), typeOid);
        addConversion(typeName, "out", typeOid, PseudoType.CSTRING.getOid());
        addConversion(typeName, "recv", PseudoType.INTERNAL.getOid(), typeOid);
        addConversion(typeName, "send", typeOid, TypeKind.BYTEA.getOid());
    }

    private static void addConversion(String typeName, String suffix, long sourceTypeOid, long resultTypeOid) {
        addProcedure(
                new Procedure(getConversionName(typeName, suffix), "f", false, List.of(sourceTypeOid), resultTypeOid));
    }

    private static void addProcedure(Procedure procedure) {
        long oid = FIRST_OID
                + (long) Math.floorMod((procedure.name() + procedure.parameterTypeOids()).hashCode(), OID_COUNT);
        while (PROCEDURES_BY_OID.putIfAbsent(oid, procedure) != null) {
            oid++;
        }
    }
}
