package io.wharf.sql.command;

import java.util.List;

/**
 * A GRANT or REVOKE without its objects.
 *
 * @param items empty for ALL PRIVILEGES on the whole object
 */
public record PrivilegeChange(boolean grant, List<Item> items, List<String> granteeNames) {
    /** A privilege on {@code columnNames}, or on the whole object if there are none. */
    public record Item(String name, List<String> columnNames) {}

    public String getCommandTag() {
        return grant ? "GRANT" : "REVOKE";
    }
}
