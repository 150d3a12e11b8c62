package io.wharf.engine.session;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.Generator;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The results of {@code currval} and {@code lastval} in one session. The changes of each statement that may run again are kept separately,
 * and apply in the order of the statements, not of their runs. Thread-safe.
 */
final class CurrentValues {
    /** The values that one or several consecutive statements have taken or set. */
    private static final class Changes {
        final Long2LongMap valuesByCounterId = new Long2LongOpenHashMap(1);
        boolean hasLastCounter;
        long lastCounterId;

        @CanIgnoreReturnValue
        Changes applyChanges(Changes later) {
            valuesByCounterId.putAll(later.valuesByCounterId);
            if (later.hasLastCounter) {
                hasLastCounter = true;
                lastCounterId = later.lastCounterId;
            }
            return this;
        }
    }

    /** The access of one statement, or of all executions of one batch. */
    final class StatementValues {
        private long statementNumber = ++lastStatementNumber;

        /** Orders the next calls after all changes so far. A cursor or portal produces rows between later statements. */
        void moveToEnd() {
            synchronized (CurrentValues.this) {
                if (statementNumber < lastChangeNumber) {
                    statementNumber = ++lastStatementNumber;
                }
            }
        }

        /** Throws 40001 if a later statement has called setval on {@code generator}, whose earlier values are no longer available. */
        void checkNextValue(Generator generator) {
            synchronized (CurrentValues.this) {
                if (setvalNumbersByCounterId.getOrDefault(generator.counterId(), 0) > statementNumber) {
                    throw createConflict("called setval after a write that uses " + generator.description());
                }
            }
        }

        void recordNextValue(Generator generator, long value) {
            synchronized (CurrentValues.this) {
                Changes changes = getOwnChanges();
                changes.valuesByCounterId.put(generator.counterId(), value);
                changes.hasLastCounter = true;
                changes.lastCounterId = generator.counterId();
            }
        }

        void recordSetValue(Generator generator, Generator.State state) {
            synchronized (CurrentValues.this) {
                setvalNumbersByCounterId.put(generator.counterId(), statementNumber);
                Changes changes = getOwnChanges();
                if (state.isCalled()) {
                    changes.valuesByCounterId.put(generator.counterId(), state.lastValue());
                }
            }
        }

        /** See {@link io.wharf.data.SessionContext#getCurrentValue}. No earlier statement may run again afterwards. */
        long getValue(@Nullable Generator generator) {
            synchronized (CurrentValues.this) {
                mergeChanges(changesByStatement.headMap(statementNumber));
                Changes own = changesByStatement.getOrDefault(statementNumber, finalValues);
                Changes last = own.hasLastCounter ? own : finalValues;
                long counterId = generator == null ? last.lastCounterId : generator.counterId();
                Changes source = own.valuesByCounterId.containsKey(counterId) ? own : finalValues;
                if ((generator == null && !last.hasLastCounter) || !source.valuesByCounterId.containsKey(counterId)) {
                    throw new WharfException(
                            SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                            (generator == null ? "lastval" : "currval of " + generator.description())
                                    + " is not yet defined in this session");
                }
                return source.valuesByCounterId.get(counterId);
            }
        }

        /** Returns the action that undoes the statement's later changes. It may run several times. */
        Runnable saveChanges() {
            synchronized (CurrentValues.this) {
                Changes own = changesByStatement.get(statementNumber);
                if (own == null) {
                    return this::discardChanges;
                }
                Changes saved = new Changes().applyChanges(own);
                return () -> {
                    synchronized (CurrentValues.this) {
                        discardChanges();
                        getOwnChanges().applyChanges(saved);
                    }
                };
            }
        }

        void discardChanges() {
            synchronized (CurrentValues.this) {
                changesByStatement.remove(statementNumber);
            }
        }

        private Changes getOwnChanges() {
            lastChangeNumber = Math.max(lastChangeNumber, statementNumber);
            return changesByStatement.computeIfAbsent(statementNumber, _ -> new Changes());
        }
    }

    private final NavigableMap<Long, Changes> changesByStatement = new TreeMap<>();

    /** The number of the last statement that called setval on each counter, while earlier statements may run again. */
    private final Long2LongMap setvalNumbersByCounterId = new Long2LongOpenHashMap(0);

    /** The result of the statements before those of {@link #changesByStatement}. */
    private Changes finalValues = new Changes();

    private long lastStatementNumber;
    private long lastChangeNumber;

    /** {@code reason} completes "The transaction ...". */
    static WharfException createConflict(String reason) {
        return new WharfException(SqlState.SERIALIZATION_FAILURE, "could not serialize access due to concurrent update")
                .withHint("The transaction cannot catch up with concurrent commits, because it %s.".formatted(reason));
    }

    /** {@code mayRerunEarlierStatements} is whether any statement before the new one may still run again. */
    synchronized StatementValues startStatement(boolean mayRerunEarlierStatements) {
        if (!mayRerunEarlierStatements) {
            mergeChanges(changesByStatement);
            setvalNumbersByCounterId.clear();
        }
        return new StatementValues();
    }

    synchronized void discardValues() {
        changesByStatement.clear();
        finalValues = new Changes();
    }

    private void mergeChanges(Map<Long, Changes> changes) {
        changes.values().forEach(finalValues::applyChanges);
        changes.clear();
    }
}
