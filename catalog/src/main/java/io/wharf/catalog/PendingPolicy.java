package io.wharf.catalog;

import io.wharf.data.AccessKey;
import io.wharf.data.AccessList;
import io.wharf.data.SchemaCatalog;
import io.wharf.data.SchemaChange;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A policy that takes effect if a transaction of one database commits. That transaction replaces the database's decision id
 * {@code previousDecisionId} with {@code id}. A commit of any other replacement aborts both.
 *
 * @param policy its unapplied settings are only those of the transaction
 */
public record PendingPolicy(
        String id, String databaseId, @Nullable String previousDecisionId, AccessPolicy policy) {
    private static final AccessKey DECISION_KEY = new AccessKey.PolicyDecision();

    /** Returns null if the database of {@code catalog} has never decided a pending policy. */
    public static @Nullable String findDecisionId(SchemaCatalog catalog) {
        AccessList decision = catalog.getAccessLists().get(DECISION_KEY);
        return decision == null ? null : decision.owner();
    }

    /** Returns the change that records {@code decisionId}. It is error 40001 if this policy is already decided. */
    public SchemaChange createDecision(String decisionId) {
        return new SchemaChange.ReplaceAccessList(
                DECISION_KEY,
                previousDecisionId == null ? null : new AccessList(previousDecisionId, Map.of()),
                new AccessList(decisionId, Map.of()));
    }

    /** Returns the policy that replaces {@code stored} once the transaction has committed. */
    public AccessPolicy applyToPolicy(AccessPolicy stored) {
        return policy.withSettings(stored.unappliedSettings()).addSettings(policy.unappliedSettings());
    }
}
