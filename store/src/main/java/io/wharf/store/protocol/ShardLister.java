package io.wharf.store.protocol;

import com.google.protobuf.ByteString;
import io.wharf.store.proto.KeyRecord;
import io.wharf.store.proto.ListKeys;
import io.wharf.store.proto.MapShard;
import io.wharf.store.proto.Reply;
import io.wharf.store.protocol.Environment.Response;
import io.wharf.store.protocol.ShardClient.PendingRound;
import io.wharf.store.protocol.ShardClient.Round;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Lists live keys by merging the pages of a quorum of each shard and reading each key on which they differ. */
final class ShardLister {
    /** A quorum's pages of the keys of {@code shard}. */
    private record Pages(MapShard shard, List<Response> responses) {}

    private final ShardRouter router;
    private final Proposer proposer;

    ShardLister(ShardRouter router, Proposer proposer) {
        this.router = router;
        this.proposer = proposer;
    }

    /** Returns, of each shard, the first {@code maxCount} live records with {@code prefix} after {@code startAfterKey}. */
    List<KeyRecord> listRecords(ByteString prefix, ByteString startAfterKey, int maxCount) {
        ListKeys firstRequest = ListKeys.newBuilder()
                .setPrefix(prefix)
                .setStartAfterKey(startAfterKey)
                .setMaxLiveCount(maxCount)
                .build();
        // The first round of every shard is sent at once, so that the duration does not grow with their number.
        Map<Integer, PendingRound> firstRounds = new HashMap<>();
        for (ShardClient shard : router.listShards()) {
            firstRounds.put(shard.getShard().getFirstSlot(), startRound(shard, firstRequest));
        }
        List<KeyRecord> records = new ArrayList<>();
        int slot = 0;
        while (slot < router.getLayout().getSlotCount()) {
            Pages pages = fetchPages(slot, firstRequest, firstRounds.remove(slot));
            List<KeyRecord> shardRecords = listShard(pages, firstRequest);
            if (shardRecords != null) {
                records.addAll(shardRecords);
                slot += pages.shard().getSlotCount();
            }
        }
        return records;
    }

    /** Returns null if the shard was split between two of its pages. */
    private @Nullable List<KeyRecord> listShard(Pages firstPages, ListKeys firstRequest) {
        int maxCount = firstRequest.getMaxLiveCount();
        List<KeyRecord> records = new ArrayList<>();
        ByteString cursor = mergePages(firstPages.responses(), records, maxCount);
        while (cursor != null && records.size() < maxCount) {
            ListKeys request = firstRequest.toBuilder()
                    .setStartAfterKey(cursor)
                    .setMaxLiveCount(maxCount - records.size())
                    .build();
            Pages pages = fetchPages(firstPages.shard().getFirstSlot(), request, null);
            if (pages.shard().getSlotCount() != firstPages.shard().getSlotCount()) {
                return null;
            }
            cursor = mergePages(pages.responses(), records, maxCount);
        }
        return records;
    }

    private Pages fetchPages(int slot, ListKeys request, @Nullable PendingRound startedRound) {
        RetryTimer timer = new RetryTimer(router, request.getPrefix());
        PendingRound pending = startedRound == null ? startRound(router.getShardOfSlot(slot), request) : startedRound;
        while (true) {
            Round round = pending.shard().finishRound(pending, timer, (first, second) -> true);
            if (round.hasQuorum()) {
                return new Pages(pending.shard().getShard(), round.quorum());
            }
            timer.awaitRetry();
            pending = startRound(router.getShardOfSlot(slot), request);
        }
    }

    private static PendingRound startRound(ShardClient shard, ListKeys request) {
        return shard.startRound(shard.createRequest().setListKeys(request));
    }

    /** Appends the live records that both pages cover, and returns the last covered key, or null at the end. */
    private @Nullable ByteString mergePages(List<Response> pages, List<KeyRecord> records, int maxCount) {
        NavigableMap<ByteString, List<KeyRecord>> recordsByKey = new TreeMap<>(Records.KEY_ORDER);
        ByteString lastCoveredKey = null;
        for (Response page : pages) {
            Reply reply = page.reply();
            for (KeyRecord record : reply.getRecordsList()) {
                recordsByKey
                        .computeIfAbsent(record.getKey(), _ -> new ArrayList<>(2))
                        .add(record);
            }
            if (reply.getTruncated()) {
                ByteString lastKey = reply.getRecordsList().getLast().getKey();
                if (lastCoveredKey == null || Records.KEY_ORDER.compare(lastKey, lastCoveredKey) < 0) {
                    lastCoveredKey = lastKey;
                }
            }
        }
        for (List<KeyRecord> copies :
                (lastCoveredKey == null ? recordsByKey : recordsByKey.headMap(lastCoveredKey, true)).values()) {
            KeyRecord first = copies.getFirst();
            boolean isChosen = copies.size() == 2
                    && !first.getValueLost()
                    && first.getBallot().equals(copies.getLast().getBallot());
            KeyRecord record = isChosen
                    ? first
                    : proposer.readRecord(first.getKey(), false).record();
            if (Records.isLive(record)) {
                records.add(record);
                if (records.size() == maxCount) {
                    break;
                }
            }
        }
        return lastCoveredKey;
    }
}
