package io.wharf.engine.api;

import io.wharf.common.Cancellation;
import io.wharf.data.SchemaCatalog;
import io.wharf.sql.command.SubscriptionCommand;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Executes the statements on subscriptions, and describes them. Thread-safe. */
public interface SubscriptionHandler {
    /** Commits {@code command} of the superuser {@code userName}, in a transaction of its own. {@code cancellation} ends its waits for the publisher. */
    void executeCommand(
            SubscriptionCommand command,
            String databaseName,
            String userName,
            Cancellation cancellation,
            Consumer<String> notices);

    /** Returns the rows of {@code pg_subscription} or a related system table. Only with {@code showsSecrets} do they have connection strings and errors. */
    List<Map<String, Object>> listRows(
            String tableName, String databaseName, SchemaCatalog catalog, boolean showsSecrets);
}
