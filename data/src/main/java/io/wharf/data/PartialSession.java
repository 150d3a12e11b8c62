package io.wharf.data;

import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** A context that has only a part of a session's state. Any other request throws, because an empty result would be a wrong answer. */
public interface PartialSession extends SessionContext {
    /** Returns the error for a request of {@code stateName}, which this context lacks. */
    RuntimeException createUnavailableError(String stateName);

    @Override
    default List<String> getSearchPath() {
        throw createUnavailableError("the setting search_path");
    }

    @Override
    default @Nullable String findSetting(String name) {
        throw createUnavailableError("the setting " + name);
    }

    @Override
    default void changeSetting(String name, @Nullable String value, boolean transactionLocal) {
        throw createUnavailableError("the setting " + name);
    }

    @Override
    default boolean cancelBackend(int processId, boolean disconnect) {
        throw createUnavailableError("pg_cancel_backend");
    }

    @Override
    default long computeDatabaseSizeBytes(String databaseName) {
        throw createUnavailableError("pg_database_size");
    }

    @Override
    default String findTransactionStatus(String transactionId) {
        throw createUnavailableError("wharf_transaction_status");
    }

    @Override
    default long takeNextValue(Generator generator) {
        throw createUnavailableError("generating a value of a sequence");
    }

    @Override
    default Generator resolveSequence(String reference, SequenceUse use) {
        throw createUnavailableError("a sequence");
    }

    @Override
    default Generator.State readGeneratorState(Generator generator) {
        throw createUnavailableError("a sequence");
    }

    @Override
    default void setGeneratorState(Generator generator, Generator.State state) {
        throw createUnavailableError("setval");
    }

    @Override
    default long getCurrentValue(@Nullable Generator generator) {
        throw createUnavailableError("currval");
    }

    @Override
    default @Nullable String findViewText(long oid) {
        throw createUnavailableError("pg_get_viewdef");
    }

    @Override
    default boolean acquireLock(LockRequest request, boolean untilTransactionEnd, boolean waits) {
        throw createUnavailableError("an advisory lock");
    }

    @Override
    default boolean releaseLock(@Nullable LockRequest request) {
        throw createUnavailableError("an advisory lock");
    }

    @Override
    default String exportSnapshot() {
        throw createUnavailableError("pg_export_snapshot");
    }

    @Override
    default Optional<String> findTypeName(long oid) {
        throw createUnavailableError("a user-defined type");
    }

    @Override
    default Optional<Long> findTypeOid(String typeName) {
        throw createUnavailableError("a user-defined type");
    }
}
