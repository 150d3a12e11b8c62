package io.wharf.connectors.subscription;

import com.google.common.collect.Maps;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.TableDefinition;
import io.wharf.data.format.OutputBuffer;
import io.wharf.pgwire.copy.CopyDecoder;
import io.wharf.sql.command.CopyOptions;
import io.wharf.sql.command.ResultColumn;
import java.sql.SQLException;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Copies tables from the open snapshot of {@code publisher} in the open transaction of {@code session}. */
record TableCopier(Publisher publisher, LocalSession session, TableMapping mapping) {
    private static final CopyOptions TEXT_FORMAT = new CopyOptions(
            CopyOptions.Format.TEXT, '\t', "\\N", CopyOptions.Header.ABSENT, '"', '"', Set.of(), Set.of(), Set.of());

    void copyTables(List<Subscription.Table> tables) throws SQLException {
        Map<Integer, Publisher.PublishedTable> tablesByOid =
                Maps.uniqueIndex(publisher.listTables(), Publisher.PublishedTable::oid);
        List<Publisher.PublishedTable> sources = tables.stream()
                .map(table -> {
                    Publisher.PublishedTable source = tablesByOid.get(table.publisherOid());
                    if (source == null) {
                        throw new WharfException(
                                SqlState.UNDEFINED_TABLE,
                                "table %s is no longer published; run ALTER SUBSCRIPTION ... REFRESH PUBLICATION"
                                        .formatted(table.name().formatSql()));
                    }
                    return source;
                })
                .toList();
        for (Publisher.PublishedTable source : sources) {
            publisher.lockTable(source);
        }
        for (Publisher.PublishedTable source : sources) {
            TableDefinition local = mapping.resolveTable(source.oid(), source.name());
            session.assumeOwner(local);
            try (MessageInput rows = publisher.copyTable(source)) {
                session.copyRows(
                        TableName.of(local),
                        source.columnNames(),
                        columns -> new CopyDecoder(
                                target -> readRow(rows, source.name(), columns, target),
                                local.name(),
                                columns,
                                TEXT_FORMAT,
                                ZoneOffset.UTC));
            }
        }
    }

    private static boolean readRow(
            MessageInput rows, TableName table, List<ResultColumn> columns, OutputBuffer target) {
        try {
            rows.releaseMemory();
            byte[] row = rows.readMessage(true);
            if (rows.getOversizedBytes() > 0) {
                throw MessageInput.createSizeError(table, rows.getOversizedBytes());
            } else if (row != null) {
                if (row.length > MessageInput.MAX_ELEMENT_COUNT) {
                    MessageInput.checkElementCount(table, countElements(row, columns));
                }
                target.writeBytes(row);
            }
            return row != null;
        } catch (SQLException error) {
            throw SubscriptionCommands.translateError(error);
        }
    }

    private static long countElements(byte[] row, List<ResultColumn> columns) {
        long commaCount = 0;
        int columnIndex = 0;
        for (byte character : row) {
            if (character == '\t') {
                columnIndex++;
            } else if (character == ',' && columns.get(columnIndex).type().elementType() != null) {
                commaCount++;
            }
        }
        return commaCount;
    }
}
