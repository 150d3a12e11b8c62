package io.wharf.sql.command;

import java.util.List;
import java.util.Map;

/**
 * CREATE, ALTER or DROP SUBSCRIPTION. ENABLE and DISABLE are {@code SET_OPTIONS}.
 *
 * @param argument the connection string, the new name or the new owner; otherwise empty
 */
public record SubscriptionCommand(
        Action action, String name, String argument, List<String> publicationNames, Map<String, String> options)
        implements Command.Utility {
    public enum Action {
        CREATE,
        DROP,
        DROP_IF_EXISTS,
        SET_CONNECTION,
        SET_PUBLICATION,
        ADD_PUBLICATION,
        DROP_PUBLICATION,
        REFRESH_PUBLICATION,
        SET_OPTIONS,
        RENAME,
        SET_OWNER
    }

    public String getCommandTag() {
        return switch (action) {
            case CREATE -> "CREATE SUBSCRIPTION";
            case DROP, DROP_IF_EXISTS -> "DROP SUBSCRIPTION";
            default -> "ALTER SUBSCRIPTION";
        };
    }

    /** Omits the connection string, which has a password. */
    @Override
    public String toString() {
        return getCommandTag() + " " + name;
    }
}
