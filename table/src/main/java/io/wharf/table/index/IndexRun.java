package io.wharf.table.index;

import com.google.common.collect.Lists;
import io.wharf.table.merge.MergeShares;
import io.wharf.table.proto.IndexMergeShare;
import io.wharf.table.proto.IndexRunRecord;
import io.wharf.table.proto.ObjectReference;
import io.wharf.table.run.KeySpan;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A sorted run: parts whose entries ascend from each to the next. Immutable; compared by identity. */
public final class IndexRun {
    private final long id;
    private final int firstPartNumber;
    private final PartList parts;
    private final List<Long> inputRunIds;
    private final List<IndexMergeShare> shares;
    private final @Nullable RunFloor floor;

    private IndexRun(
            long id,
            int firstPartNumber,
            PartList parts,
            List<Long> inputRunIds,
            List<IndexMergeShare> shares,
            @Nullable RunFloor floor) {
        this.floor = floor;
        this.shares = shares;
        this.id = id;
        this.firstPartNumber = firstPartNumber;
        this.parts = parts;
        this.inputRunIds = inputRunIds;
    }

    /** Adds {@code rowIdOffset} to the ids of {@code stored}. */
    static IndexRun decodeRun(IndexRunRecord stored, long rowIdOffset) {
        return new IndexRun(
                stored.getId(),
                stored.getFirstPartNumber(),
                PartList.decodeParts(stored, rowIdOffset),
                stored.getInputRunIdsList(),
                stored.getSharesList().stream().map(IndexRun::detachShare).toList(),
                null);
    }

    /** The parsed keys would keep their whole log entry in the heap. */
    private static IndexMergeShare detachShare(IndexMergeShare share) {
        return share.toBuilder()
                .clearParts()
                .addAllParts(Lists.transform(share.getPartsList(), part -> new RunPart(part).getDescriptor()))
                .build();
    }

    /** Encodes the run without its staged shares, and without the parts before {@code firstPartIndex}. */
    IndexRunRecord.Builder encodeRun(int firstPartIndex) {
        return IndexRunRecord.newBuilder()
                .setId(id)
                .setFirstPartNumber(firstPartNumber)
                .addAllInputRunIds(inputRunIds)
                .addAllParts(Lists.transform(parts.subList(firstPartIndex, parts.size()), RunPart::getDescriptor));
    }

    public long getId() {
        return id;
    }

    int getFirstPartNumber() {
        return firstPartNumber;
    }

    public int getEndPartNumber() {
        return firstPartNumber + parts.size();
    }

    PartList getParts() {
        return parts;
    }

    /** Returns the runs that an unfinished merge is moving into this one. */
    List<Long> getInputRunIds() {
        return inputRunIds;
    }

    /** Returns the staged shares of the next step of that merge. */
    List<IndexMergeShare> getShares() {
        return shares;
    }

    MergeShares getShareHeaders() {
        return new MergeShares(Lists.transform(shares, IndexMergeShare::getHeader));
    }

    IndexRun addShares(List<IndexMergeShare> added) {
        return new IndexRun(
                id,
                firstPartNumber,
                parts,
                inputRunIds,
                Stream.concat(shares.stream(), added.stream())
                        .sorted(Comparator.comparingInt(
                                share -> share.getHeader().getNumber()))
                        .toList(),
                floor);
    }

    /** Keeps a higher floor of the same field. */
    IndexRun withFloor(RunFloor newFloor) {
        return floor != null && floor.fieldIndex() == newFloor.fieldIndex() && floor.time() >= newFloor.time()
                ? this
                : new IndexRun(id, firstPartNumber, parts, inputRunIds, shares, newFloor);
    }

    /** Returns a part of {@code span} that has all of its entries whose rows may be live. */
    KeySpan clipSpan(KeySpan span) {
        return floor == null ? span : floor.clipSpan(span);
    }

    long getHeapBytes() {
        return parts.getHeapBytes();
    }

    public long getEntryCount() {
        return parts.getEntryCount();
    }

    /** Visits the objects of the parts and of the staged shares. See {@link PartList#visitDescriptors}. */
    void visitObjects(Set<PartBlock> excludedBlocks, Consumer<ObjectReference> visitor) {
        parts.visitDescriptors(excludedBlocks, part -> visitor.accept(part.getObject()));
        shares.forEach(share -> share.getPartsList().forEach(part -> visitor.accept(part.getObject())));
    }

    long computeObjectBytes() {
        return parts.computeObjectBytes()
                + shares.stream()
                        .flatMap(share -> share.getPartsList().stream())
                        .mapToLong(part -> part.getObject().getSizeBytes())
                        .sum();
    }

    IndexRun removeFirstParts(int partCount) {
        return partCount == 0
                ? this
                : new IndexRun(
                        id, firstPartNumber + partCount, parts.removeFirstParts(partCount), inputRunIds, shares, floor);
    }

    /** Returns this run followed by the parts of {@code continuation}, with the inputs of that. The staged shares are discarded. */
    IndexRun appendRun(IndexRun continuation) {
        return new IndexRun(
                id, firstPartNumber, parts.appendParts(continuation.parts), continuation.inputRunIds, List.of(), null);
    }

    /** Returns the index of the first part that does not end before {@code span}. */
    int findFirstPart(KeySpan span) {
        return parts.countLeadingParts(part -> part.endsBefore(span));
    }

    /** Returns the index of the first part that starts after {@code span}. */
    int findEndPart(KeySpan span) {
        return parts.countLeadingParts(part -> !part.startsAfter(span));
    }

    /** Returns the number of parts that have no entry after {@code position}. */
    int countPartsBefore(EntryPosition position) {
        return parts.countLeadingParts(
                part -> EntryPosition.createAfter(part.getDescriptor()).compareTo(position) <= 0);
    }
}
