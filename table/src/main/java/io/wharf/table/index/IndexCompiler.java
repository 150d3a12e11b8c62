package io.wharf.table.index;

import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.IndexDefinition;
import io.wharf.data.SqlType;
import io.wharf.data.TableDefinition;
import io.wharf.data.vector.RowBatch;
import java.util.List;
import java.util.Optional;

/** Evaluates the SQL text of indexes. The executor provides it as a service, since this module cannot bind SQL. */
public interface IndexCompiler {
    /** Thread-safe. Its input has the columns {@link IndexDefinition#columnIds}. A failing row is a {@link WharfException}. */
    interface Program {
        List<SqlType> getKeyTypes();

        /** Returns the indexes of the rows that satisfy the predicate. */
        int[] selectRows(RowBatch input);

        RowBatch computeKeys(RowBatch input);

        /** See {@link IndexLayout#getEvaluatorVersion}. */
        default int getEvaluatorVersion() {
            return 0;
        }
    }

    /** Returns whether {@code failure} of a program follows from the values of a row, and so occurs on every node. */
    static boolean dependsOnRow(WharfException failure) {
        return failure.getSqlState().isDataException()
                || failure.getSqlState() == SqlState.FEATURE_NOT_SUPPORTED
                || failure.getSqlState() == SqlState.PROGRAM_LIMIT_EXCEEDED;
    }

    /** Returns empty if the text of {@code index} is not valid for {@code table}. */
    Optional<Program> compileIndex(TableDefinition table, IndexDefinition index);
}
