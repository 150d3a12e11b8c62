package io.wharf.engine.session;

import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.TableDefinition;
import io.wharf.data.vector.RowStream;
import io.wharf.engine.access.Principal;
import io.wharf.engine.admission.WriteReservation;
import io.wharf.engine.api.SqlSession.StatementResult;
import io.wharf.engine.statement.BoundPlan;
import io.wharf.engine.transaction.Transaction;
import io.wharf.engine.write.WriteStatement;
import io.wharf.executor.bucket.BucketLoader;
import io.wharf.executor.bucket.BucketLoader.RejectedRow;
import io.wharf.executor.bucket.BucketStore.BucketFile;
import io.wharf.sql.command.BucketOptions;
import io.wharf.sql.command.Command;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One execution of a COPY from or to a bucket. See docs/guides/buckets.md. */
final class BucketCopy {
    private static final String LOADED_FILE_COLUMNS =
            "url text PRIMARY KEY, etag text, size_bytes bigint, table_name text, row_count bigint, loaded_at timestamptz";
    private static final String REJECTED_ROW_COLUMNS =
            "url text, line_number bigint, column_name text, sqlstate text, message text, row_text text, loaded_at timestamptz";

    private final SessionState session;
    private final StatementRun run;
    private final BucketLoader loader;
    private final Map<String, Long> rowCountsByUrl = new HashMap<>();
    private final List<RejectedRow> rejectedRows = new ArrayList<>();
    private long rejectedBytes;
    private long emptyRowCount;
    private @Nullable String emptyRowUrl;

    BucketCopy(SessionState session, StatementRun run) {
        this.session = session;
        this.run = run;
        loader = Optional.ofNullable(session.services.bucketLoader().get())
                .orElseThrow(() -> WharfException.createUnsupported("COPY with a URL on this node"));
    }

    StatementResult exportRows(String url, Supplier<RowStream> query) {
        checkAccess(url, true);
        WriteReservation reservation = session.services.admission().createReservation();
        reservation.acquireBulkPermit(run.getCancellation());
        try (RowStream rows = query.get()) {
            Command.CopyTo copy =
                    (Command.CopyTo) run.getStatement().getLastPlan().getCommand();
            long rowCount = loader.getStore()
                    .exportRows(copy, rows, run.getTimeZone(), run.getCancellation(), run::reportProgress);
            session.activeStatement.stopTimeout();
            return Results.createEmpty("COPY " + rowCount);
        } finally {
            reservation.releaseAll();
        }
    }

    StatementResult loadFiles(boolean endsTransaction) {
        run.requireWritable("COPY FROM");
        Transaction transaction = session.transactions.getTransaction();
        BoundPlan plan = run.bindPlan(transaction.peekCatalog(true));
        Command.CopyFrom copy = (Command.CopyFrom) plan.getCommand();
        BucketOptions bucket = Objects.requireNonNull(copy.bucket());
        checkAccess(bucket.url(), false);
        session.getAccess().separateGenerators(copy.insert());
        String tableName =
                copy.insert().table().schemaName() + "." + copy.insert().table().name();
        List<BucketFile> files = new ArrayList<>(loader.getStore().listFiles(bucket.url()));
        AuxiliaryTable fileTable = openTable(copy, bucket.loadedFileTable(), "loaded_files", LOADED_FILE_COLUMNS);
        AuxiliaryTable rejectTable = openTable(copy, bucket.rejectedRowTable(), "rejected_rows", REJECTED_ROW_COLUMNS);
        int listedFileCount = files.size();
        if (fileTable != null) {
            removeLoadedFiles(files, fileTable, bucket.url(), tableName);
        } else if (files.isEmpty()) {
            throw new WharfException(SqlState.UNDEFINED_FILE, "there is no data file at " + bucket.url());
        }
        WriteStatement statement = new WriteStatement(
                plan,
                run,
                null,
                session.services.admission().createReservation(),
                session.services.executor(),
                session.services.writeSplitter());
        WriteReservation rejectReservation = session.services.admission().createReservation();
        statement.setBucketLoad((boundCopy, changes, workspace) -> loader.loadFiles(
                boundCopy,
                changes,
                files,
                workspace,
                run.createContext(workspace.getSnapshot(), Map.of()),
                report -> addReport(report, bucket.rejectLimit(), rejectReservation)));
        String summary;
        try {
            transaction.stageStatement(statement, false);
            if (fileTable != null) {
                recordFiles(files, fileTable, tableName);
            }
            if (rejectTable != null) {
                rejectTable.insertRows(
                        rejectedRows,
                        row -> Arrays.asList(
                                row.url(),
                                row.lineNumber(),
                                row.columnName(),
                                row.sqlStateCode(),
                                row.message(),
                                row.text(),
                                run.getStatementStartMicros()));
            }
            summary = "loaded %d files".formatted(files.size())
                    + (fileTable == null
                            ? ""
                            : "; skipped %d files that %s lists"
                                    .formatted(listedFileCount - files.size(), fileTable.getName()))
                    + (rejectTable == null
                            ? ""
                            : "; added %d rejected rows to %s".formatted(rejectedRows.size(), rejectTable.getName()));
        } finally {
            // The transaction's log keeps the statement, and so these collections.
            files.clear();
            rowCountsByUrl.clear();
            rejectedRows.clear();
            rejectReservation.releaseAll();
        }
        if (endsTransaction) {
            try {
                session.transactions.commitTransaction();
            } catch (WharfException error) {
                throw translateError(error, fileTable);
            }
        }
        session.activeStatement.stopTimeout();
        session.sendNotice(summary);
        if (emptyRowCount > 0) {
            session.sendNotice(
                    "skipped %d rows without any value, such as in %s; FORMAT csv loads them as rows of NULLs"
                            .formatted(emptyRowCount, emptyRowUrl));
        }
        return Results.createForWrite(statement, transaction.prefersWithheldResults());
    }

    private void checkAccess(String url, boolean writes) {
        checkAccess(session.getAccess().getCurrentPrincipal(), url, writes);
    }

    private void checkAccess(Principal user, String url, boolean writes) {
        loader.getStore().checkAccess(url, writes, user.isSuperuser(), user::actsAs);
    }

    private @Nullable AuxiliaryTable openTable(
            Command.CopyFrom copy, List<String> nameParts, String optionName, String columnsSql) {
        if (nameParts.isEmpty()) {
            return null;
        }
        TableDefinition target = copy.namedTable();
        boolean hasDefaultName = nameParts.equals(List.of(target.schemaName(), target.name() + "_" + optionName));
        String url = Objects.requireNonNull(copy.bucket()).url();
        return new AuxiliaryTable(
                session,
                run,
                nameParts,
                columnsSql,
                hasDefaultName
                        ? new DefaultTableOwners(
                                session.getAccess(), nameParts, target, owner -> checkAccess(owner, url, false))
                        : null);
    }

    private void addReport(BucketLoader.LoadReport report, long rejectLimit, WriteReservation reservation) {
        report.rowCountsByUrl().forEach((url, rowCount) -> {
            rowCountsByUrl.merge(url, rowCount, Long::sum);
            run.reportProgress(run.getChangedRowCount() + rowCount);
        });
        report.emptyRowCountsByUrl().forEach((url, rowCount) -> {
            emptyRowCount += rowCount;
            emptyRowUrl = url;
        });
        for (RejectedRow row : report.rejectedRows()) {
            rejectedRows.add(row);
            rejectedBytes += row.estimateSizeBytes();
            row.checkLimits(rejectedRows.size(), rejectedBytes, rejectLimit);
            reservation.addRetainedRows(row.estimateSizeBytes());
        }
    }

    /** Throws 55000 for a file that was replaced or went to another table, since skipping it could lose rows, and loading it could repeat them. */
    private static void removeLoadedFiles(
            List<BucketFile> files, AuxiliaryTable fileTable, String urlPrefix, String tableName) {
        Map<String, String> etagsByUrl = new HashMap<>();
        files.forEach(file -> etagsByUrl.put(file.url(), file.etag()));
        fileTable.readRows("url, etag, table_name", "starts_with(url, $1)", urlPrefix, row -> {
            String etag = etagsByUrl.remove(String.valueOf(row.get(0)));
            if (etag != null && !tableName.equals(row.get(2))) {
                throw new WharfException(
                                SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                                "%s lists %s for table %s, not for %s"
                                        .formatted(fileTable.getName(), row.get(0), row.get(2), tableName))
                        .withHint(
                                "Give each table its own LOADED_FILES table. After a rename, update the column table_name.");
            }
            if (etag != null && !etag.equals(row.get(1))) {
                throw new WharfException(
                                SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                                "%s was replaced after it was loaded".formatted(row.get(0)))
                        .withHint("To load it again, delete its row from %s. To skip it, set its etag to '%s'."
                                .formatted(fileTable.getName(), etag));
            }
        });
        files.removeIf(file -> !etagsByUrl.containsKey(file.url()));
    }

    /** The primary key lets only one of two concurrent loads of a file commit. */
    private void recordFiles(List<BucketFile> files, AuxiliaryTable fileTable, String tableName) {
        try {
            fileTable.insertRows(
                    files,
                    file -> Arrays.asList(
                            file.url(),
                            file.etag(),
                            file.sizeBytes(),
                            tableName,
                            rowCountsByUrl.getOrDefault(file.url(), 0L),
                            run.getStatementStartMicros()));
        } catch (WharfException error) {
            throw translateError(error, fileTable);
        }
    }

    private static WharfException translateError(WharfException error, @Nullable AuxiliaryTable fileTable) {
        return fileTable != null && fileTable.isOwnDuplicateKey(error)
                ? new WharfException(
                        SqlState.SERIALIZATION_FAILURE,
                        "could not serialize access due to a concurrent load of the same files",
                        error)
                : error;
    }
}
