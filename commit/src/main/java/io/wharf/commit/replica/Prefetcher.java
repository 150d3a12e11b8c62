package io.wharf.commit.replica;

import com.google.common.util.concurrent.MoreExecutors;
import com.google.protobuf.ByteString;
import io.wharf.commit.log.Messages;
import io.wharf.commit.node.CommitEnvironment;
import io.wharf.data.RelationDefinition;
import io.wharf.data.TableDefinition;
import io.wharf.table.DatabaseSnapshot;
import io.wharf.table.TableSnapshot;
import io.wharf.table.proto.TransactionChanges;
import io.wharf.table.state.CommitPreview;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Loads what this node will need of the files that a writer has announced. */
public final class Prefetcher {
    private static final Logger LOG = LoggerFactory.getLogger(Prefetcher.class);

    /** {@code written} says whether this node has committed to the table. */
    public record FollowedTable(String databaseId, TableSnapshot snapshot, boolean written) {}

    private final Replicas replicas;
    private final CommitEnvironment environment;
    private final Executor executor;
    private final Executor standbyExecutor;
    private volatile PrefetchListener listener = (table, files) -> {};
    private volatile Consumer<DatabaseSnapshot> previewListener = _ -> {};

    public Prefetcher(Replicas replicas, CommitEnvironment environment, Executor executor) {
        this.replicas = replicas;
        this.environment = environment;
        this.executor = executor;
        this.standbyExecutor = MoreExecutors.newSequentialExecutor(executor);
    }

    public void setListener(PrefetchListener newListener) {
        listener = newListener;
    }

    public void setPreviewListener(Consumer<DatabaseSnapshot> newListener) {
        previewListener = newListener;
    }

    /** The future completes normally, also after a failure. */
    public CompletableFuture<@Nullable Void> prefetchFiles(String databaseId, ByteString announcedChanges) {
        return CompletableFuture.runAsync(() -> prefetchFilesNow(databaseId, announcedChanges), executor);
    }

    /** Returns the tables of the databases that this node follows. It does not count as a use of those. */
    public List<FollowedTable> listFollowedTables() {
        List<FollowedTable> tables = new ArrayList<>();
        replicas.getReplicas().forEach((databaseId, replica) -> {
            if (replica.isLoaded() && !replicas.isOnlyStandby(databaseId)) {
                DatabaseSnapshot snapshot = replica.getHead().state();
                for (RelationDefinition relation : snapshot.getCatalog().getRelations()) {
                    if (relation instanceof TableDefinition table) {
                        tables.add(new FollowedTable(
                                databaseId, snapshot.getTable(table.id()), replica.hasWritten(table.id())));
                    }
                }
            }
        });
        return tables;
    }

    private void prefetchFilesNow(String databaseId, ByteString announcedChanges) {
        Replica replica = replicas.getReplicas().get(databaseId);
        if (replica == null) {
            return;
        }
        try {
            TransactionChanges changes = Messages.parseMessage(TransactionChanges.parser(), announcedChanges);
            if (replica.getFollower().isLocallyOwned()) {
                replica.getHead().state().prefetchDeletes(changes);
            } else {
                replica.getHead().state().prefetchDeletesOfCachedFiles(changes);
            }
            for (var newFiles : replica.getHead().state().listFilesToPrefetch(changes)) {
                if (replica.hasWritten(newFiles.table().id())) {
                    environment.tableStorage().prefetchKeyIndexes(newFiles.files());
                } else if (replica.getStandbyRole() == StandbyRole.OWNER_AND_WRITER
                        && replica.getHead()
                                        .state()
                                        .getTailBytes(newFiles.table().id())
                                > 0) {
                    // The writer does not wait for a standby. After a failure, the first lookup reads the index.
                    var _ = CompletableFuture.runAsync(
                            () -> environment.tableStorage().prefetchKeyIndexes(newFiles.files()), standbyExecutor);
                }
                if (!replicas.isOnlyStandby(databaseId)) {
                    listener.prefetchFiles(newFiles.table(), newFiles.files());
                }
            }
            if (changes.getWritesCount() > 0 && !replicas.isOnlyStandby(databaseId)) {
                previewListener.accept(
                        CommitPreview.applyFiles(replica.getHead().state(), changes));
            }
        } catch (RuntimeException e) {
            LOG.info("cannot prefetch announced files of database {}: {}", databaseId, e.toString());
        }
    }
}
