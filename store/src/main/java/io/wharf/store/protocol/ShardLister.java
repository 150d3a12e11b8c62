package io.wharf.store.protocol;

import com.google.protobuf.ByteString;
import io.wharf.store.proto.KeyRecord;
import io.wharf.store.proto.ListKeys;
import io.wharf.store.proto.Reply;
import io.wharf.store.protocol.Environment.Response;
import io.wharf.store.protocol.ShardClient.Round;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Lists a shard's live keys by merging the pages of a quorum and reading each key on which they differ. */
public final class ShardLister {
    private final ShardClient shard;
    private final Proposer proposer;

    public ShardLister(ShardClient shard, Proposer proposer) {
        this.shard = shard;
        this.proposer = proposer;
    }

    /** Returns the first {@code maxCount} live records with {@code prefix} after {@code startAfterKey}. */
    public List<KeyRecord> listRecords(ByteString prefix, ByteString startAfterKey, int maxCount) {
        List<KeyRecord> records = new ArrayList<>();
        ByteString cursor = startAfterKey;
        while (cursor != null && records.size() < maxCount) {
            ListKeys.Builder request = ListKeys.newBuilder()
                    .setPrefix(prefix)
                    .setStartAfterKey(cursor)
                    .setMaxLiveCount(maxCount - records.size());
            cursor = mergePages(fetchPages(request), records, maxCount);
        }
        return records;
    }

    private List<Response> fetchPages(ListKeys.Builder request) {
        for (RetryTimer timer = shard.startTimer(request.getPrefix()); ; timer.awaitRetry()) {
            Round round = shard.runRound(shard.createRequest().setListKeys(request), timer);
            if (round.hasQuorum()) {
                return round.quorum();
            }
        }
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
