package io.wharf.pgwire;

import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.common.memory.MemoryAccount;
import io.wharf.data.SqlType;
import io.wharf.data.TypeKind;
import io.wharf.data.format.EncodedValues;
import io.wharf.engine.api.NamedObjects;
import io.wharf.engine.api.SqlSession;
import io.wharf.engine.api.SqlSession.ParsedStatement;
import io.wharf.engine.api.SqlSession.PreparedStatement;
import io.wharf.engine.api.SqlSession.TransactionStatus;
import io.wharf.sql.command.ResultColumn;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Handles the messages of the simple and extended query protocols, and holds a session's statements and portals. */
final class QueryHandler implements AutoCloseable {
    private static final int MAX_STATEMENT_COUNT = 10_000;
    private static final int MAX_PORTAL_COUNT = 1000;
    /** A portal may hold a small result, which no other limit counts. */
    private static final long BYTES_PER_PORTAL = 32 << 10;
    /** The heap for each byte of a message whose values are kept as objects. */
    private static final long BYTES_PER_MESSAGE_BYTE = 4;

    private static final String UNNAMED = "";
    /** pgjdbc names these statements, and must be able to end a block while other sessions hold the heap for statements. */
    private static final Set<String> TRANSACTION_STATEMENTS = Set.of("BEGIN", "BEGIN READ ONLY", "COMMIT", "ROLLBACK");

    /** The size of a parsed query, which counts once for all sessions, covers a text of this length with its comments. */
    private static final int MAX_SHARED_TEXT_LENGTH = 1024;

    private static final int MAX_UNACCOUNTED_NAME_LENGTH = 63;
    private static final long MAX_UNACCOUNTED_PLAN_BYTES = 32 << 10;

    /** What it takes to prepare a large unnamed statement again, whose plan an idle connection does not keep. */
    private record StatementText(
            String sql,
            List<SqlType> parameterTypes,
            @Nullable List<ResultColumn> columns) {}

    private final NamedObjects<StatementText> statementTexts = new NamedObjects<>("unnamed statements", 1, _ -> {});
    private final SqlSession session;
    private final MessageReader reader;
    private final MessageWriter writer;
    private final PortalBatch batch;
    /** An empty value is a statement without text. */
    private final NamedObjects<Optional<PreparedStatement>> statements =
            new NamedObjects<>("prepared statements", MAX_STATEMENT_COUNT, _ -> {});

    private final NamedObjects<Portal> portals =
            new NamedObjects<>("open portals", MAX_PORTAL_COUNT, this::closePortal);
    /** The bound queries that have had no Execute. They must not see the effect of a later statement. */
    private final Set<Portal> unstartedQueries = new LinkedHashSet<>();

    private long bindCount;
    private int unaccountedStatementCount;
    private boolean hasUsedRowLimit;

    QueryHandler(SqlSession session, MessageReader reader, MessageWriter writer, MemoryAccount messageAccount) {
        this.session = session;
        this.reader = reader;
        this.writer = writer;
        this.batch = new PortalBatch(session, writer, messageAccount);
    }

    SqlSession getSession() {
        return session;
    }

    /** Handles the message that the reader has just read. */
    void handleMessage(char type) {
        if (type != 'S' && type != 'H') {
            session.acknowledgeCommit();
        }
        if (type == 'P' || type == 'B' || type == 'D' || type == 'E') {
            batch.countMessage(reader.getRemainingLength());
        } else {
            batch.executePortals(type == 'S');
        }
        try {
            dispatchMessage(type);
        } catch (RuntimeException | StackOverflowError | OutOfMemoryError failure) {
            // The earlier messages are answered first, and an error of theirs replaces this one.
            batch.executePortals(false);
            throw failure;
        }
    }

    private void dispatchMessage(char type) {
        switch (type) {
            case 'Q' -> handleSimpleQuery();
            case 'P' -> handleParse();
            case 'B' -> handleBind();
            case 'D' -> handleDescribe();
            case 'E' -> handleExecute();
            case 'C' -> handleClose();
            case 'S' -> handleSync();
            case 'H' -> writer.flushMessages();
            case 'F' -> throw WharfException.createUnsupported("the function call message");
            // The client may still be sending the data of a COPY that has failed.
            case 'd' -> {}
            case 'c', 'f' -> reader.shrinkBuffer();
            default -> throw reader.loseFraming("invalid frontend message type " + (int) type);
        }
    }

    private void handleSimpleQuery() {
        String sql = reader.readString();
        reader.expectEnd();
        removeStatement(UNNAMED);
        portals.removeObject(UNNAMED);
        startQueries();
        List<ParsedStatement> parsedStatements = reader.parseStatements(session, sql);
        if (parsedStatements.isEmpty()) {
            writer.writeMessage('I');
        }
        for (int index = 0; index < parsedStatements.size(); index++) {
            executeSimpleStatement(parsedStatements.get(index), index == parsedStatements.size() - 1);
        }
        finishRequest();
    }

    private void handleParse() {
        String name = reader.readString();
        String sql = reader.readString();
        int declaredCount = reader.readUnsignedShort();
        List<SqlType> parameterTypes =
                new ArrayList<>(Math.min(declaredCount, reader.getRemainingLength() / Integer.BYTES));
        while (parameterTypes.size() < declaredCount) {
            int oid = reader.readInt();
            parameterTypes.add(SqlType.findParameterType(oid)
                    .orElseThrow(() -> WharfException.createUnsupported("the parameter type with OID " + oid)));
        }
        reader.expectEnd();
        if (name.isEmpty()) {
            if (batch.hasPortals()) {
                batch.writeResponse(() -> {}, createUnnamedRestorer());
            }
            removeStatement(UNNAMED);
        } else if (statements.findObject(name) != null || session.findStatement(name) != null) {
            throw new WharfException(
                    SqlState.DUPLICATE_PREPARED_STATEMENT, "prepared statement \"" + name + "\" already exists");
        }

        List<ParsedStatement> parsedStatements = reader.parseStatements(session, sql);
        if (parsedStatements.size() > 1) {
            throw new WharfException(
                    SqlState.SYNTAX_ERROR, "cannot insert multiple commands into a prepared statement");
        }
        PreparedStatement statement = parsedStatements.isEmpty()
                ? null
                : session.prepareStatement(parsedStatements.getFirst(), parameterTypes);
        statements.addObject(
                name,
                Optional.ofNullable(statement),
                () -> name.isEmpty() ? reader.retainMessage() : retainNamedStatement(name, sql, statement));
        if (name.isEmpty()
                && statement != null
                && (sql.length() > MessageMemory.MAX_UNACCOUNTED_SQL_LENGTH
                        || statement.estimatePlanBytes() > MAX_UNACCOUNTED_PLAN_BYTES)) {
            retainText(new StatementText(sql, statement.getParameterTypes(), statement.getResultColumns()));
        }
        batch.writeResponse(() -> writer.writeMessage('1'), () -> removeStatement(name));
    }

    private SqlSession.Retention retainNamedStatement(String name, String sql, @Nullable PreparedStatement statement) {
        if (TRANSACTION_STATEMENTS.contains(sql)
                && name.length() <= MAX_UNACCOUNTED_NAME_LENGTH
                && unaccountedStatementCount < TRANSACTION_STATEMENTS.size()) {
            unaccountedStatementCount++;
            return () -> unaccountedStatementCount--;
        }
        boolean isTextCounted = statement != null && statement.isQuery() && sql.length() <= MAX_SHARED_TEXT_LENGTH;
        return session.retainStatement(statement, (long) name.length() + (isTextCounted ? 0 : sql.length()));
    }

    private void retainText(StatementText text) {
        try {
            statementTexts.addObject(UNNAMED, text, () -> session.retainStatement(null, text.sql.length()));
        } catch (WharfException _) {
            // Without heap for its text alone, the statement keeps its plan and the reservation of its message.
        }
    }

    /** Returns the action that adds the current unnamed statement again, after the error of a deferred portal has discarded the Parse that replaced it. */
    private Runnable createUnnamedRestorer() {
        StatementText text = statementTexts.findObject(UNNAMED);
        if (text != null) {
            return () -> retainText(text);
        }
        if (statements.findObject(UNNAMED) == null) {
            return () -> {};
        }
        PreparedStatement statement = getStatement(UNNAMED);
        return () -> {
            try {
                statements.addObject(
                        UNNAMED, Optional.ofNullable(statement), () -> session.retainStatement(statement, 0));
            } catch (WharfException _) {
                // Without heap for the statement, a Bind gets 26000. The client must still see the portal's error.
            }
        };
    }

    private void releaseUnnamedPlan() {
        if (statementTexts.findObject(UNNAMED) != null) {
            statements.removeObject(UNNAMED);
        }
    }

    private void restoreUnnamedPlan(StatementText text) {
        PreparedStatement statement = session.prepareStatement(
                reader.parseStatements(session, text.sql).getFirst(), text.parameterTypes);
        if (!Objects.equals(statement.getResultColumns(), text.columns)) {
            throw new WharfException(SqlState.FEATURE_NOT_SUPPORTED, "cached plan must not change result type");
        }
        statements.addObject(UNNAMED, Optional.of(statement), reader::retainMessage);
    }

    private void removeStatement(String name) {
        statements.removeObject(name);
        statementTexts.removeObject(name);
    }

    private void handleBind() {
        long portalBytes = BYTES_PER_PORTAL + BYTES_PER_MESSAGE_BYTE * reader.getRemainingLength();
        String portalName = reader.readString();
        String statementName = reader.readString();
        PreparedStatement statement = getStatement(statementName);
        List<@Nullable Object> parameters = readParameters(statementName, statement);
        List<ResultColumn> columns = statement == null ? null : statement.getResultColumns();
        FormatCodes resultFormats =
                FormatCodes.readCodes(reader, columns == null ? 0 : columns.size(), "result columns");
        reader.expectEnd();
        if (portalName.isEmpty()) {
            portals.removeObject(UNNAMED);
        } else if (portals.findObject(portalName) != null || isCursor(portalName)) {
            throw new WharfException(SqlState.DUPLICATE_CURSOR, "portal \"" + portalName + "\" already exists");
        }
        Portal portal = new Portal(statement, parameters, resultFormats);
        portal.setBindNumber(++bindCount);
        portals.addObject(
                portalName,
                portal,
                () -> portalName.isEmpty() ? reader.retainMessage() : session.retainStatement(statement, portalBytes));
        if (portal.isQuery()) {
            unstartedQueries.add(portal);
        }
        batch.writeResponse(() -> writer.writeMessage('2'));
    }

    private void handleDescribe() {
        if (readTargetsPortal()) {
            String name = reader.readString();
            List<ResultColumn> cursorColumns =
                    portals.findObject(name) != null ? null : session.findCursorColumns(name);
            if (cursorColumns == null) {
                Portal portal = getPortal(name);
                batch.writeResponse(() -> portal.writeDescription(writer));
            } else {
                batch.writeResponse(() -> writer.writeRowDescription(cursorColumns, FormatCodes.ALL_TEXT));
            }
        } else {
            PreparedStatement statement = getStatement(reader.readString());
            batch.writeResponse(() -> {
                writer.writeParameterDescription(statement == null ? List.of() : statement.getParameterTypes());
                writer.writeRowDescription(
                        statement == null ? null : statement.getResultColumns(), FormatCodes.ALL_TEXT);
            });
        }
    }

    private void handleExecute() {
        String name = reader.readString();
        int maxRowCount = reader.readInt();
        reader.expectEnd();
        hasUsedRowLimit |= maxRowCount > 0;
        if (isCursor(name)) {
            executeCursor(name, maxRowCount > 0 ? maxRowCount : Long.MAX_VALUE);
            return;
        }
        Portal portal = getPortal(name);
        unstartedQueries.remove(portal);
        startQueries();
        if (!batch.tryAddPortal(portal, maxRowCount)) {
            // COPY FROM ignores a Sync that precedes its data.
            executePortal(
                    portal,
                    maxRowCount > 0 ? maxRowCount : Long.MAX_VALUE,
                    !portal.receivesCopyData() && reader.isNextMessage('S'));
        }
    }

    private boolean isCursor(String name) {
        return !name.isEmpty() && session.findCursorColumns(name) != null;
    }

    private void executeCursor(String name, long maxRowCount) {
        batch.executePortals(false);
        try (Portal portal = new Portal(null, List.of(), FormatCodes.ALL_TEXT)) {
            portal.writeResult(session.fetchCursor(name, maxRowCount), maxRowCount, session.getTimeZone(), writer);
        }
    }

    private void handleClose() {
        boolean targetsPortal = readTargetsPortal();
        String name = reader.readString();
        if (targetsPortal && isCursor(name)) {
            session.closeCursor(name);
        } else if (targetsPortal) {
            portals.removeObject(name);
        } else if (session.findStatement(name) != null) {
            session.closeStatement(name);
        } else {
            removeStatement(name);
        }
        writer.writeMessage('3');
    }

    /** The error of a commit replaces the last result if that is unsent, because psycopg loses an error that answers Sync. */
    private void handleSync() {
        try {
            finishRequest();
        } catch (WharfException e) {
            writer.retractLastResult();
            throw e;
        }
    }

    /** Ends the implicit transaction, at Sync or after a simple query. */
    private void finishRequest() {
        releaseUnnamedPlan();
        if (session.getTransactionStatus() == TransactionStatus.IDLE) {
            closePortals();
        }
        session.finishImplicitTransaction();
    }

    /** Returns whether any Execute of this connection has limited its rows. */
    boolean hasUsedRowLimit() {
        return hasUsedRowLimit;
    }

    boolean hasDeferredPortals() {
        return batch.hasPortals();
    }

    void failTransaction() {
        closePortals();
        session.failTransaction();
    }

    @Nullable
    PreparedStatement findStatement(String name) {
        return statements.findObject(name) == null ? null : getStatement(name);
    }

    @Nullable
    Portal findPortal(String name) {
        return portals.findObject(name);
    }

    Runnable createRollbackAction() {
        long earlierBindCount = bindCount;
        return () -> portals.removeObjects(name -> getPortal(name).getBindNumber() > earlierBindCount);
    }

    void closeNamedPortal(@Nullable String name) {
        portals.removeObjects(portalName -> name == null ? !portalName.equals(UNNAMED) : portalName.equals(name));
    }

    void deallocateStatement(@Nullable String name) {
        if (name == null) {
            statements.removeObjects(statementName -> !statementName.equals(UNNAMED));
        } else if (!statements.removeObject(name)) {
            throw createUnknownStatementError(name);
        }
    }

    @Override
    public void close() {
        statements.removeObjects(_ -> true);
        statementTexts.removeObjects(_ -> true);
        batch.releaseHeap();
        closePortals();
    }

    private void startQueries() {
        if (!unstartedQueries.isEmpty()) {
            batch.executePortals(false);
            unstartedQueries.forEach(portal -> portal.startQuery(session));
            unstartedQueries.clear();
        }
    }

    private void closePortal(Portal portal) {
        unstartedQueries.remove(portal);
        portal.close();
    }

    private void closePortals() {
        portals.removeObjects(_ -> true);
    }

    /** DDL that commits between the preparation and the start can change the result type, which the client has not been told yet. */
    private void executeSimpleStatement(ParsedStatement parsed, boolean endsImplicitTransaction) {
        session.acknowledgeCommit();
        PreparedStatement statement = session.prepareStatement(parsed, List.of());
        if (!statement.getParameterTypes().isEmpty()) {
            throw new WharfException(
                    SqlState.UNDEFINED_PARAMETER,
                    "there is no parameter $" + statement.getParameterTypes().size());
        }
        while (true) {
            Portal portal = Portal.createSimple(statement);
            try (portal) {
                executePortal(portal, Long.MAX_VALUE, endsImplicitTransaction);
                return;
            } catch (WharfException e) {
                List<ResultColumn> staleColumns = statement.getResultColumns();
                if (portal.isStarted() || staleColumns == null || e.getSqlState() != SqlState.FEATURE_NOT_SUPPORTED) {
                    throw e;
                }
                statement = session.prepareStatement(parsed, List.of());
                if (staleColumns.equals(statement.getResultColumns())) {
                    throw e;
                }
            }
        }
    }

    private void executePortal(Portal portal, long maxRowCount, boolean endsImplicitTransaction) {
        boolean wasInTransactionBlock = session.getTransactionStatus() != TransactionStatus.IDLE;
        long startNanos = System.nanoTime();
        portal.executePortal(session, maxRowCount, endsImplicitTransaction, writer);
        StatementMetrics.recordStatement(System.nanoTime() - startNanos);
        if (wasInTransactionBlock && session.getTransactionStatus() == TransactionStatus.IDLE) {
            closePortals();
        }
    }

    private List<@Nullable Object> readParameters(String statementName, @Nullable PreparedStatement statement) {
        List<SqlType> types = statement == null ? List.of() : statement.getParameterTypes();
        FormatCodes formats = FormatCodes.readCodes(reader, types.size(), "parameters");
        int parameterCount = reader.readUnsignedShort();
        if (parameterCount != types.size()) {
            throw MessageReader.createViolation(
                    "bind message supplies %d parameters, but prepared statement \"%s\" requires %d"
                            .formatted(parameterCount, statementName, types.size()));
        }
        int[] offsets = new int[parameterCount];
        int[] lengths = new int[parameterCount];
        EncodedValues encoded =
                new EncodedValues(reader.getBuffer(), offsets, lengths, formats::isBinary, session.getTimeZone());
        int index = 0;
        try {
            for (; index < parameterCount; index++) {
                lengths[index] = reader.readInt();
                if (types.get(index).kind() == TypeKind.ARRAY) {
                    reader.reserveArray(lengths[index], formats.isBinary(index));
                }
                offsets[index] = reader.skipBytes(lengths[index] == -1 ? 0 : lengths[index]);
            }
            List<@Nullable Object> decoded = statement == null ? null : statement.tryDecodeParameters(encoded);
            if (decoded != null) {
                return decoded;
            }
            List<@Nullable Object> parameters = new ArrayList<>(parameterCount);
            for (index = 0; index < parameterCount; index++) {
                parameters.add(encoded.parseValue(index, types.get(index)));
            }
            return parameters;
        } catch (WharfException error) {
            throw error.withContext("parameter $" + (index + 1));
        }
    }

    /** Reads the byte that says whether Describe or Close names a portal or a statement. */
    private boolean readTargetsPortal() {
        int target = reader.readByte();
        if (target != 'P' && target != 'S') {
            throw MessageReader.createViolation("invalid message subtype " + target);
        }
        return target == 'P';
    }

    private @Nullable PreparedStatement getStatement(String name) {
        StatementText text = statementTexts.findObject(name);
        if (text != null && statements.findObject(name) == null) {
            restoreUnnamedPlan(text);
        }
        PreparedStatement sqlStatement = session.findStatement(name);
        if (sqlStatement != null) {
            return sqlStatement;
        }
        return Optional.ofNullable(statements.findObject(name))
                .orElseThrow(() -> createUnknownStatementError(name))
                .orElse(null);
    }

    private Portal getPortal(String name) {
        Portal portal = portals.findObject(name);
        if (portal == null) {
            throw new WharfException(SqlState.INVALID_CURSOR_NAME, "portal \"" + name + "\" does not exist");
        }
        return portal;
    }

    private static WharfException createUnknownStatementError(String name) {
        return new WharfException(
                SqlState.INVALID_SQL_STATEMENT_NAME, "prepared statement \"" + name + "\" does not exist");
    }
}
