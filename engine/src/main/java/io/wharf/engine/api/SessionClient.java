package io.wharf.engine.api;

import io.wharf.common.WharfException;
import io.wharf.data.vector.RowStream;
import io.wharf.engine.views.RefreshSession;
import io.wharf.sql.command.CopyOptions;
import io.wharf.sql.command.ResultColumn;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The calls that a session makes to its client, on the thread that called the session. */
public interface SessionClient {
    /** A portal that a Bind message has created. SQL statements use it like a cursor. */
    interface NamedPortal {
        /** Returns null unless the portal's statement is a query. */
        @Nullable
        List<ResultColumn> findQueryColumns();

        /** Returns the next {@code maxRowCount} rows. */
        RowStream fetchRows(long maxRowCount);
    }

    /** Throws 53000 if the node is too busy for the statement with the text {@code sql}, which reads or writes. */
    default void admitStatement(String sql) {}

    /**
     * Returns whether the session runs the expressions of roles that it does not trust, under SET ROLE. They then cannot change the
     * session: what {@code set_config} and {@code nextval} record ends with the statement, and a change of the role is 42501.
     */
    default boolean isolatesExpressions() {
        return false;
    }

    /** Returns whether the session's statements are its user's. Otherwise the server has chosen that user, and records no history. */
    default boolean actsForUser() {
        return true;
    }

    /** Returns the cycle of scheduled refreshes that the session runs, or null if it runs none. */
    default RefreshSession.@Nullable Cycle findRefreshCycle() {
        return null;
    }

    /** Returns whether the session counts toward the connection limit of its role. */
    default boolean isConnection() {
        return false;
    }

    /** Reports the value of a setting that the protocol tracks, such as {@code TimeZone}. */
    void reportSetting(String name, String value);

    /** {@code severity} is NOTICE or WARNING. */
    void sendNotice(String severity, String sqlStateCode, String message);

    /** Starts COPY FROM STDIN and returns the decoded rows. */
    RowStream receiveCopy(String tableName, List<ResultColumn> columns, CopyOptions options);

    /** Runs COPY TO STDOUT and returns the row count. */
    long sendCopy(List<ResultColumn> columns, CopyOptions options, RowStream rows);

    /** Returns the statement that a Parse message has created as {@code name}, or null if there is none. */
    default SqlSession.@Nullable PreparedStatement findStatement(String name) {
        return null;
    }

    default @Nullable NamedPortal findPortal(String name) {
        return null;
    }

    /** Closes the named portal, or all of them if {@code name} is null. */
    default void closePortal(@Nullable String name) {}

    /** Returns the action that closes the portals which are bound after this call. */
    default Runnable createRollbackAction() {
        return () -> {};
    }

    /** Forgets the named prepared statement, or all of them if {@code name} is null. */
    void deallocateStatement(@Nullable String name);

    /** Returns whether a cancel request with {@code key} is authentic. Any thread may call this. */
    boolean hasSecretKey(int key);

    /** Disconnects the client and cancels its statement. Any thread may call this. */
    void closeConnection();

    /** As {@link #closeConnection}, but the first call lets the client receive {@code reason}. */
    default void terminateSession(WharfException reason) {
        closeConnection();
    }
}
