package io.wharf.table.projection.run;

import io.wharf.common.Cancellation;
import io.wharf.common.CancellationPoints;
import io.wharf.data.SqlType;
import io.wharf.table.page.PageAddress;
import io.wharf.table.page.PageReader;
import io.wharf.table.proto.ProjectionSpan;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Collects the pages that a query needs from all runs, and reads them in one round trip. One thread uses it. */
final class PageLoader {
    /** Makes a query yield its carrier thread about once a millisecond. */
    private static final int BYTES_PER_STEP = 16;

    /** A page that is loaded after the next {@link #loadPages}, or earlier. */
    final class Request {
        private final PageAddress address;
        private @Nullable ByteBuffer content;
        private @Nullable ColumnPage columns;
        private @Nullable Node node;

        private Request(PageAddress address) {
            this.address = address;
        }

        int getLength() {
            return address.length();
        }

        boolean isLoaded() {
            return content != null || node != null;
        }

        ColumnPage getColumns(List<SqlType> types) {
            if (columns == null) {
                CancellationPoints.reportSteps(address.length() / BYTES_PER_STEP);
                columns = new ColumnPage(ColumnPage.wrapContent(Objects.requireNonNull(content)), types);
            }
            return columns;
        }

        ColumnPage getLeaf() {
            return getColumns(leafTypes);
        }

        Node getNode(Node.Reference reference) {
            if (node == null) {
                node = new Node(
                        layout, ColumnPage.wrapContent(Objects.requireNonNull(content)), reference.firstOrdinal());
                if (nodeCache != null) {
                    nodeCache.putNode(address, node);
                }
            }
            return node;
        }
    }

    /** {@code owner} is a part or a span. */
    private record Key(Object owner, long offset) {}

    private final RunLayout layout;
    private final List<SqlType> leafTypes;
    private final @Nullable PageReader reader;
    private final @Nullable NodeCache nodeCache;
    private final Map<Key, Request> requests = new LinkedHashMap<>();

    PageLoader(RunLayout layout, @Nullable PageReader reader, @Nullable NodeCache nodeCache) {
        this.layout = layout;
        this.reader = reader;
        this.nodeCache = nodeCache;
        leafTypes = layout.listLeafTypes();
    }

    static PageLoader createForMemory(RunLayout layout) {
        return new PageLoader(layout, null, null);
    }

    RunLayout getLayout() {
        return layout;
    }

    /** Returns the number of distinct pages that were requested since the last {@link #loadPages}. */
    int getRequestCount() {
        return requests.size();
    }

    Request requestPage(Part part, PageWriter.Location location) {
        return requests.computeIfAbsent(new Key(part, location.offset()), _ -> {
            Request request = new Request(part.createAddress(location));
            request.content = part.findHeapPage(location);
            return request;
        });
    }

    /** Requests the page of {@code span} for {@code grouping}, which must exist. */
    Request requestSpan(ProjectionSpan span, int grouping) {
        return requests.computeIfAbsent(
                new Key(span, span.getPageOffsets(grouping)),
                _ -> new Request(new PageAddress(
                        span.getObject(),
                        span.getChecksumSeed(),
                        span.getPageOffsets(grouping),
                        span.getPageLengths(grouping))));
    }

    Request requestChild(Part part, Node.Reference reference) {
        if (reference.isLeaf()) {
            return requestPage(part, reference.page());
        }
        Request request = new Request(part.createAddress(reference.page()));
        request.node = part.findHeapNode(layout, reference);
        if (request.node == null && nodeCache != null) {
            request.node = nodeCache.findNode(request.address);
        }
        return request.isLoaded() ? request : requestPage(part, reference.page());
    }

    /** Requests and loads one page. */
    Request loadChild(Part part, Node.Reference reference) {
        Request request = requestChild(part, reference);
        loadPages();
        return request;
    }

    void loadPages() {
        Cancellation.checkWait();

        List<Request> missing = new ArrayList<>();
        List<PageAddress> addresses = new ArrayList<>();
        for (Request request : requests.values()) {
            if (!request.isLoaded()) {
                missing.add(request);
                addresses.add(request.address);
            }
        }
        requests.clear();
        if (!missing.isEmpty()) {
            List<ByteBuffer> contents = Objects.requireNonNull(reader).readPages(addresses);
            for (int index = 0; index < contents.size(); index++) {
                missing.get(index).content = contents.get(index);
            }
        }
    }
}
