package io.wharf.sql.binder;

import io.wharf.data.AccessList;
import io.wharf.data.Privilege;
import io.wharf.data.RelationDefinition;
import io.wharf.data.RowPolicy;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The columns and the row security on which a bound statement depends.
 *
 * @param columnIds has no entry for a relation that is used as a whole, such as the source of a clone
 * @param tableIds the tables that are read or written, whether or not they have row security
 * @param functionIds the SQL functions whose bodies were expanded
 * @param policyFunctionIds those of them that a policy calls, directly or not
 * @param policyRelations the tables, views and system relations that a policy reads, directly or not
 * @param hasFalliblePolicy whether the error of a policy can show a value of a hidden row
 */
public record RelationUses(
        Map<Use, Set<Integer>> columnIds,
        Set<PolicySelection> policySelections,
        Set<Long> tableIds,
        Set<Long> functionIds,
        Set<Long> policyFunctionIds,
        Set<RelationDefinition> policyRelations,
        boolean hasFalliblePolicy) {
    /** In place of the id of a view, it stands for the statement's own text, and for the policies that apply to its user. */
    public static final long STATEMENT_ID = 0;

    /** The text of {@code viewId} needs {@code privilege} on columns of {@code relationId}. */
    public record Use(long viewId, long relationId, Privilege privilege) {}

    /** The arguments and the result of a call of {@link PolicyRoles#selectPolicies}. */
    public record PolicySelection(
            AccessList table, @Nullable String viewOwnerId, Optional<List<RowPolicy>> policies) {
        /** Returns whether row security applies, and the table has a policy for other roles than the reader's. */
        public boolean omitsPolicy() {
            return policies.filter(selected ->
                            selected.size() < table.getRowSecurity().policies().size())
                    .isPresent();
        }
    }

    /** Returns these uses with the row security of {@code otherDatabases}. */
    RelationUses addPolicies(List<DatabaseReads> otherDatabases) {
        if (otherDatabases.isEmpty()) {
            return this;
        }
        Set<PolicySelection> selections = new HashSet<>(policySelections);
        boolean isFallible = hasFalliblePolicy;
        for (DatabaseReads reads : otherDatabases) {
            selections.addAll(reads.statement().uses().policySelections);
            isFallible |= reads.statement().uses().hasFalliblePolicy;
        }
        return new RelationUses(
                columnIds,
                Set.copyOf(selections),
                tableIds,
                functionIds,
                policyFunctionIds,
                policyRelations,
                isFallible);
    }

    /** Returns whether {@code roles} would get the same policies. */
    public boolean isValidFor(PolicyRoles roles) {
        for (PolicySelection selection : policySelections) {
            if (!roles.selectPolicies(selection.table(), selection.viewOwnerId())
                    .equals(selection.policies())) {
                return false;
            }
        }
        return true;
    }

    public boolean hidesRows() {
        return !policySelections.isEmpty()
                && policySelections.stream()
                        .anyMatch(selection -> selection.policies().isPresent());
    }
}
