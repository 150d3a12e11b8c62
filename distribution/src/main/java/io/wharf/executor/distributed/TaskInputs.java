package io.wharf.executor.distributed;

import com.google.protobuf.ByteString;
import io.wharf.common.Cancellation;
import io.wharf.executor.ExecutionContext;
import io.wharf.executor.PagedRows;
import io.wharf.executor.proto.OutputSlice;
import io.wharf.executor.proto.TaskInput;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The exchanges that one task reads, as input relations of the general executor. */
final class TaskInputs {
    private record Page(OutputSlice slice, int pageIndex) {}

    private final ExchangeService exchanges;
    private final Cancellation cancellation;
    private final Map<String, PagedRows> relationsByName = new HashMap<>();
    private volatile @Nullable OutputLostException loss;

    TaskInputs(List<TaskInput> inputs, ExchangeService exchanges, Cancellation cancellation) {
        this.exchanges = exchanges;
        this.cancellation = cancellation;
        inputs.forEach(input -> relationsByName.put(input.getName(), new Relation(input.getSlicesList())));
    }

    ExecutionContext addToContext(ExecutionContext context) {
        return new ExecutionContext(
                context.snapshot(),
                context.parameters(),
                context.inputs(),
                context.session(),
                cancellation,
                relationsByName);
    }

    /** The error of a read loses its type in the query worker, so a failed task calls this. */
    void throwIfLost() {
        OutputLostException failure = loss;
        if (failure != null) {
            throw failure;
        }
    }

    private final class Relation implements PagedRows {
        private final List<Page> pages = new ArrayList<>();
        private final long rowCount;

        Relation(List<OutputSlice> slices) {
            rowCount = slices.stream().mapToLong(OutputSlice::getRowCount).sum();
            slices.forEach(slice -> IntStream.range(0, TaskOutput.countPages(slice))
                    .forEach(index -> pages.add(new Page(slice, index))));
            // Alternating between the slices spreads the reads over their nodes.
            pages.sort(Comparator.comparingInt(Page::pageIndex));
        }

        @Override
        public long getRowCount() {
            return rowCount;
        }

        @Override
        public int getPageCount() {
            return pages.size();
        }

        @Override
        public List<ByteString> readPage(int pageIndex) {
            try {
                return exchanges.readPage(pages.get(pageIndex).slice, pages.get(pageIndex).pageIndex, cancellation);
            } catch (OutputLostException failure) {
                loss = failure;
                throw failure;
            }
        }
    }
}
