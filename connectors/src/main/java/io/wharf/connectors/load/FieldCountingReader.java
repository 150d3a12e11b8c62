package io.wharf.connectors.load;

import java.io.IOException;
import java.io.Reader;

/** Reports the number of fields of a long CSV record before the parser has allocated them. It counts no delimiter within quotes. */
final class FieldCountingReader extends Reader {
    private enum State {
        FIELD_START,
        UNQUOTED,
        QUOTED,
        AFTER_QUOTE
    }

    private final Reader input;
    private final CsvHeader header;
    private final ObjectMeter meter;
    private State state = State.FIELD_START;
    private long delimiterCount;

    /** {@code input} is at the start of a record. */
    FieldCountingReader(Reader input, CsvHeader header, ObjectMeter meter) {
        this.input = input;
        this.header = header;
        this.meter = meter;
    }

    @Override
    public int read(char[] characters, int offset, int length) throws IOException {
        int characterCount = input.read(characters, offset, length);
        for (int index = offset; index < offset + characterCount; index++) {
            char character = characters[index];
            if (state == State.QUOTED) {
                state = character == '"' ? State.AFTER_QUOTE : state;
            } else if (character == header.delimiter()) {
                delimiterCount++;
                state = State.FIELD_START;
            } else if (character == '\n' || character == '\r') {
                delimiterCount = 0;
                state = State.FIELD_START;
            } else if (character == '"' && state != State.UNQUOTED) {
                state = State.QUOTED;
            } else if (!(header.padded() && Character.isWhitespace(character))) {
                state = State.UNQUOTED;
            }
        }
        meter.reserveObjects(delimiterCount);
        return characterCount;
    }

    @Override
    public void close() throws IOException {
        input.close();
    }
}
