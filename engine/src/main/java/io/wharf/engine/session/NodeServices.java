package io.wharf.engine.session;

import io.wharf.catalog.Catalog;
import io.wharf.commit.CommitService;
import io.wharf.engine.access.PolicyCache;
import io.wharf.engine.admission.SessionMemory;
import io.wharf.engine.admission.WriteAdmission;
import io.wharf.engine.api.SubscriptionHandler;
import io.wharf.engine.history.QueryHistory;
import io.wharf.engine.lock.LockService;
import io.wharf.engine.refresh.RefreshService;
import io.wharf.engine.statement.StatementCache;
import io.wharf.executor.QueryExecutor;
import io.wharf.executor.WriteSplitter;
import io.wharf.executor.bucket.BucketLoader;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** What all sessions of a node share. */
public record NodeServices(
        String nodeId,
        String groupName,
        Catalog catalog,
        CommitService commitService,
        QueryExecutor executor,
        WriteSplitter writeSplitter,
        StatementCache statementCache,
        WriteAdmission admission,
        Path spillDirectory,
        SessionMemory sessionMemory,
        PolicyCache policies,
        TemporarySchemas temporarySchemas,
        LockService locks,
        SessionRegistry sessions,
        SessionCanceller canceller,
        StatementHistory history,
        QueryHistory queryHistory,
        RecurringQueries recurringQueries,
        Map<String, Supplier<List<Map<String, Object>>>> suppliedTables,
        AtomicReference<@Nullable SubscriptionHandler> subscriptions,
        ScheduledExecutorService timer,
        AtomicReference<@Nullable BucketLoader> bucketLoader,
        AtomicReference<@Nullable RefreshService> refreshes) {}
