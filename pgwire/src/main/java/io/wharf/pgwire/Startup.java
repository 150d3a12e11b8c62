package io.wharf.pgwire;

import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.format.OutputBuffer;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/** The first request of a connection, after the negotiation of encryption and of the protocol version. */
sealed interface Startup {
    int CANCEL_CODE = 1234 << 16 | 5678;
    int TLS_CODE = 1234 << 16 | 5679;
    int GSS_CODE = 1234 << 16 | 5680;
    int PROTOCOL_VERSION = 3 << 16;
    /** A word of the {@code options} parameter, in which a backslash escapes the next character. */
    Pattern OPTION_WORD = Pattern.compile("(?:[^\\s\\\\]++|\\\\.)++");

    record CancelRequest(int processId, int secretKey) implements Startup {}

    record Login(String userName, String databaseName, Map<String, String> settings) implements Startup {}

    static Startup readRequest(Transport transport, MessageReader reader, MessageWriter writer) {
        reader.readStartupMessage();
        int code = reader.readInt();
        for (int requestCount = 0; requestCount < 2 && (code == TLS_CODE || code == GSS_CODE); requestCount++) {
            boolean startsTls = code == TLS_CODE && transport.canStartTls();
            if (startsTls && reader.hasBufferedInput()) {
                throw MessageReader.createViolation("received unencrypted data after SSL request");
            }
            transport.writeBytes(new byte[] {(byte) (startsTls ? 'S' : 'N')}, 1);
            if (startsTls) {
                transport.startTls();
            }
            reader.readStartupMessage();
            code = reader.readInt();
        }
        if (code == CANCEL_CODE) {
            return new CancelRequest(reader.readInt(), reader.readInt());
        }
        if (code >>> 16 != PROTOCOL_VERSION >>> 16) {
            throw WharfException.createUnsupported("frontend protocol " + (code >>> 16) + "." + (code & 0xFFFF));
        }
        if (transport.lacksRequiredTls()) {
            throw new WharfException(
                    SqlState.INVALID_AUTHORIZATION_SPECIFICATION, "connections from other hosts must use TLS");
        }
        return readLogin(code, reader, writer);
    }

    private static Login readLogin(int requestedVersion, MessageReader reader, MessageWriter writer) {
        Map<String, String> settings = new LinkedHashMap<>();
        for (String name = reader.readString(); !name.isEmpty(); name = reader.readString()) {
            settings.put(name, reader.readString());
        }
        reader.expectEnd();
        List<String> extensionNames = settings.keySet().stream()
                .filter(name -> name.startsWith("_pq_."))
                .toList();
        if (requestedVersion != PROTOCOL_VERSION || !extensionNames.isEmpty()) {
            OutputBuffer body = writer.beginMessage('v');
            body.writeInt(PROTOCOL_VERSION);
            body.writeInt(extensionNames.size());
            extensionNames.forEach(writer::writeString);
            writer.endMessage();
            extensionNames.forEach(settings::remove);
        }
        String userName = settings.remove("user");
        if (userName == null || userName.isEmpty()) {
            throw new WharfException(
                    SqlState.INVALID_AUTHORIZATION_SPECIFICATION, "no user name specified in startup packet");
        }
        String databaseName = settings.remove("database");
        String options = settings.remove("options");
        if (options != null) {
            parseOptions(options).forEach(settings::putIfAbsent);
        }
        return new Login(userName, databaseName == null || databaseName.isEmpty() ? userName : databaseName, settings);
    }

    /** Parses {@code -c name=value} and {@code --name=value}. */
    private static Map<String, String> parseOptions(String options) {
        Map<String, String> settings = new LinkedHashMap<>();
        for (String word :
                OPTION_WORD.matcher(options).results().map(MatchResult::group).toList()) {
            String[] assignment =
                    word.replaceFirst("^-[c-]", "").replaceAll("\\\\(.)", "$1").split("=", 2);
            if (assignment.length == 2) {
                settings.put(assignment[0].replace('-', '_'), assignment[1]);
            } else if (!word.equals("-c")) {
                throw new WharfException(
                        SqlState.SYNTAX_ERROR, "invalid command-line argument for server process: " + word);
            }
        }
        return settings;
    }
}
