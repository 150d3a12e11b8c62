package io.wharf.sql.ast;

import io.wharf.data.FunctionDefinition;
import io.wharf.data.SqlType;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A statement on types or functions. */
public sealed interface ObjectSyntax {
    /** {@code parameters} is null unless the name of a function has a list of them. */
    record ObjectName(
            SchemaSyntax.ObjectKind kind,
            QualifiedName name,
            @Nullable List<Parameter> parameters) {}

    /** {@code name} may be empty. */
    record Parameter(String name, SqlType type, SchemaSyntax.@Nullable SourceExpression defaultClause) {}

    record CreateEnum(QualifiedName name, List<String> labels) implements ObjectSyntax {}

    record CreateDomain(QualifiedName name, SchemaSyntax.ColumnElement base) implements ObjectSyntax {}

    record CreateFunction(
            QualifiedName name,
            boolean orReplace,
            List<Parameter> parameters,
            List<Parameter> results,
            Set<FunctionDefinition.Attribute> attributes,
            String bodySql,
            @Nullable List<String> searchPath)
            implements ObjectSyntax {}

    /** {@code neighbor} is null for the end of the list. */
    record AddLabel(
            ObjectName type,
            String label,
            boolean ifNotExists,
            @Nullable String neighbor,
            boolean isBefore) implements ObjectSyntax {}

    record RenameLabel(ObjectName type, String label, String newLabel) implements ObjectSyntax {}

    /** The alteration of a domain is that of a table whose only column is {@code value}. */
    record Alter(ObjectName object, SchemaSyntax.Alteration alteration) implements ObjectSyntax {}

    record SetOwner(ObjectName object, String ownerName) implements ObjectSyntax {}

    record Comment(ObjectName object, String text) implements ObjectSyntax {}

    record Drop(List<ObjectName> objects, boolean ifExists, boolean cascade) implements ObjectSyntax {}
}
