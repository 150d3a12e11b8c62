package io.wharf.engine.session;

import com.google.common.collect.Iterables;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.ColumnDefinition;
import io.wharf.data.ObjectReferences;
import io.wharf.data.SchemaCatalog;
import io.wharf.data.SqlType;
import io.wharf.data.TypeDefinition;
import io.wharf.data.TypeName;
import io.wharf.data.UserObject;
import io.wharf.engine.statement.SharedStatement;
import io.wharf.sql.parser.LiteralReplacement;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * A statement whose parameters of enums and domains, which a client declares by OID, are resolved in one catalog.
 *
 * @param statement it casts each parameter of a domain that has constraints to that domain
 * @param types those of the parameters in expressions
 */
record DeclaredParameters(SharedStatement statement, List<SqlType> types) {
    /** Throws 42704 if {@code catalog} lacks a type from {@link SqlType#createDeclared}. */
    static DeclaredParameters resolveTypes(
            SessionState session, SharedStatement statement, List<SqlType> declaredTypes, SchemaCatalog catalog) {
        if (declaredTypes.stream().allMatch(type -> type.getDeclaredOid() == 0)) {
            return new DeclaredParameters(statement, declaredTypes);
        }
        List<SqlType> types = new ArrayList<>(declaredTypes);
        List<SqlType> castTypes = new ArrayList<>(Collections.nCopies(types.size(), SqlType.UNKNOWN));
        Map<Integer, TypeDefinition> definitionsByOid = new HashMap<>();
        Iterables.filter(catalog.getRelations(), TypeDefinition.class)
                .forEach(definition -> definitionsByOid.put(UserObject.computeOid(definition.id()), definition));
        for (int index = 0; index < types.size(); index++) {
            int oid = types.get(index).getDeclaredOid();
            if (oid == 0) {
                continue;
            }
            TypeDefinition definition = definitionsByOid.get(oid & ~1);
            if (definition == null) {
                throw new WharfException(
                        SqlState.UNDEFINED_OBJECT,
                        "type with OID %d of parameter $%d does not exist".formatted(oid, index + 1));
            }
            boolean isArray = oid % 2 != 0;
            if (isArray && definition.base() != null) {
                throw WharfException.createUnsupported("an array of a domain");
            }
            SqlType valueType = definition.getValueType();
            types.set(index, isArray ? SqlType.createArray(valueType) : valueType.removeModifiers());
            if (hasConstraints(definition, valueType)) {
                castTypes.set(
                        index, SqlType.createNamed(new TypeName(0, ObjectReferences.listNameParts(definition), 0)));
            }
        }
        String sql = LiteralReplacement.addParameterCasts(statement.getText(), castTypes);
        return new DeclaredParameters(
                sql.equals(statement.getText())
                        ? statement
                        : session.parseStatements(sql).getFirst(),
                types);
    }

    private static boolean hasConstraints(TypeDefinition definition, SqlType valueType) {
        ColumnDefinition base = definition.base();
        return base != null
                && (base.notNull()
                        || base.domainId() != 0
                        || !definition.checks().isEmpty()
                        || !valueType.equals(valueType.removeModifiers()));
    }
}
