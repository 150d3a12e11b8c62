package io.wharf.data;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * An enum or a domain.
 *
 * @param labels those of an enum, in their order
 * @param base the base type, NOT NULL and default of a domain, as a column named {@code value}; null for an enum
 */
public record TypeDefinition(
        long id,
        String schemaName,
        String name,
        List<String> labels,
        @Nullable ColumnDefinition base,
        List<CheckConstraint> checks,
        Map<Integer, String> comments)
        implements UserObject {
    @Override
    public List<ColumnDefinition> columns() {
        return base == null ? List.of() : List.of(base);
    }

    /** Returns the type of the values in expressions. */
    public SqlType getValueType() {
        return base == null ? SqlType.createNamed(new TypeName(id, List.of(name), 0)) : base.type();
    }

    public TypeDefinition withLabels(List<String> newLabels) {
        return new TypeDefinition(id, schemaName, name, List.copyOf(newLabels), base, checks, comments);
    }

    public TypeDefinition withDomain(ColumnDefinition newBase, List<CheckConstraint> newChecks) {
        return new TypeDefinition(id, schemaName, name, labels, newBase, newChecks, comments);
    }

    @Override
    public TypeDefinition withComments(Map<Integer, String> newComments) {
        return new TypeDefinition(id, schemaName, name, labels, base, checks, newComments);
    }

    @Override
    public TypeDefinition withName(String newSchemaName, String newName) {
        return new TypeDefinition(id, newSchemaName, newName, labels, base, checks, comments);
    }

    /** Returns whether this type still has each label of {@code earlier}, in the same order. */
    public boolean hasLabelsOf(TypeDefinition earlier) {
        return labels.stream().filter(earlier.labels::contains).toList().equals(earlier.labels);
    }
}
