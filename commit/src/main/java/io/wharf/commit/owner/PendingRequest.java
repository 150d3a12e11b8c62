package io.wharf.commit.owner;

import io.wharf.commit.log.Messages;
import io.wharf.commit.proto.OwnerRequest;
import io.wharf.commit.proto.OwnerResponse;
import io.wharf.table.proto.ObjectReference;
import io.wharf.table.proto.TransactionChanges;
import io.wharf.table.write.Changes;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * A request that waits for the commit loop.
 *
 * @param changes the parsed changes of a commit; empty for any other operation
 * @param uploads the objects that were uploaded for {@code changes}
 * @param sourceVersions the versions whose files {@code changes} share
 */
record PendingRequest(
        OwnerRequest request,
        TransactionChanges changes,
        List<ObjectReference> uploads,
        Set<Long> sourceVersions,
        CompletableFuture<OwnerResponse> response) {
    static PendingRequest parseRequest(OwnerRequest request) {
        TransactionChanges changes = Messages.parseMessage(
                TransactionChanges.parser(), request.getCommit().getChanges());
        return new PendingRequest(
                request,
                changes,
                Changes.listUploads(changes),
                Changes.listSourceVersions(changes),
                new CompletableFuture<>());
    }

    int getSizeBytes() {
        return request.getCommit().getChanges().size();
    }
}
