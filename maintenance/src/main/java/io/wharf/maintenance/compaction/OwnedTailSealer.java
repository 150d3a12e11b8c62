package io.wharf.maintenance.compaction;

import io.wharf.catalog.DatabaseRecord;
import io.wharf.commit.CommitService;
import io.wharf.commit.Database;
import io.wharf.common.WharfException;
import io.wharf.data.RelationDefinition;
import io.wharf.table.proto.TransactionChanges;
import io.wharf.table.state.DatabaseState;
import io.wharf.table.write.Changes;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Seals the largest open tail chunks of the databases that this node owns or follows, so that they are flushed before they fill its heap.
 * The node that flushes a database knows neither this node's heap nor its other databases.
 */
public final class OwnedTailSealer {
    private static final Logger LOG = LoggerFactory.getLogger(OwnedTailSealer.class);

    private record OpenTail(Database database, long tableId, long sizeBytes) {}

    private OwnedTailSealer() {}

    /** Does nothing while the open chunks take at most half of the limit of one database, and otherwise leaves a quarter. */
    public static void sealLargestTails(CommitService commitService) {
        long maxOpenBytes = commitService.getEnvironment().options().maxTailBytes() / 2;
        long followedBytes = commitService.listFollowedSnapshots().stream()
                .mapToLong(snapshot -> ((DatabaseState) snapshot).getTailBytes())
                .sum();
        List<OpenTail> tails = followedBytes > maxOpenBytes ? listOpenTails(commitService) : List.of();
        long openBytes = tails.stream().mapToLong(OpenTail::sizeBytes).sum();
        if (openBytes <= maxOpenBytes) {
            return;
        }
        Map<Database, TransactionChanges.Builder> seals = new LinkedHashMap<>();
        for (Iterator<OpenTail> iterator = tails.iterator(); openBytes > maxOpenBytes / 2; ) {
            OpenTail tail = iterator.next();
            seals.computeIfAbsent(tail.database, _ -> TransactionChanges.newBuilder())
                    .mergeFrom(Changes.createSealTail(tail.tableId));
            openBytes -= tail.sizeBytes;
        }
        seals.forEach((database, changes) -> {
            try {
                database.commitMaintenance(changes.build());
            } catch (WharfException exception) {
                LOG.debug("cannot seal the tails of database {}: {}", database.getName(), exception.getMessage());
            }
        });
    }

    /** Returns the largest first. */
    private static List<OpenTail> listOpenTails(CommitService commitService) {

        List<OpenTail> tails = new ArrayList<>();
        for (DatabaseRecord record : commitService.getTopology().getLiveDatabases()) {
            DatabaseState state = commitService.findFollowedState(record.id()).orElse(null);
            if (state != null) {
                Database database = commitService.getDatabase(record);
                for (RelationDefinition relation : state.getCatalog().getRelations()) {
                    if (state.getTailBytes(relation.id()) > 0) {
                        tails.add(new OpenTail(
                                database,
                                relation.id(),
                                DatabaseCompactor.sumOpenBytes(
                                        state.getTable(relation.id()).getTail())));
                    }
                }
            }
        }
        tails.sort(Comparator.comparingLong(OpenTail::sizeBytes).reversed());
        return tails;
    }
}
