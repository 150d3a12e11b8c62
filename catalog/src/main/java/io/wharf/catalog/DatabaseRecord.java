package io.wharf.catalog;

/**
 * A database and its lease.
 *
 * @param id a random UUID, which is never reused and so can prefix object keys
 * @param preferredGroup the group to which ownership returns after a failover
 * @param dropped whether DROP DATABASE has released the name; the record stays until the objects are reclaimed
 */
public record DatabaseRecord(String id, String name, String preferredGroup, Lease lease, boolean dropped) {
    public DatabaseRecord withPreferredGroup(String groupName) {
        return new DatabaseRecord(id, name, groupName, lease, dropped);
    }

    /** Returns this record with the lease held by {@code holder} in the next epoch. */
    public DatabaseRecord transferLease(NodeRecord holder) {
        return new DatabaseRecord(id, name, preferredGroup, Lease.createFor(holder, lease.epoch() + 1), dropped);
    }

    public DatabaseRecord markDropped() {
        return new DatabaseRecord(id, name, preferredGroup, lease, true);
    }
}
