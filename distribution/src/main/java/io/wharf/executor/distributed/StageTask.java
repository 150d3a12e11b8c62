package io.wharf.executor.distributed;

import io.wharf.common.Cancellation;
import io.wharf.executor.ExecutionContext;
import io.wharf.executor.fragment.Stage;
import io.wharf.executor.proto.OutputSlice;
import io.wharf.executor.proto.PartResponse;
import io.wharf.table.DatabaseSnapshot;
import io.wharf.table.state.DatabaseState;
import io.wharf.table.state.TableSubsets;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** One task of a stage, with its own segments of the divided tables. It reads share {@code shareIndex} of {@code shareCount} of each divided exchange. */
record StageTask(List<Stage.TableInput> tables, int shareIndex, int shareCount, String preferredNodeId) {
    /** Where the rows of a finished task are stored. */
    record Result(String nodeId, String outputId, PartResponse partitions) {
        OutputSlice sliceAllPartitions() {
            return slicePartitions(0, partitions.getRowCountsCount());
        }

        OutputSlice slicePartitions(int firstIndex, int endIndex) {
            return OutputSlice.newBuilder()
                    .setNodeId(nodeId)
                    .setOutputId(outputId)
                    .setFirstPartition(firstIndex)
                    .setEndPartition(endIndex)
                    .setRowCount(IntStream.range(firstIndex, endIndex)
                            .mapToLong(partitions::getRowCounts)
                            .sum())
                    .setSizeBytes(IntStream.range(firstIndex, endIndex)
                            .mapToLong(partitions::getSizesBytes)
                            .sum())
                    .build();
        }
    }

    /** A share consists of partitions if the exchange is hashed, and otherwise of whole {@code results}. */
    List<OutputSlice> selectSlices(Stage.ExchangeInput input, List<Result> results) {
        Stream<OutputSlice> slices;
        if (input.isDivided() && input.exchange().isHashed()) {
            int partitionCount = results.getFirst().partitions.getRowCountsCount();
            slices = results.stream()
                    .map(result -> result.slicePartitions(
                            shareIndex * partitionCount / shareCount, (shareIndex + 1) * partitionCount / shareCount));
        } else {
            slices = IntStream.range(0, results.size())
                    .filter(index -> !input.isDivided() || index % shareCount == shareIndex)
                    .mapToObj(index -> results.get(index).sliceAllPartitions());
        }
        return slices.filter(slice -> slice.getRowCount() > 0).toList();
    }

    /** Returns the context in which the coordinator runs the task. */
    ExecutionContext restrictContext(ExecutionContext context, Cancellation cancellation) {
        DatabaseSnapshot snapshot = context.snapshot();
        for (Stage.TableInput input : tables) {
            long tableId = input.table().id();
            if (tableId != input.storedTableId()) {
                snapshot = TableSubsets.addTable(
                        snapshot, (DatabaseState) context.snapshot(), input.storedTableId(), tableId);
            }
            if (input.isDivided()) {
                snapshot = TableSubsets.restrictTable(snapshot, tableId, input.segments());
            }
        }
        return new ExecutionContext(snapshot, List.of(), context.inputs(), context.session(), cancellation);
    }
}
