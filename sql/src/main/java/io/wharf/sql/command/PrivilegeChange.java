package io.wharf.sql.command;

import java.util.List;

/**
 * A GRANT or REVOKE without its objects.
 *
 * @param privilegeNames in upper case; empty for ALL PRIVILEGES
 */
public record PrivilegeChange(boolean grant, List<String> privilegeNames, List<String> granteeNames) {
    public String getCommandTag() {
        return grant ? "GRANT" : "REVOKE";
    }
}
