package io.wharf.table.partial;

import com.google.protobuf.ByteString;
import io.wharf.data.SqlType;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.LongVector;
import io.wharf.data.vector.VectorBuilder;
import io.wharf.table.TableStorage;
import io.wharf.table.proto.BaseFilesRecord;
import io.wharf.table.proto.DataFileDescriptor;
import io.wharf.table.proto.ObjectReference;
import io.wharf.table.state.StoredFile;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** The files from which the rows of one stored segment inherit. The rows of all of them are numbered in sequence. Immutable. */
public final class BaseFiles {
    /** Numbers the bases in the order of their first use. */
    static final class Builder {
        private static final class Entry {
            final StoredFile file;
            final long firstRowNumber;
            int referenceCount;

            Entry(StoredFile file, long firstRowNumber) {
                this.file = file;
                this.firstRowNumber = firstRowNumber;
            }
        }

        private final Map<String, Entry> entriesByKey = new LinkedHashMap<>();
        private long rowCount;

        /** Returns the numbers of the base rows of {@code rows}, whose bases are files. */
        ColumnVector addRows(List<PartialRow> rows) {
            VectorBuilder numbers = new VectorBuilder(SqlType.BIGINT, rows.size());
            for (PartialRow row : rows) {
                StoredFile file = (StoredFile) row.base();
                Entry entry = entriesByKey.get(file.getObjectKey());
                if (entry == null) {
                    entry = new Entry(file, rowCount);
                    entriesByKey.put(file.getObjectKey(), entry);
                    rowCount += file.getRowCount();
                }
                entry.referenceCount++;
                numbers.appendLong(entry.firstRowNumber + row.basePosition());
            }
            return numbers.build();
        }

        BaseFilesRecord buildRecord() {
            BaseFilesRecord.Builder record = BaseFilesRecord.newBuilder();
            Map<ByteString, Integer> typeIndexes = new LinkedHashMap<>();
            for (Entry entry : entriesByKey.values()) {
                ByteString types = entry.file.getEncodedColumnTypes();
                typeIndexes.putIfAbsent(types, typeIndexes.size());
                record.addFilesBuilder()
                        .setFile(entry.file.getHead().toBuilder()
                                .clearKeyIndex()
                                .clearKeySlots()
                                .clearIndexes())
                        .setColumnTypesIndex(Objects.requireNonNull(typeIndexes.get(types)))
                        .setReferenceCount(entry.referenceCount);
            }
            return record.addAllColumnTypes(typeIndexes.keySet()).build();
        }
    }

    private final List<StoredFile> files = new ArrayList<>();

    /** The number of the first row of each file, and then their row count. */
    private final long[] firstRowNumbers;

    public BaseFiles(TableStorage storage, BaseFilesRecord record) {
        firstRowNumbers = new long[record.getFilesCount() + 1];
        for (BaseFilesRecord.File base : record.getFilesList()) {
            DataFileDescriptor descriptor = base.getFile().toBuilder()
                    .setStatistics(record.getColumnTypes(base.getColumnTypesIndex()))
                    .build();
            firstRowNumbers[files.size() + 1] = firstRowNumbers[files.size()] + descriptor.getRowCount();
            files.add(StoredFile.createBase(storage, descriptor));
        }
    }

    /** Adds the data files from which the rows of {@code descriptor} inherit. Their key indexes are not needed. */
    public static void addObjects(DataFileDescriptor descriptor, List<ObjectReference> objects) {
        descriptor
                .getBases()
                .getFilesList()
                .forEach(base -> objects.add(base.getFile().getObject()));
    }

    int findFileIndex(long rowNumber) {
        int searchResult = Arrays.binarySearch(firstRowNumbers, rowNumber);
        return searchResult < 0 ? -searchResult - 2 : searchResult;
    }

    StoredFile getFile(int fileIndex) {
        return files.get(fileIndex);
    }

    int getPosition(int fileIndex, long rowNumber) {
        return (int) (rowNumber - firstRowNumbers[fileIndex]);
    }

    /** Returns the rows that have {@code values} and the base rows with {@code rowNumbers}. */
    List<PartialRow> createRows(ValueBatch values, LongVector rowNumbers) {
        return values.createRows((rowIndex, columns, rowValues) -> {
            long rowNumber = rowNumbers.getLong(rowIndex);
            int fileIndex = findFileIndex(rowNumber);
            return new PartialRow(
                    getFile(fileIndex), getPosition(fileIndex, rowNumber), columns, rowValues, PartialRow.NO_ROW_ID);
        });
    }
}
