package io.wharf.catalog;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.util.List;

/**
 * A database and its lease.
 *
 * @param id a random UUID, which is never reused and so can prefix object keys
 * @param preferredGroup the group to which ownership returns after a failover
 * @param dropped whether DROP DATABASE has released the name; the record stays until the objects are reclaimed
 * @param refreshGroups the groups that its materialized views name, as its owner last saw them. Empty below cluster format 7
 */
public record DatabaseRecord(
        String id,
        String name,
        String preferredGroup,
        Lease lease,
        boolean dropped,

        @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        List<String> refreshGroups) {
    public DatabaseRecord(String id, String name, String preferredGroup, Lease lease, boolean dropped) {
        this(id, name, preferredGroup, lease, dropped, List.of());
    }

    public DatabaseRecord withRefreshGroups(List<String> groupNames) {
        return new DatabaseRecord(id, name, preferredGroup, lease, dropped, groupNames);
    }

    public DatabaseRecord withPreferredGroup(String groupName) {
        return new DatabaseRecord(id, name, groupName, lease, dropped, refreshGroups);
    }

    /** Returns this record with the lease held by {@code holder} in the next epoch. */
    public DatabaseRecord transferLease(NodeRecord holder) {
        return new DatabaseRecord(
                id, name, preferredGroup, Lease.createFor(holder, lease.epoch() + 1), dropped, refreshGroups);
    }

    public DatabaseRecord markDropped() {
        return new DatabaseRecord(id, name, preferredGroup, lease, true);
    }
}
