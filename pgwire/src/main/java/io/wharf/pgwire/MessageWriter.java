package io.wharf.pgwire;

import io.wharf.common.WharfException;
import io.wharf.data.CatalogType;
import io.wharf.data.SqlType;
import io.wharf.data.TypeKind;
import io.wharf.data.format.BinaryFormat;
import io.wharf.data.format.OutputBuffer;
import io.wharf.data.format.TextFormat;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.RowBatch;
import io.wharf.engine.api.SqlSession;
import io.wharf.pgwire.copy.Carriers;
import io.wharf.sql.command.ResultColumn;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Builds the server's messages in a buffer, so that a small response costs one write. */
final class MessageWriter {
    private static final int INITIAL_CAPACITY = 512;
    private static final int BYTES_PER_DEFERRAL = 32;
    private static final int FLUSH_THRESHOLD_BYTES = 32 << 10;
    private static final int RETAINED_CAPACITY = 4 * FLUSH_THRESHOLD_BYTES;

    private final Transport transport;
    /** Each appends messages that precede those in the buffer. */
    private final List<Runnable> deferrals = new ArrayList<>(0);

    private int deferredBytes;
    private OutputBuffer buffer = new OutputBuffer(INITIAL_CAPACITY);
    /** The size of the finished messages. What follows them was abandoned after an error. */
    private int finishedSize;

    private int lastMessageOffset;

    MessageWriter(Transport transport) {
        this.transport = transport;
    }

    /** Returns the buffer to which the caller appends the body before it calls {@link #endMessage}. */
    OutputBuffer beginMessage(char type) {
        flushFullBuffer();
        buffer.truncate(finishedSize);
        buffer.writeByte(type);
        buffer.writeInt(0);
        return buffer;
    }

    void endMessage() {
        buffer.setInt(finishedSize + 1, buffer.size() - finishedSize - 1);
        lastMessageOffset = finishedSize;
        finishedSize = buffer.size();
        if (!endsWithResult()) {
            flushFullBuffer();
        }
    }

    private void flushFullBuffer() {
        if (finishedSize + deferredBytes >= FLUSH_THRESHOLD_BYTES) {
            flushMessages();
            Carriers.yieldCarrier();
        }
    }

    /** Leaves a gap in the output, which {@code action} fills with messages at the next flush. */
    void deferMessages(Runnable action) {
        flushFullBuffer();
        deferredBytes += finishedSize + BYTES_PER_DEFERRAL;
        deferBuffer();
        deferrals.add(action);
    }

    /** A CommandComplete, CloseComplete or EmptyQueryResponse stays available to {@link #retractLastResult} until the next message. */
    private boolean endsWithResult() {
        return finishedSize > 0 && "C3I".indexOf(buffer.getBytes()[lastMessageOffset]) >= 0;
    }

    /** Removes the end of the unsent output if it completes a request, or is a deferred result. */
    void retractLastResult() {
        if (endsWithResult()) {
            finishedSize = lastMessageOffset;
        } else if (finishedSize == 0 && !deferrals.isEmpty()) {
            deferrals.removeLast();
        }
    }

    void flushMessages() {
        if (!deferrals.isEmpty()) {
            writeDeferredMessages();
        }
        if (finishedSize > 0) {
            transport.writeBytes(buffer.getBytes(), finishedSize);
            finishedSize = 0;
        }
        if (buffer.getBytes().length > RETAINED_CAPACITY) {
            shrinkBuffer();
        }
    }

    int getCapacity() {
        return buffer.getBytes().length;
    }

    /** Call it after a flush. */
    void shrinkBuffer() {
        buffer = new OutputBuffer(INITIAL_CAPACITY);
    }

    /** Writes a message whose body is the NUL-terminated {@code strings}. */
    void writeMessage(char type, String... strings) {
        beginMessage(type);
        for (String text : strings) {
            writeString(text);
        }
        endMessage();
    }

    void writeAuthentication(int code, String data) {
        beginMessage('R').writeInt(code);
        buffer.writeText(data);
        endMessage();
    }

    void writeReadyForQuery(SqlSession.TransactionStatus status) {
        beginMessage('Z')
                .writeByte(
                        switch (status) {
                            case IDLE -> 'I';
                            case IN_TRANSACTION -> 'T';
                            case FAILED -> 'E';
                        });
        endMessage();
        flushMessages();
    }

    void writeParameterDescription(List<SqlType> types) {
        beginMessage('t').writeShort(types.size());
        types.forEach(type -> buffer.writeInt(type.getEnumId() == 0 ? type.getOid() : type.getClientOid()));
        endMessage();
    }

    /** Writes NoData if {@code columns} is null. */
    void writeRowDescription(@Nullable List<ResultColumn> columns, FormatCodes formats) {
        if (columns == null) {
            writeMessage('n');
            return;
        }
        beginMessage('T').writeShort(columns.size());
        for (int index = 0; index < columns.size(); index++) {
            SqlType type = columns.get(index).type();
            writeString(columns.get(index).name());
            buffer.writeInt((int) columns.get(index).tableOid());
            buffer.writeShort(columns.get(index).columnNumber());
            buffer.writeInt(type.getClientOid());
            buffer.writeShort((CatalogType.isAliasResult(type) ? TypeKind.OID : type.kind()).getStorageLength());
            buffer.writeInt(columns.get(index).modifiers());
            buffer.writeShort(formats.isBinary(index) ? 1 : 0);
        }
        endMessage();
    }

    void writeDataRow(RowBatch batch, int rowIndex, FormatCodes formats, ZoneId timeZone) {
        int columnCount = batch.columns().size();
        beginMessage('D').writeShort(columnCount);
        for (int columnIndex = 0; columnIndex < columnCount; columnIndex++) {
            ColumnVector column = batch.getColumn(columnIndex);
            if (formats.isBinary(columnIndex) || column.isNull(rowIndex)) {
                BinaryFormat.writeField(column, rowIndex, buffer);
            } else {
                int lengthOffset = buffer.size();
                buffer.writeInt(0);
                TextFormat.writeValue(column, rowIndex, timeZone, buffer);
                buffer.setInt(lengthOffset, buffer.size() - lengthOffset - Integer.BYTES);
            }
        }
        endMessage();
    }

    /** {@code severity} is ERROR or FATAL. */
    void writeError(String severity, WharfException error) {
        appendError(severity, error);
        flushMessages();
    }

    /** Like {@link #writeError}, without a flush. */
    void appendError(String severity, WharfException error) {
        StatementMetrics.recordError(error.getSqlState());
        beginReport('E', severity, error.getSqlState().getCode(), error.getMessage());
        writeField('D', error.getDetail());
        writeField('H', error.getHint());
        writeField('P', error.getPosition() == 0 ? null : Integer.toString(error.getPosition()));
        writeField('W', error.getContext());
        writeField('R', error.getRoutine());
        WharfException.Subject subject = error.getSubject();
        if (subject != null) {
            writeField('s', subject.schemaName());
            writeField('t', subject.domainName() == null ? subject.tableName() : null);
            writeField('d', subject.domainName());
            writeField('c', subject.columnName());
            writeField('n', subject.constraintName());
        }
        buffer.writeByte(0);
        endMessage();
    }

    void writeNotice(String severity, String sqlStateCode, String message) {
        beginReport('N', severity, sqlStateCode, message);
        buffer.writeByte(0);
        endMessage();
    }

    void writeString(String text) {
        buffer.writeText(text.replace('\0', ' '));
        buffer.writeByte(0);
    }

    private void deferBuffer() {
        byte[] messages = Arrays.copyOf(buffer.getBytes(), finishedSize);
        finishedSize = 0;
        deferrals.add(() -> {
            buffer.truncate(finishedSize);
            buffer.writeBytes(messages);
            finishedSize = buffer.size();
        });
    }

    private void writeDeferredMessages() {
        deferBuffer();
        List<Runnable> actions = List.copyOf(deferrals);
        deferrals.clear();
        deferredBytes = 0;
        boolean written = false;
        try {
            actions.forEach(Runnable::run);
            written = true;
        } finally {
            // The lost messages may include the tag of a commit, for whose outcome the client would take a later error.
            if (!written) {
                transport.closeSocket();
            }
        }
    }

    private void beginReport(char type, String severity, String sqlStateCode, @Nullable String message) {
        beginMessage(type);
        writeField('S', severity);
        writeField('V', severity);
        writeField('C', sqlStateCode);
        writeField('M', message);
    }

    private void writeField(char code, @Nullable String value) {
        if (value != null) {
            buffer.writeByte(code);
            writeString(value);
        }
    }
}
