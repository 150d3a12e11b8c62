package io.wharf.table.cache;

import com.google.protobuf.ByteString;
import io.wharf.store.AsyncRangeReader;
import io.wharf.store.AsyncRangeReader.ObjectRange;
import io.wharf.store.ByteRanges;
import io.wharf.table.encoding.ByteRange;
import io.wharf.table.page.PageAddress;
import io.wharf.table.page.PageChecksums;
import io.wharf.table.proto.ObjectReference;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The attempts to fetch some pages. Each asks only for those that no earlier one has delivered intact. Thread-safe. */
final class PageDownload {
    private final List<PageAddress> addresses;
    private final AtomicReferenceArray<@Nullable ByteString> pages;

    PageDownload(List<PageAddress> addresses) {
        this.addresses = addresses;
        this.pages = new AtomicReferenceArray<>(addresses.size());
    }

    /** Asks one replica of each page. It has the contract of {@link AsyncRangeReader#tryStartRead}. */
    boolean tryStartReplicaReads(AsyncRangeReader reader, Consumer<@Nullable List<ByteString>> callback) {
        AtomicInteger unansweredCount = new AtomicInteger(addresses.size());
        return reader.tryStartReplicaReads(
                addresses.stream()
                        .map(address -> new ObjectRange(address.object().getKey(), address.offset(), address.length()))
                        .toList(),
                (index, page) -> {
                    if (page != null && PageChecksums.isIntact(addresses.get(index), page.asReadOnlyByteBuffer())) {
                        pages.set(index, page);
                    }
                    if (unansweredCount.decrementAndGet() == 0) {
                        callback.accept(listMissingIndexes().isEmpty() ? listPages() : null);
                    }
                });
    }

    /** Returns all pages. {@code readRanges} checks its results against the store's checksums, so a damaged page is XX001. */
    List<ByteString> readMissingPages(BiFunction<ObjectReference, List<ByteRange>, List<ByteString>> readRanges) {
        Map<ObjectReference, List<Integer>> indexesByObject = listMissingIndexes().stream()
                .collect(Collectors.groupingBy(
                        index -> addresses.get(index).object(), LinkedHashMap::new, Collectors.toList()));
        var _ = ByteRanges.mapConcurrently(List.copyOf(indexesByObject.entrySet()), entry -> {
            List<Integer> indexes = entry.getValue();
            List<ByteString> contents = readRanges.apply(
                    entry.getKey(),
                    indexes.stream()
                            .map(addresses::get)
                            .map(address -> new ByteRange(address.offset(), address.length()))
                            .toList());
            for (int rank = 0; rank < indexes.size(); rank++) {
                var _ = PageChecksums.verifyPage(
                        addresses.get(indexes.get(rank)), contents.get(rank).asReadOnlyByteBuffer());
                pages.set(indexes.get(rank), contents.get(rank));
            }
            return contents;
        });
        return listPages();
    }

    private List<Integer> listMissingIndexes() {
        return IntStream.range(0, pages.length())
                .filter(index -> pages.get(index) == null)
                .boxed()
                .toList();
    }

    private List<ByteString> listPages() {
        return IntStream.range(0, pages.length())
                .mapToObj(index -> Objects.requireNonNull(pages.get(index)))
                .toList();
    }
}
