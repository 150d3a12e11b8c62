package io.wharf.connectors.export;

import io.wharf.data.format.JsonText;
import io.wharf.data.format.OutputBuffer;
import io.wharf.data.format.TextFormat;
import io.wharf.data.vector.ColumnVector;
import io.wharf.data.vector.RowBatch;
import io.wharf.sql.command.ResultColumn;
import java.nio.charset.StandardCharsets;
import java.time.ZoneId;
import java.util.List;
import java.util.Objects;

/** Writes rows as JSON objects without line breaks. A value that JSON lacks is a string in PostgreSQL's text format. */
public final class JsonRowEncoder {
    private final List<byte[]> keys;
    private final ZoneId timeZone;
    private final OutputBuffer field = new OutputBuffer(64);

    public JsonRowEncoder(List<ResultColumn> columns, ZoneId timeZone) {
        this.timeZone = timeZone;
        keys = columns.stream()
                .map(column -> (quoteText(column.name()) + ":").getBytes(StandardCharsets.UTF_8))
                .toList();
    }

    public void writeObject(RowBatch batch, int rowIndex, OutputBuffer output) {
        output.writeByte('{');
        for (int columnIndex = 0; columnIndex < keys.size(); columnIndex++) {
            if (columnIndex > 0) {
                output.writeByte(',');
            }
            output.writeBytes(keys.get(columnIndex));
            writeValue(batch.getColumn(columnIndex), rowIndex, output);
        }
        output.writeByte('}');
    }

    private void writeValue(ColumnVector vector, int index, OutputBuffer output) {
        if (vector.isNull(index)) {
            output.writeText("null");
            return;
        }
        switch (vector.getType().kind()) {
            case SMALLINT, INTEGER, BIGINT, OID, NUMERIC -> TextFormat.writeValue(vector, index, timeZone, output);
            case REAL, DOUBLE -> {
                String text = formatValue(vector, index);
                output.writeText(Character.isDigit(text.charAt(text.length() - 1)) ? text : quoteText(text));
            }
            // In JSON, a line break can only be white space.
            case BOOLEAN, JSON, JSONB ->
                output.writeText(String.valueOf(vector.getValue(index))
                        .replace('\n', ' ')
                        .replace('\r', ' '));
            case TIMESTAMP, TIMESTAMPTZ -> {
                String text = formatValue(vector, index);
                int offset = text.indexOf(' ');
                output.writeText(
                        quoteText(offset < 0 ? text : text.substring(0, offset) + 'T' + text.substring(offset + 1)));
            }
            case ARRAY -> {
                ColumnVector elements =
                        ColumnVector.of(Objects.requireNonNull(vector.getType().elementType()), (List<?>)
                                Objects.requireNonNull(vector.getValue(index)));
                output.writeByte('[');
                for (int elementIndex = 0; elementIndex < elements.size(); elementIndex++) {
                    output.writeText(elementIndex == 0 ? "" : ",");
                    writeValue(elements, elementIndex, output);
                }
                output.writeByte(']');
            }
            default -> output.writeText(quoteText(formatValue(vector, index)));
        }
    }

    private String formatValue(ColumnVector vector, int index) {
        field.truncate(0);
        TextFormat.writeValue(vector, index, timeZone, field);
        return field.toString();
    }

    private static String quoteText(String text) {
        StringBuilder json = new StringBuilder();
        JsonText.appendString(text, json);
        return json.toString();
    }
}
