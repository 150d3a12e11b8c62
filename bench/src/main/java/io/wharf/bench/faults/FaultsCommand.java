package io.wharf.bench.faults;

import com.google.common.io.Closer;
import io.wharf.bench.harness.Client;
import io.wharf.bench.harness.Clock;
import io.wharf.bench.harness.Group;
import io.wharf.bench.harness.Report;
import io.wharf.bench.harness.Run;
import io.wharf.bench.harness.Tasks;
import io.wharf.bench.harness.WorkloadCommand;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Records the requests of clients on all groups while nodes fail, and checks them against each promise. */
@Command(
        name = "faults",
        description = {
            "Checks Wharf's guarantees while nodes fail.",
            "With --dir it kills and pauses the cluster's nodes, and erases or rolls back one storage node at a time: use a cluster without valuable data. With --cluster-file it only records and checks."
        })
public final class FaultsCommand extends WorkloadCommand {
    private static final String DATABASE = "bench_faults";
    private static final Duration REQUEST_INTERVAL = Duration.ofMillis(100);
    private static final Duration READ_INTERVAL = Duration.ofMillis(200);
    private static final Duration OTHER_READ_INTERVAL = Duration.ofSeconds(1);
    private static final Duration MERGE_INTERVAL = Duration.ofSeconds(4);
    private static final Duration SETTLING_TIME = Duration.ofSeconds(2);

    private static final List<FaultKind> DEFAULT_KINDS = Stream.of(FaultKind.values())
            .filter(kind -> kind != FaultKind.ROLLING_UPGRADE)
            .toList();

    @Option(names = "--faults", description = "With --dir: the number of faults.")
    private int faultCount = DEFAULT_KINDS.size();

    @Option(names = "--kinds", split = ",", paramLabel = "KIND", description = "With --dir: the kinds of fault.")
    private List<FaultKind> kinds = DEFAULT_KINDS;

    @Option(
            names = "--previous-release",
            paramLabel = "PROGRAM",
            description = "For ROLLING_UPGRADE: bin/wharf of the release that created the cluster.")
    private @Nullable Path previousProgram;

    @Option(names = "--seconds", description = "With --cluster-file: how long the load runs.")
    private int seconds = 60;

    @Option(
            names = "--config",
            paramLabel = "FILE",
            description = "With --cluster-file: the nodes' configuration, to check the storage nodes directly too.")
    private @Nullable Path configurationFile;

    @Option(names = "--max-gap-seconds", description = "How long a database may complete no write or no read.")
    private int maxGapSeconds = 15;

    @Option(names = "--ingest-rate", description = "The rows a second that the ingest group copies.")
    private int ingestRowsPerSecond = 5_000;

    @Option(names = "--merge-rows", description = "The rows that each MERGE updates.")
    private int mergeRowCount = 200_000;

    @Option(names = "--other-databases", description = "The number of further databases, with light writes and reads.")
    private int otherDatabaseCount = 3;

    @Option(names = "--readers", description = "The clients in each group that only read the main database.")
    private int readerCount = 1;

    @Option(names = "--other-readers", description = "The clients that only read each further database, once a second.")
    private int otherReaderCount;

    @Option(names = "--history", paramLabel = "FILE", description = "Write every request and reply to this text file.")
    private @Nullable Path historyFile;

    @Override
    protected void validateOptions() {
        requireOption(
                previousProgram != null || !kinds.contains(FaultKind.ROLLING_UPGRADE),
                "ROLLING_UPGRADE needs --previous-release");
        requireOption(
                faultCount >= 0 && ingestRowsPerSecond >= 0 && otherDatabaseCount >= 0,
                "--faults, --ingest-rate and --other-databases must not be negative");
        requireOption(
                readerCount > 0 && otherReaderCount >= 0,
                "--readers must be positive, and --other-readers not negative");
        requireOption(seconds > 0 && maxGapSeconds > 0, "--seconds and --max-gap-seconds must be positive");
        requireOption(mergeRowCount >= Ledger.HOT_KEY_COUNT, "--merge-rows must be at least " + Ledger.HOT_KEY_COUNT);
    }

    @Override
    protected void runWorkload(Run run) throws SQLException, IOException {
        List<Group> groups = run.target().listGroups();
        requireOption(
                !run.target().isPostgres() && groups.size() >= 2,
                "faults needs a Wharf cluster with the ingest group and one of etl, dashboards, science and dev");
        Map<History, Ledger> ledgers = createDatabases(run);
        List<Fault> faults = new ArrayList<>();
        Interval period;
        Verdicts verdicts = (promise, violation) -> run.findings().reportAnswer(promise.name(), violation);
        try (OutcomeLookups lookups = new OutcomeLookups(run, groups);
                Closer closer = Closer.create()) {
            Optional<StoreCheck> storeCheck = startStoreCheck(closer);
            try (var _ = new FaultLoad(run, listRoles(ledgers, groups), lookups)) {
                Clock.sleep(SETTLING_TIME);
                long startTime = Clock.getNanos();
                runFaults(run, faults);
                period = new Interval(startTime, Clock.getNanos());
            }
            ledgers.forEach((history, ledger) -> readOnAllGroups(run, groups, history, ledger, lookups));
            storeCheck.ifPresent(check -> check.checkHistories(run, verdicts));
        }
        run.printProgress("Checking the history");
        writeHistory(ledgers.keySet(), faults);
        checkHistories(run, ledgers, faults, period, verdicts);
        reportReplies(run.report(), ledgers.keySet());
    }

    private Optional<StoreCheck> startStoreCheck(Closer closer) throws IOException {
        Path directory = getClusterDirectory();
        Path file = directory == null ? configurationFile : directory.resolve("wharf.toml");
        return file == null
                ? Optional.empty()
                : Optional.of(
                        StoreCheck.startClients((StoreProvider) getSpec().root().userObject(), file, closer));
    }

    /** Returns the main database first. */
    private Map<History, Ledger> createDatabases(Run run) throws SQLException {
        Map<History, Ledger> ledgers = new LinkedHashMap<>();
        for (int index = 0; index <= otherDatabaseCount; index++) {
            History history = new History(index == 0 ? DATABASE : DATABASE + "_" + index);
            Ledger ledger = new Ledger(index == 0 ? mergeRowCount : Ledger.HOT_KEY_COUNT);
            run.target().recreateDatabase(history.database);
            try (Client client = new Client(run.target(), Group.INGEST, history.database)) {
                ledger.createTables(client);
            }
            ledgers.put(history, ledger);
        }
        return ledgers;
    }

    /** Each database has clients in at least two groups, so that some outlive the failure of any one node. */
    private List<FaultLoad.Role> listRoles(Map<History, Ledger> ledgers, List<Group> groups) {
        List<FaultLoad.Role> roles = new ArrayList<>();
        ledgers.forEach((history, ledger) -> {
            if (!history.database.equals(DATABASE)) {
                for (int index = 0; index < 2; index++) {
                    roles.add(new FaultLoad.Role(
                            history,
                            ledger,
                            groups.get(roles.size() % groups.size()),
                            WriteKind.INSERT,
                            REQUEST_INTERVAL));
                }
                for (int index = 0; index < otherReaderCount; index++) {
                    roles.add(new FaultLoad.Role(
                            history, ledger, groups.get(index % groups.size()), null, OTHER_READ_INTERVAL));
                }
                return;
            }
            for (Group group : groups) {
                for (WriteKind kind : List.of(WriteKind.TRANSFER, WriteKind.INCREMENT, WriteKind.KEY_RACE)) {
                    roles.add(new FaultLoad.Role(history, ledger, group, kind, REQUEST_INTERVAL));
                }
                roles.addAll(Collections.nCopies(
                        readerCount, new FaultLoad.Role(history, ledger, group, null, READ_INTERVAL)));
            }
            roles.add(new FaultLoad.Role(history, ledger, groups.get(1), WriteKind.MERGE, MERGE_INTERVAL));
            long rowsPerClient = Ledger.COPY_ROW_COUNT * Duration.ofSeconds(1).dividedBy(REQUEST_INTERVAL);
            for (long index = 0; index < Math.ceilDiv(ingestRowsPerSecond, rowsPerClient); index++) {
                roles.add(new FaultLoad.Role(history, ledger, Group.INGEST, WriteKind.COPY, REQUEST_INTERVAL));
            }
        });
        return roles;
    }

    /** A cluster that does not recover is a failure, after which the history is still checked. */
    private void runFaults(Run run, List<Fault> faults) {
        Path directory = getClusterDirectory();
        if (directory == null) {
            run.printProgress("Recording for " + seconds + " s");
            Clock.sleep(Duration.ofSeconds(seconds));
            return;
        }
        try {
            new FaultInjector(run, new LocalNodes(getSpec().root().commandLine(), directory, previousProgram), DATABASE)
                    .injectFaults(kinds, faultCount, faults);
        } catch (IOException exception) {
            run.findings().reportFailure("fault injection", exception.toString());
        }
        Clock.sleep(SETTLING_TIME);
    }

    /** Each of these reads opens a session, so it must see every acknowledged commit. */
    private static void readOnAllGroups(
            Run run, List<Group> groups, History history, Ledger ledger, OutcomeLookups lookups) {
        Tasks.runConcurrently(groups, group -> {
            try (RecordingClient client =
                    new RecordingClient(run, group, history, ledger, lookups, new SplittableRandom(run.seed()))) {
                if (!client.sendRead()) {
                    run.findings().reportFailure("final read", "%s cannot read %s".formatted(group, history.database));
                }
            }
        });
    }

    private void checkHistories(
            Run run, Map<History, Ledger> ledgers, List<Fault> faults, Interval period, Verdicts verdicts)
            throws SQLException {
        List<AvailabilityChecker> availabilities = new ArrayList<>();
        for (Map.Entry<History, Ledger> entry : ledgers.entrySet()) {
            History history = entry.getKey();
            try (Client client = new Client(run.target(), Group.INGEST, history.database)) {
                FinalState state = client.sendRequest(Ledger::readFinalState);
                WriteChecker.checkWrites(history, state, verdicts);
                SnapshotChecker.checkReads(history, state, entry.getValue().counterCount(), verdicts);
            }
            AvailabilityChecker availability = new AvailabilityChecker(history, period);
            availability.checkGaps(Duration.ofSeconds(maxGapSeconds), faults, verdicts);
            if (getClusterDirectory() != null) {
                availability.checkFailedReads(faults, verdicts);
            }
            availabilities.add(availability);
        }
        GapReport gapReport = new GapReport(availabilities, run.report());
        if (faults.isEmpty()) {
            gapReport.reportStalls();
        } else {
            gapReport.reportFaults(faults);
        }
    }

    private static void reportReplies(Report report, Set<History> histories) {

        histories.stream()
                .flatMap(history -> history.writes.stream())
                .collect(Collectors.groupingBy(
                        write -> write.outcome() == Write.Outcome.ACKNOWLEDGED
                                ? write.kind() + " committed"
                                : "error " + write.sqlState(),
                        TreeMap::new,
                        Collectors.mapping(write -> write.replyTime() - write.sendTime(), Collectors.toList())))
                .forEach((label, nanos) -> report.addRow("writes", label, Replies.summarizeLatencies(nanos)));
        histories.stream()
                .flatMap(history -> history.reads.stream())
                .collect(Collectors.groupingBy(
                        read -> read.group().getName() + (read.snapshot() == null ? " failed" : ""),
                        TreeMap::new,
                        Collectors.mapping(read -> read.replyTime() - read.sendTime(), Collectors.toList())))
                .forEach((label, nanos) -> report.addRow("reads", label, Replies.summarizeLatencies(nanos)));
        report.addValue(
                "decided_lookups",
                histories.stream().mapToInt(history -> history.lookups.size()).sum());
    }

    private void writeHistory(Set<History> histories, List<Fault> faults) throws IOException {
        if (historyFile == null) {
            return;
        }
        Stream<String> requests = histories.stream()
                .flatMap(history -> Stream.of(history.writes, history.reads, history.lookups.entrySet())
                        .flatMap(Collection::stream)
                        .map(request -> history.database + " " + request));
        try (Writer writer = Files.newBufferedWriter(historyFile)) {
            for (Iterator<String> lines = Stream.concat(faults.stream().map(Fault::toString), requests)
                            .iterator();
                    lines.hasNext(); ) {
                writer.append(lines.next()).append('\n');
            }
        }
    }
}
