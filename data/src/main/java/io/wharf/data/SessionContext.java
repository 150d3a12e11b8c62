package io.wharf.data;

import java.time.ZoneId;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The session state that expressions can read. */
public interface SessionContext {
    ZoneId getTimeZone();

    /** Returns the value of {@code now()}, in microseconds since 1970 UTC. */
    long getTransactionStartMicros();

    long getStatementStartMicros();

    String getUserName();

    String getDatabaseName();

    int getProcessId();

    List<String> getSearchPath();

    /** Returns the value that SHOW prints, or null if the setting is unknown. */
    @Nullable
    String findSetting(String name);

    /** Changes a setting as {@code set_config} does. A null {@code value} resets it. */
    void changeSetting(String name, @Nullable String value, boolean transactionLocal);

    /** Cancels the statement of a session on any node, or ends the session. Returns false if there is no such session. */
    boolean cancelBackend(int processId, boolean disconnect);

    /** Returns the stored size of all tables of a database. */
    long computeDatabaseSizeBytes(String databaseName);

    /** Returns {@code committed}, {@code not committed} or {@code unknown} for the transaction id of error 40003. */
    String findTransactionStatus(String transactionId);

    /** Returns a value that {@code generator} yields to no other call. */
    long takeNextValue(Generator generator);

    /** Returns the generator of the sequence with the name, OID or stored reference {@code reference}, if the user may use it. */
    Generator resolveSequence(String reference, SequenceUse use);

    /** Returns the state after all values that any node has reserved. */
    Generator.State readGeneratorState(Generator generator);

    void setGeneratorState(Generator generator, Generator.State state);

    /** Returns the session's last value of {@code generator}, or of any generator if it is null. Throws 55000 if there is none. */
    long getCurrentValue(@Nullable Generator generator);

    /** Returns the query of a view, as it must be written under the session's search path, or null if no view has {@code oid}. */
    @Nullable
    String findViewText(long oid);

    /** Takes an advisory lock for the session or for its transaction. Returns false if that needs a wait and {@code waits} is false. */
    boolean acquireLock(LockRequest request, boolean untilTransactionEnd, boolean waits);

    /** Releases a session-level advisory lock once, or all of them if {@code request} is null. Returns false if it was not held. */
    boolean releaseLock(@Nullable LockRequest request);

    /** Returns the id under which other sessions can import the transaction's snapshot until it ends. */
    String exportSnapshot();

    /** Returns the name of the enum or domain, or of its array type, that has {@code oid}. */
    Optional<String> findTypeName(long oid);

    /** The inverse of {@link #findTypeName}. */
    Optional<Long> findTypeOid(String typeName);
}
