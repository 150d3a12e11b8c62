package io.wharf.data;

import io.wharf.common.WharfException;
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
    default boolean cancelBackend(int processId, boolean disconnect) {
        throw WharfException.createUnsupported("pg_cancel_backend outside a session");
    }

    /** Returns the stored size of all tables of a database. */
    default long computeDatabaseSizeBytes(String databaseName) {
        throw WharfException.createUnsupported("pg_database_size outside a session");
    }

    /** Returns {@code committed}, {@code not committed} or {@code unknown} for the transaction id of error 40003. */
    default String findTransactionStatus(String transactionId) {
        throw WharfException.createUnsupported("wharf_transaction_status outside a session");
    }

    /** Returns a value that {@code generator} yields to no other call. */
    default long takeNextValue(Generator generator) {
        throw WharfException.createUnsupported("generating a value of a sequence outside a session");
    }

    /** Returns the generator of the sequence with the name, OID or stored reference {@code reference}, if the user may use it. */
    default Generator resolveSequence(String reference, SequenceUse use) {
        throw WharfException.createUnsupported("a sequence outside a session");
    }

    /** Returns the state after all values that any node has reserved. */
    default Generator.State readGeneratorState(Generator generator) {
        throw WharfException.createUnsupported("a sequence outside a session");
    }

    default void setGeneratorState(Generator generator, Generator.State state) {
        throw WharfException.createUnsupported("setval outside a session");
    }

    /** Returns the session's last value of {@code generator}, or of any generator if it is null. Throws 55000 if there is none. */
    default long getCurrentValue(@Nullable Generator generator) {
        throw WharfException.createUnsupported("currval outside a session");
    }

    /** Returns the query of a view, as it must be written under the session's search path, or null if no view has {@code oid}. */
    default @Nullable String findViewText(long oid) {
        throw WharfException.createUnsupported("pg_get_viewdef outside a session");
    }

    /** Takes an advisory lock for the session or for its transaction. Returns false if that needs a wait and {@code waits} is false. */
    default boolean acquireLock(LockRequest request, boolean untilTransactionEnd, boolean waits) {
        throw WharfException.createUnsupported("an advisory lock outside a session");
    }

    /** Releases a session-level advisory lock once, or all of them if {@code request} is null. Returns false if it was not held. */
    default boolean releaseLock(@Nullable LockRequest request) {
        throw WharfException.createUnsupported("an advisory lock outside a session");
    }

    /** Returns the id under which other sessions can import the transaction's snapshot until it ends. */
    default String exportSnapshot() {
        throw WharfException.createUnsupported("pg_export_snapshot outside a session");
    }

    /** Returns the name of the enum or domain, or of its array type, that has {@code oid}. */
    default Optional<String> findTypeName(long oid) {
        return Optional.empty();
    }

    /** The inverse of {@link #findTypeName}. */
    default Optional<Long> findTypeOid(String typeName) {
        return Optional.empty();
    }
}
