package io.wharf.engine.api;

import io.wharf.common.WharfException;
import io.wharf.data.vector.RowStream;
import io.wharf.sql.command.CopyOptions;
import io.wharf.sql.command.ResultColumn;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The calls that a session makes to its client, on the thread that called the session. */
public interface SessionClient {
    /** Throws 53000 if the node is too busy for the statement with the text {@code sql}, which reads or writes. */
    default void admitStatement(String sql) {}

    /** Reports the value of a setting that the protocol tracks, such as {@code TimeZone}. */
    void reportSetting(String name, String value);

    /** {@code severity} is NOTICE or WARNING. */
    void sendNotice(String severity, String sqlStateCode, String message);

    /** Starts COPY FROM STDIN and returns the decoded rows. */
    RowStream receiveCopy(String tableName, List<ResultColumn> columns, CopyOptions options);

    /** Runs COPY TO STDOUT and returns the row count. */
    long sendCopy(List<ResultColumn> columns, CopyOptions options, RowStream rows);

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
