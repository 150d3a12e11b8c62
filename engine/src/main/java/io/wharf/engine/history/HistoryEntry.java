package io.wharf.engine.history;

/** The executions of one statement, or the logins of one client. Its JSON form is stored. */
public record HistoryEntry(Key key, Usage usage) {
    public enum Kind {
        STATEMENT,
        /** DDL, and a change of roles, grants, databases or subscriptions. */
        DEFINITION,
        LOGIN
    }

    /**
     * What the executions of one entry have in common.
     *
     * @param roleId empty for a failed login
     * @param errorCode empty for a success
     * @param startMicros 0 if the entry may stand for several executions
     */
    public record Key(
            Kind kind,
            String databaseName,
            String userName,
            String roleId,
            String text,
            String errorCode,
            long startMicros) {}

    public record Usage(
            long callCount,
            long startMicros,
            long endMicros,
            long totalMicros,
            long minMicros,
            long maxMicros,
            long rowCount,
            long fetchedBytes,
            long cpuMicros) {
        public static Usage createForCalls(
                int callCount, long startMicros, long endMicros, long rowCount, long fetchedBytes) {
            long totalMicros = Math.max(0, endMicros - startMicros);
            return new Usage(
                    callCount,
                    startMicros,
                    endMicros,
                    totalMicros,
                    totalMicros / callCount,
                    totalMicros / callCount,
                    rowCount,
                    fetchedBytes,
                    0);
        }

        Usage addUsage(Usage other) {
            return new Usage(
                    callCount + other.callCount,
                    Math.min(startMicros, other.startMicros),
                    Math.max(endMicros, other.endMicros),
                    totalMicros + other.totalMicros,
                    Math.min(minMicros, other.minMicros),
                    Math.max(maxMicros, other.maxMicros),
                    rowCount + other.rowCount,
                    fetchedBytes + other.fetchedBytes,
                    cpuMicros + other.cpuMicros);
        }

        Usage shiftTimes(long offsetMicros) {
            return new Usage(
                    callCount,
                    startMicros + offsetMicros,
                    endMicros + offsetMicros,
                    totalMicros,
                    minMicros,
                    maxMicros,
                    rowCount,
                    fetchedBytes,
                    cpuMicros);
        }

        public Usage withCpuMicros(long usedCpuMicros) {
            return new Usage(
                    callCount,
                    startMicros,
                    endMicros,
                    totalMicros,
                    minMicros,
                    maxMicros,
                    rowCount,
                    fetchedBytes,
                    usedCpuMicros);
        }
    }
}
