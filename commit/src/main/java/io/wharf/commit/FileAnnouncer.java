package io.wharf.commit;

import com.google.common.util.concurrent.Uninterruptibles;
import io.wharf.commit.proto.OwnerRequest;
import io.wharf.table.proto.ObjectReference;
import io.wharf.table.proto.TransactionChanges;
import io.wharf.table.write.Changes;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;

/** Lets the nodes that follow a database prefetch the files of one commit, and waits for them for a bounded time. */
final class FileAnnouncer {
    private static final long ANNOUNCED_BYTES_PER_TIMEOUT = 128 << 20;
    private static final int MAX_TIMEOUT_FACTOR = 10;

    private final OwnerClient ownerClient;
    private final NodeServices node;
    private final Set<String> announcedKeys = new HashSet<>();
    private CompletableFuture<?> announcement = CompletableFuture.allOf();
    private long checkedAtNanos = System.nanoTime();

    FileAnnouncer(OwnerClient ownerClient, NodeServices node) {
        this.ownerClient = ownerClient;
        this.node = node;
    }

    static OwnerRequest.Builder createRequest(TransactionChanges announcement, Duration timeout) {
        return OwnerRequest.newBuilder()
                .setAnnounce(OwnerRequest.Announce.newBuilder()
                        .setChanges(announcement.toByteString())
                        .setTimeoutMillis(timeout.toMillis()));
    }

    /** Announces the files of {@code changes} that are new, and waits. */
    void announceFiles(TransactionChanges changes) {
        long newBytes = addNewFiles(changes);
        if (newBytes > 0) {
            sendAnnouncement(changes, newBytes);
        }
    }

    /** Like {@link #announceFiles}, but does not wait. Returns false if no file is new. */
    boolean startAnnouncement(TransactionChanges changes) {
        long newBytes = addNewFiles(changes);
        if (newBytes > 0) {
            announcement = CompletableFuture.allOf(
                    announcement,
                    CompletableFuture.runAsync(() -> sendAnnouncement(changes, newBytes), node.executor()));
        }
        return newBytes > 0;
    }

    /** Returns whether all started announcements have ended within {@code timeout}, or throws the error of one. */
    boolean awaitAnnouncement(Duration timeout) {
        try {
            Uninterruptibles.getUninterruptibly(announcement, timeout);
            return true;
        } catch (TimeoutException exception) {
            // The commit is not sent yet, so it must not wait for a silent owner's successor.
            if (System.nanoTime() - checkedAtNanos
                    >= node.getOptions().heartbeatInterval().toNanos()) {
                ownerClient.checkNotSilent();
                checkedAtNanos = System.nanoTime();
            }
            return false;
        } catch (ExecutionException exception) {
            throw exception.getCause() instanceof RuntimeException cause ? cause : new CompletionException(exception);
        }
    }

    private long addNewFiles(TransactionChanges changes) {
        long newBytes = 0;
        for (ObjectReference upload : Changes.listUploads(changes)) {
            newBytes += announcedKeys.add(upload.getKey()) ? upload.getSizeBytes() : 0;
        }
        return newBytes;
    }

    private void sendAnnouncement(TransactionChanges changes, long newBytes) {
        Duration timeout = node.getOptions()
                .announcementTimeout()
                .multipliedBy(Math.min(Math.ceilDiv(newBytes, ANNOUNCED_BYTES_PER_TIMEOUT), MAX_TIMEOUT_FACTOR));
        ownerClient.sendRequest(
                createRequest(Changes.createAnnouncement(changes), timeout),
                timeout.plus(node.getOptions().responseTimeout()));
    }
}
