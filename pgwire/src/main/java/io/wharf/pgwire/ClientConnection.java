package io.wharf.pgwire;

import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.common.admission.SessionThread;
import io.wharf.data.format.OutputBuffer;
import io.wharf.data.vector.RowStream;
import io.wharf.engine.api.SessionClient;
import io.wharf.engine.api.SqlService;
import io.wharf.engine.api.SqlSession;
import io.wharf.sql.command.CopyOptions;
import io.wharf.sql.command.ResultColumn;
import java.security.SecureRandom;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One connection from its first byte to its end: login, then the dispatch of messages and the reporting of errors. */
final class ClientConnection implements SessionClient {
    private static final Logger LOG = LoggerFactory.getLogger(ClientConnection.class);
    private static final SecureRandom RANDOM = new SecureRandom();
    private static final int UNACCOUNTED_BUFFER_BYTES = 4096;

    private final RequestAdmission admission = new RequestAdmission(SessionThread.getCurrent());
    private final Transport transport;
    private final MessageReader reader;
    private final MessageWriter writer;
    private final SqlService service;
    private final ConnectionRegistry registry;
    private final int secretKey = RANDOM.nextInt();
    private long accountedBufferBytes;
    private boolean drained;
    private volatile boolean inTransaction;
    private volatile @Nullable QueryHandler handler;
    private volatile @Nullable WharfException terminationReason;

    ClientConnection(Transport transport, SqlService service, ConnectionRegistry registry) {
        this.transport = transport;
        this.reader = new MessageReader(transport, registry.getMessageAccount());
        this.writer = new MessageWriter(transport);
        this.service = service;
        this.registry = registry;
    }

    /** Returns when the connection has ended. */
    void serveClient() {
        int processId = 0;
        try {
            processId = registry.addConnection(this, service::allocateProcessId);
            switch (Startup.readRequest(transport, reader, writer)) {
                case Startup.CancelRequest request -> service.cancelStatement(request.processId(), request.secretKey());
                case Startup.Login login -> serveLogin(login, processId);
            }
        } catch (RuntimeException exception) {
            inTransaction = false;
            reportFatalError(createClientError(exception));
            if (drained) {
                transport.closeGracefully();
            }
        } finally {
            reader.releaseMessage();
            registry.getBufferAccount().addBytes(-accountedBufferBytes);
            registry.removeConnection(processId);
        }
    }

    @Override
    public boolean hasSecretKey(int key) {
        return key == secretKey;
    }

    void closeIfExpired(long nowNanos) {
        if (transport.isExpired(nowNanos)) {
            transport.closeSocket();
        }
    }

    /** Returns whether a request or a transaction block has begun and not ended. */
    boolean isInTransaction() {
        return inTransaction;
    }

    /** Ends the connection after the request that it is serving. */
    void drainConnection() {
        transport.stopReading();
    }

    @Override
    public void closeConnection() {
        transport.closeSocket();
        QueryHandler currentHandler = handler;
        if (currentHandler != null) {
            currentHandler.getSession().cancelStatement();
        }
    }

    @Override
    public void terminateSession(WharfException reason) {
        if (terminationReason != null) {
            closeConnection();
            return;
        }
        terminationReason = reason;
        drainConnection();
    }

    @Override
    public void admitStatement(String sql) {
        admission.admitStatement(sql);
    }

    @Override
    public boolean isConnection() {
        return true;
    }

    @Override
    public void reportSetting(String name, String value) {
        writer.writeMessage('S', name, value);
    }

    @Override
    public void sendNotice(String severity, String sqlStateCode, String message) {
        writer.writeNotice(severity, sqlStateCode, message);
    }

    @Override
    public RowStream receiveCopy(String tableName, List<ResultColumn> columns, CopyOptions options) {
        return createCopyProtocol(columns, options).receiveRows(tableName);
    }

    @Override
    public long sendCopy(List<ResultColumn> columns, CopyOptions options, RowStream rows) {
        return createCopyProtocol(columns, options).sendRows(rows);
    }

    private CopyProtocol createCopyProtocol(List<ResultColumn> columns, CopyOptions options) {
        return new CopyProtocol(
                reader,
                writer,
                new MessageMemory(registry.getMessageAccount()),
                columns,
                options,
                getHandler().getSession().getTimeZone());
    }

    @Override
    public void deallocateStatement(@Nullable String name) {
        getHandler().deallocateStatement(name);
    }

    @Override
    public SqlSession.@Nullable PreparedStatement findStatement(String name) {
        return getHandler().findStatement(name);
    }

    @Override
    public @Nullable NamedPortal findPortal(String name) {
        return getHandler().findPortal(name);
    }

    @Override
    public void closePortal(@Nullable String name) {
        getHandler().closeNamedPortal(name);
    }

    @Override
    public Runnable createRollbackAction() {
        return getHandler().createRollbackAction();
    }

    private QueryHandler getHandler() {
        return Objects.requireNonNull(handler);
    }

    private void serveLogin(Startup.Login login, int processId) {
        admission.admitLogin();
        try {
            ScramAuthentication.authenticateUser(
                    login.userName(), service.findVerifier(login.userName()), reader, writer);
        } catch (WharfException error) {
            recordLogin(login, error.getSqlState());
            throw error;
        }
        transport.markAuthenticated();
        registry.acquireSessionPermit();
        try (SqlSession session =
                        service.openSession(login.userName(), login.databaseName(), processId, login.settings(), this);
                QueryHandler sessionHandler = new QueryHandler(session, reader, writer, registry.getMessageAccount())) {
            handler = sessionHandler;
            recordLogin(login, null);
            OutputBuffer keyData = writer.beginMessage('K');
            keyData.writeInt(processId);
            keyData.writeInt(secretKey);
            writer.endMessage();
            writer.writeReadyForQuery(session.getTransactionStatus());
            dispatchMessages(sessionHandler);
        } catch (WharfException error) {
            if (handler == null) {
                recordLogin(login, error.getSqlState());
            }
            throw error;
        } finally {
            registry.releaseSessionPermit();
        }
    }

    private void recordLogin(Startup.Login login, @Nullable SqlState error) {
        service.recordLogin(login.userName(), login.databaseName(), transport.getClientAddress(), error);
    }

    private void dispatchMessages(QueryHandler sessionHandler) {
        boolean skipsUntilSync = false;
        boolean endsRequest = true;
        char previousType = 'S';
        while (true) {
            if (endsRequest) {
                admission.finishRequest(
                        sessionHandler.getSession().getTransactionStatus() != SqlSession.TransactionStatus.IDLE);
            }
            char type = readMessage(endsRequest ? sessionHandler.getSession().getIdleTimeoutMillis() : 0);
            if (type == 'X') {
                return;
            }
            if (!inTransaction) {
                beginTransaction();
            }
            if (type == 'Q' && sessionHandler.hasDeferredPortals()) {
                // An error of theirs discards the query, as it does any message before Sync.
                skipsUntilSync = !handleMessage('H', sessionHandler, false);
            }
            if (skipsUntilSync && type != 'S') {
                continue;
            }
            endsRequest = type == 'S' || type == 'Q' || type == 'F';
            // After a Flush, a commit's error can only answer Sync, and psycopg would misread all later responses.
            // It never sets a row limit, unlike the cursors of other drivers, which also send Flush.
            boolean isErrorFatal = previousType == 'H' && type == 'S' && !sessionHandler.hasUsedRowLimit();
            previousType = type;
            skipsUntilSync = !handleMessage(type, sessionHandler, isErrorFatal) && !endsRequest;
            if (endsRequest) {
                writer.writeReadyForQuery(sessionHandler.getSession().getTransactionStatus());
                sessionHandler.getSession().acknowledgeCommit();
                limitIdleBuffers();
                inTransaction = sessionHandler.getSession().getTransactionStatus() != SqlSession.TransactionStatus.IDLE;
            }
        }
    }

    private void beginTransaction() {
        inTransaction = true;
        drained = registry.isDrained(System.identityHashCode(this));
        if (drained) {
            throw Transport.createShutdownError().withHint("The request was not started. Connect again and repeat it.");
        }
    }

    /** Keeps enlarged buffers for the next request only while the node's budget for them has room. */
    private void limitIdleBuffers() {
        long sizeBytes = Math.max(0, reader.getRetainedCapacity() + writer.getCapacity() - UNACCOUNTED_BUFFER_BYTES);
        if (sizeBytes != accountedBufferBytes
                && !registry.getBufferAccount().tryAcquireBytes(sizeBytes - accountedBufferBytes)) {
            reader.shrinkBuffer();
            writer.shrinkBuffer();
            registry.getBufferAccount().addBytes(-accountedBufferBytes);
            sizeBytes = 0;
        }
        accountedBufferBytes = sizeBytes;
    }

    /** Returns the type of the next message. An {@code idleTimeoutMillis} of 0 waits without limit. */
    private char readMessage(long idleTimeoutMillis) {
        if (idleTimeoutMillis == 0) {
            return reader.readMessage(MessageReader.MAX_MESSAGE_BYTES);
        }
        transport.setIdleTimeout(idleTimeoutMillis);
        char type = reader.readMessage(MessageReader.MAX_MESSAGE_BYTES);
        transport.setIdleTimeout(0);
        return type;
    }

    /** Returns false if it reported an error. */
    private boolean handleMessage(char type, QueryHandler sessionHandler, boolean isErrorFatal) {
        try {
            admission.admitMessage(type, reader);
            sessionHandler.getSession().addQueueDelay(admission.takeQueueDelayNanos());
            sessionHandler.handleMessage(type);
            return true;
        } catch (RuntimeException | StackOverflowError | OutOfMemoryError failure) {
            WharfException error = createClientError(failure);
            if (isErrorFatal
                    || reader.isFramingLost()
                    || transport.isClosed()
                    || error.getSqlState() == SqlState.ADMIN_SHUTDOWN) {
                throw error;
            }
            sessionHandler.failTransaction();
            admission.paceError(error);
            writer.appendError("ERROR", error);
            // A refusal shares its system call with the ReadyForQuery that follows at once.
            if (!(error.getRetryAfter().isPositive() && (type == 'Q' || reader.isNextBufferedMessage('S')))) {
                writer.flushMessages();
            }
            return false;
        }
    }

    private void reportFatalError(WharfException error) {
        try {
            writer.writeError("FATAL", error);
        } catch (WharfException connectionLost) {
            LOG.trace("the client did not receive its error", error);
        }
    }

    /** Each error but 40003 promises that the transaction was not applied. */
    private WharfException createClientError(Throwable failure) {
        WharfException error = convertFailure(failure);
        if (error.getSqlState() == SqlState.ADMIN_SHUTDOWN) {
            error = Objects.requireNonNullElse(terminationReason, error);
        }
        QueryHandler currentHandler = handler;
        if (currentHandler == null
                || !currentHandler.getSession().mayHaveCommitted()
                || error.getSqlState() == SqlState.STATEMENT_COMPLETION_UNKNOWN) {
            return error;
        }
        return new WharfException(
                        SqlState.STATEMENT_COMPLETION_UNKNOWN,
                        "the request failed with %s after its commit had started: %s"
                                .formatted(error.getSqlState().getCode(), error.getMessage()),
                        error)
                .withHint("Check whether the changes were applied before you retry.");
    }

    private static WharfException convertFailure(Throwable failure) {
        if (failure instanceof WharfException error) {
            if (error.getSqlState() == SqlState.INTERNAL_ERROR) {
                LOG.error("internal error", error);
            }
            return error;
        }
        if (failure instanceof StackOverflowError) {
            return new WharfException(SqlState.STATEMENT_TOO_COMPLEX, "stack depth limit exceeded", failure);
        }
        LOG.error("unexpected failure of a request", failure);
        return failure instanceof OutOfMemoryError
                ? new WharfException(SqlState.OUT_OF_MEMORY, "out of memory", failure)
                : new WharfException(SqlState.INTERNAL_ERROR, "internal error: " + failure, failure);
    }
}
