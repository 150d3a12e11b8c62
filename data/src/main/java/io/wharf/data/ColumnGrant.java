package io.wharf.data;

/** SELECT, INSERT or UPDATE on one column. {@code grantee} is a role id or {@link AccessList#PUBLIC}. */
public record ColumnGrant(String grantee, Privilege privilege, int columnId) {}
