package io.wharf.pgwire;

import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.format.OutputBuffer;
import io.wharf.data.vector.RowBatch;
import io.wharf.data.vector.RowStream;
import io.wharf.pgwire.copy.CopyDecoder;
import io.wharf.pgwire.copy.CopyEncoder;
import io.wharf.pgwire.copy.CopySource;
import io.wharf.sql.command.CopyOptions;
import io.wharf.sql.command.ResultColumn;
import java.time.ZoneId;
import java.util.List;

/** Exchanges the messages of one COPY. */
record CopyProtocol(
        MessageReader reader,
        MessageWriter writer,
        MessageMemory inputMemory,
        List<ResultColumn> columns,
        CopyOptions options,
        ZoneId timeZone)
        implements CopySource {
    RowStream receiveRows(String tableName) {
        writeCopyResponse('G');
        writer.flushMessages();
        return new CopyDecoder(this, tableName, columns, options, timeZone);
    }

    long sendRows(RowStream rows) {
        writeCopyResponse('H');
        CopyEncoder encoder = new CopyEncoder(columns, options, timeZone);
        boolean isBinary = options.format() == CopyOptions.Format.BINARY;
        if (encoder.hasHeader() && !isBinary) {
            encoder.writeHeader(writer.beginMessage('d'));
            writer.endMessage();
        }
        long rowCount = 0;
        for (RowBatch batch = rows.readBatch(); batch != null; batch = rows.readBatch()) {
            for (int rowIndex = 0; rowIndex < batch.rowCount(); rowIndex++) {
                encoder.writeRow(batch, rowIndex, beginData(encoder, isBinary && rowCount + rowIndex == 0));
                writer.endMessage();
            }
            rowCount += batch.rowCount();
        }
        if (isBinary) {
            CopyEncoder.writeBinaryTrailer(beginData(encoder, rowCount == 0));
            writer.endMessage();
        }
        writer.writeMessage('c');
        return rowCount;
    }

    /** Clients expect the binary header in the message of the first row, or of the trailer if there is no row. */
    private OutputBuffer beginData(CopyEncoder encoder, boolean withHeader) {
        OutputBuffer body = writer.beginMessage('d');
        if (withHeader) {
            encoder.writeHeader(body);
        }
        return body;
    }

    private void writeCopyResponse(char type) {
        int formatCode = options.format() == CopyOptions.Format.BINARY ? 1 : 0;
        OutputBuffer body = writer.beginMessage(type);
        body.writeByte(formatCode);
        body.writeShort(columns.size());
        columns.forEach(_ -> body.writeShort(formatCode));
        writer.endMessage();
    }

    @Override
    public void reserveInput(long length, boolean isAdmitted) {
        inputMemory.reserveCopyInput(length, isAdmitted);
    }

    @Override
    public void releaseInput() {
        inputMemory.detachReservation().close();
    }

    @Override
    public boolean readChunk(OutputBuffer target) {
        char type = reader.readCancellableMessage();
        switch (type) {
            case 'd' -> {
                int length = reader.getRemainingLength();
                target.writeBytes(reader.getBuffer(), reader.skipBytes(length), length);
                reader.releaseMessage();
            }
            // A client of the extended protocol sends Sync before it knows that the statement is a COPY.
            case 'c', 'S', 'H' -> {}
            case 'f' ->
                throw new WharfException(SqlState.QUERY_CANCELED, "COPY from stdin failed: " + reader.readString());
            default -> throw reader.loseFraming("unexpected message type " + (int) type + " during COPY from stdin");
        }
        return type != 'c';
    }
}
