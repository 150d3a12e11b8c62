package io.wharf.executor.distributed;

import io.wharf.data.TableDefinition;
import io.wharf.sql.plan.Plan;
import io.wharf.table.DataFile;
import io.wharf.table.Segment;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** One of several queries that together yield the rows of a plan, with the segments that it reads of each table. */
record Part(Plan plan, Map<TableDefinition, List<Segment>> tables) {
    /** Returns the same segments under {@code newPlan}, which must read no others. */
    Part withPlan(Plan newPlan) {
        return new Part(newPlan, tables);
    }

    long countTableRows() {
        return tables.values().stream().mapToLong(FileAssignment::countRows).sum();
    }

    /** Returns the key of the middle file of the largest table, which decides the node that should run the part. */
    Optional<String> findAffinityKey() {
        return tables.values().stream()
                .filter(segments -> !segments.isEmpty())
                .max(Comparator.comparingLong(FileAssignment::countRows))
                .flatMap(segments -> segments.get(segments.size() / 2).data() instanceof DataFile file
                        ? Optional.of(file.getObjectKey())
                        : Optional.empty());
    }
}
