package io.wharf.executor.distributed;

import io.wharf.common.Cancellation;
import io.wharf.common.RoleQuota;
import io.wharf.data.PartialSession;
import io.wharf.data.SessionContext;
import io.wharf.data.TimeZones;
import io.wharf.executor.ExecutionContext;
import io.wharf.executor.planner.PhysicalPlanner;
import io.wharf.executor.proto.PartRequest;
import io.wharf.executor.proto.QuotaRecord;
import io.wharf.executor.proto.SessionRecord;
import java.time.ZoneId;
import org.jspecify.annotations.Nullable;

/** A worker's view of the coordinator's session. A part that needs more fails, and so runs on the coordinator. */
final class RemoteSession implements PartialSession {
    private final SessionRecord record;
    private final ZoneId timeZone;

    RemoteSession(SessionRecord record) {
        this.record = record;
        this.timeZone = TimeZones.getZoneById(record.getTimeZone());
    }

    /** Returns the fields that identify the coordinator's release, group, session and role. */
    static PartRequest createRequest(ExecutionContext context, String groupName) {
        RoleQuota quota = context.cancellation().getQuota();
        return PartRequest.newBuilder()
                .setProtocolVersion(ScanWorker.PROTOCOL_VERSION)
                .setGroupName(groupName)
                .setSession(encodeSession(context.session()))
                .setQuota(QuotaRecord.newBuilder()
                        .setRoleName(quota.roleName())
                        .setMaxLargeQueryCount(quota.maxLargeQueryCount())
                        .setMaxSpillBytes(quota.maxSpillBytes()))
                .build();
    }

    /** Returns {@code request} with the deadline and admission of {@code cancellation}, relative to now because the clocks of nodes differ. */
    static PartRequest.Builder addTimes(PartRequest request, Cancellation cancellation) {
        PartRequest.Builder builder = request.toBuilder();
        long nowNanos = System.nanoTime();
        cancellation.getDeadlineNanos().ifPresent(nanos -> builder.setRemainingNanos(nanos - nowNanos));
        cancellation.getAdmissionNanos().ifPresent(nanos -> builder.setAdmissionAgeNanos(nowNanos - nanos));
        return builder;
    }

    static RoleQuota decodeQuota(PartRequest request) {
        QuotaRecord quota = request.getQuota();
        return request.hasQuota()
                ? new RoleQuota(quota.getRoleName(), quota.getMaxLargeQueryCount(), quota.getMaxSpillBytes())
                : RoleQuota.NONE;
    }

    private static SessionRecord encodeSession(SessionContext session) {
        return SessionRecord.newBuilder()
                .setTimeZone(session.getTimeZone().getId())
                .setTransactionStartMicros(session.getTransactionStartMicros())
                .setStatementStartMicros(session.getStatementStartMicros())
                .setUserName(session.getUserName())
                .setDatabaseName(session.getDatabaseName())
                .setProcessId(session.getProcessId())
                .setRequiresGeneralExecutor("off".equals(session.findSetting(PhysicalPlanner.ENABLE_LOCAL_EXECUTOR)))
                .build();
    }

    @Override
    public ZoneId getTimeZone() {
        return timeZone;
    }

    @Override
    public long getTransactionStartMicros() {
        return record.getTransactionStartMicros();
    }

    @Override
    public long getStatementStartMicros() {
        return record.getStatementStartMicros();
    }

    @Override
    public String getUserName() {
        return record.getUserName();
    }

    @Override
    public String getDatabaseName() {
        return record.getDatabaseName();
    }

    @Override
    public int getProcessId() {
        return record.getProcessId();
    }

    @Override
    public @Nullable String findSetting(String name) {
        if (name.equals(PhysicalPlanner.ENABLE_LOCAL_EXECUTOR)) {
            return record.getRequiresGeneralExecutor() ? "off" : "on";
        }
        return PartialSession.super.findSetting(name);
    }

    @Override
    public RuntimeException createUnavailableError(String stateName) {
        return new IllegalStateException(stateName + " exists only on the coordinator");
    }
}
