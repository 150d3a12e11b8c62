package io.wharf.executor.fragment;

import io.wharf.data.TableDefinition;
import io.wharf.sql.plan.Plan;
import io.wharf.sql.plan.Plans;
import io.wharf.table.MemoryRows;
import io.wharf.table.Segment;
import java.util.List;

/** A plan that runs as tasks. Each task reads its own slice of every divided input, and all rows of the other inputs. */
public record Stage(Plan plan, List<TableInput> tables, List<ExchangeInput> exchanges) {
    /** {@code table} has another id than {@code storedTableId} if the query also reads other segments of that table. */
    public record TableInput(TableDefinition table, long storedTableId, List<Segment> segments, boolean isDivided) {
        public TableInput withSegments(List<Segment> otherSegments) {
            return new TableInput(table, storedTableId, otherSegments, isDivided);
        }

        /** Includes deleted rows, which a scan also reads. */
        public long countRows() {
            return segments.stream()
                    .mapToLong(segment -> segment.data().getRowCount())
                    .sum();
        }

        /** Returns the size of the unflushed rows, which a request to another node must contain. */
        public long countMemoryBytes() {
            return segments.stream()
                    .mapToLong(segment -> segment.data() instanceof MemoryRows rows ? rows.getSizeBytes() : 0)
                    .sum();
        }
    }

    /** The plan reads {@code exchange} as the input relation {@code name}. */
    public record ExchangeInput(String name, Exchange exchange, boolean isDivided) {}

    /** Returns whether the plan has an input relation that only the coordinator can supply, such as a system view. */
    public boolean readsSessionInput() {
        return Plans.containsNode(
                plan,
                node -> node instanceof Plan.InputRelation relation
                        && exchanges.stream().noneMatch(input -> input.name.equals(relation.name())));
    }
}
