package io.wharf.sql.system;

import io.wharf.common.WharfException;
import io.wharf.data.ColumnDefinition;
import io.wharf.data.FunctionDefinition;
import io.wharf.data.ObjectReferences;
import io.wharf.data.SchemaCatalog;
import io.wharf.data.SequenceDefinition;
import io.wharf.data.TypeDefinition;
import io.wharf.data.UserObject;
import io.wharf.sql.function.TypeNameFunctions;
import io.wharf.sql.parser.Keywords;
import io.wharf.sql.parser.ObjectCalls;
import io.wharf.sql.parser.Parser;
import io.wharf.sql.parser.SequenceReferences;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Converts between types or functions and their names under one search path. */
public record UserObjectNames(SchemaCatalog catalog, List<String> searchPath) {
    public Optional<TypeDefinition> findType(List<String> nameParts) {
        Long id = ObjectReferences.findId(nameParts);
        return (id != null
                        ? catalog.findRelation(id).stream()
                        : listSchemaNames(nameParts).stream()
                                .flatMap(schemaName -> catalog.findRelation(schemaName, nameParts.getLast()).stream()))
                .filter(TypeDefinition.class::isInstance)
                .map(TypeDefinition.class::cast)
                .findFirst();
    }

    /** Returns the overloads of a name, without those that one in an earlier schema hides. */
    public List<FunctionDefinition> listFunctions(List<String> nameParts) {
        Long id = ObjectReferences.findId(nameParts);
        if (id != null) {
            return catalog.findRelation(id).orElse(null) instanceof FunctionDefinition function
                    ? List.of(function)
                    : List.of();
        }
        List<FunctionDefinition> overloads = catalog.listFunctions(nameParts.getLast());
        if (overloads.isEmpty()) {
            return overloads;
        }
        Map<String, FunctionDefinition> functionsBySignature = new LinkedHashMap<>();
        for (String schemaName : listSchemaNames(nameParts)) {
            overloads.stream()
                    .filter(function -> function.schemaName().equals(schemaName))
                    .forEach(function -> functionsBySignature.putIfAbsent(function.name(), function));
        }
        return List.copyOf(functionsBySignature.values());
    }

    private List<String> listSchemaNames(List<String> nameParts) {
        return nameParts.size() == 1 ? searchPath : List.of(nameParts.get(nameParts.size() - 2));
    }

    boolean isVisible(UserObject object) {
        return object instanceof FunctionDefinition function
                ? listFunctions(List.of(function.functionName())).contains(function)
                : findType(List.of(object.name())).equals(Optional.of(object));
    }

    String formatName(UserObject object) {
        return (isVisible(object) ? "" : Keywords.quoteIdentifier(object.schemaName()) + ".")
                + Keywords.quoteIdentifier(
                        object instanceof FunctionDefinition function ? function.functionName() : object.name());
    }

    /** Returns the declared type of {@code column}, without modifiers. */
    String formatType(ColumnDefinition column) {
        return catalog.findRelation(column.domainId() == 0 ? column.type().getEnumId() : column.domainId())
                .map(type -> formatName((UserObject) type)
                        + (column.domainId() == 0 && column.type().elementType() != null ? "[]" : ""))
                .orElseGet(() -> TypeNameFunctions.formatType(column.getTypeOid(), null));
    }

    /** Returns stored text with names in place of its {@link ObjectReferences} and {@link SequenceReferences}. */
    public String expandReferences(String sql) {
        String expanded = sql;
        try {
            if (ObjectReferences.streamIds(sql)
                    .anyMatch(id -> !listOverloadedParameters(id).isEmpty())) {
                expanded = ObjectCalls.addCasts(
                        sql,
                        this::listOverloadedParameters,
                        parameter -> formatType(parameter).replaceFirst("^character(?! )", "bpchar"));
            }
            if (sql.contains("val") && sql.contains("'#")) {
                expanded = SequenceReferences.replaceArguments(
                        expanded,
                        reference -> Optional.ofNullable(SequenceReferences.findId(reference))
                                .flatMap(RelationIndex.of(catalog)::findSequence)
                                .map(this::formatRegclass)
                                .orElse(null));
            }
        } catch (WharfException _) {
            // A text that is not SQL, such as a comment, has no calls.
        }
        return ObjectReferences.replaceReferences(expanded, catalog, this::formatName);
    }

    /** Returns the parameters of the function {@code id} if another one has its name, and otherwise none. */
    private List<ColumnDefinition> listOverloadedParameters(long id) {
        return catalog.findRelation(id).orElse(null) instanceof FunctionDefinition function
                        && catalog.listFunctions(function.functionName()).size() > 1
                ? function.parameters()
                : List.of();
    }

    /** Clients recognize a serial column by this spelling of the argument of {@code nextval}. */
    private String formatRegclass(SequenceDefinition sequence) {
        boolean isVisible = RelationIndex.of(catalog)
                .findByName(searchPath, sequence.name())
                .filter(found -> found.id() == sequence.id())
                .isPresent();
        String name = (isVisible ? "" : Keywords.quoteIdentifier(sequence.schemaName()) + ".")
                + Keywords.quoteIdentifier(sequence.name());
        return "'" + name.replace("'", "''") + "'::regclass";
    }

    public Optional<String> findTypeName(long oid) {
        return catalog.getRelations().stream()
                .filter(type -> type instanceof TypeDefinition && UserObject.computeOid(type.id()) == (oid & ~1L))
                .map(type -> formatName((UserObject) type) + (oid % 2 == 0 ? "" : "[]"))
                .findFirst();
    }

    public Optional<Long> findTypeOid(String typeName) {
        return findElementType(typeName)
                .map(type -> UserObject.computeOid(type.id())
                        + (Parser.parseTypeName(typeName).elementType() == null ? 0L : 1L));
    }

    /** Returns the enum or domain that {@code typeName} names, or whose array it names. */
    public Optional<TypeDefinition> findElementType(String typeName) {
        try {
            return Optional.ofNullable(Parser.parseTypeName(typeName).findScalarName())
                    .flatMap(name -> findType(name.parts()));
        } catch (WharfException _) {
            return Optional.empty();
        }
    }
}
