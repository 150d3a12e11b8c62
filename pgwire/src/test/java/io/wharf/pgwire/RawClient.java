package io.wharf.pgwire;

import com.ongres.scram.common.ScramFunctions;
import com.ongres.scram.common.ScramMechanism;
import com.ongres.scram.common.StringPreparation;
import io.wharf.data.format.OutputBuffer;
import java.io.BufferedInputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.SocketException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;

/** A client that sends arbitrary messages, and describes each response as its type and its most telling field. */
public final class RawClient implements Closeable {
    final Socket socket;
    final OutputBuffer pending = new OutputBuffer(0);
    /** The body of BackendKeyData. */
    byte[] cancelKey = {};

    private final DataInputStream input;

    public RawClient(int port) throws IOException {
        socket = new Socket(InetAddress.getLoopbackAddress(), port);
        socket.setSoTimeout(30_000);
        socket.setTcpNoDelay(true);
        input = new DataInputStream(new BufferedInputStream(socket.getInputStream()));
    }

    /** Queues a message; type 0 omits the type byte. A String gets a NUL, and a Character is one byte. */
    public RawClient addMessage(int type, Object... fields) {
        if (type != 0) {
            pending.writeByte(type);
        }
        int lengthOffset = pending.size();
        pending.writeInt(0);
        for (Object field : fields) {
            switch (field) {
                case String text -> pending.writeText(text + "\0");
                case Character letter -> pending.writeByte(letter);
                case Short number -> pending.writeShort(number);
                case Integer number -> pending.writeInt(number);
                default -> pending.writeBytes((byte[]) field);
            }
        }
        pending.setInt(lengthOffset, pending.size() - lengthOffset);
        return this;
    }

    /** Queues Parse and Bind of an unnamed statement without parameters. */
    public RawClient addPortal(String portalName, String sql) {
        return addMessage('P', "", sql, (short) 0).addMessage('B', portalName, "", (short) 0, (short) 0, (short) 0);
    }

    public void sendPending() throws IOException {
        socket.getOutputStream().write(pending.toByteArray());
        pending.truncate(0);
    }

    /** Sends the queued messages, and reads until the server awaits input or has closed the connection. */
    public List<String> exchangeMessages() throws IOException {
        sendPending();
        List<String> responses = new ArrayList<>();
        do {
            responses.add(readResponse());
        } while (!responses.getLast().matches("(?s)Z .|G|closed|R 1[01] .*"));
        return responses;
    }

    String readResponse() throws IOException {
        try {
            char type = (char) input.readUnsignedByte();
            byte[] body = input.readNBytes(input.readInt() - Integer.BYTES);
            String text = new String(body, StandardCharsets.ISO_8859_1);
            cancelKey = type == 'K' ? body : cancelKey;
            return type
                    + switch (type) {
                        case 'E' -> " " + text.substring(text.indexOf("\0C") + 2, text.indexOf("\0M"));
                        case 'D' -> " " + text.substring(Short.BYTES + Integer.BYTES);
                        case 'R' -> " " + body[3] + " " + text.substring(Integer.BYTES);
                        case 'C', 'S', 'Z' -> " " + text.replace('\0', ' ').strip();
                        default -> "";
                    };
        } catch (EOFException | SocketException closed) {
            return "closed";
        }
    }

    List<String> logIn(String userName, String password, String options) throws IOException {
        return logIn(userName, "", password, options);
    }

    /** Returns the responses to the last authentication message. */
    public List<String> logIn(String userName, String databaseName, String password, String options)
            throws IOException {
        addMessage(0, Startup.PROTOCOL_VERSION, "user", userName, "database", databaseName, "options", options, "")
                .exchangeMessages();
        String clientFirst = "n=,r=nonce";
        String serverFirst = addMessage('p', "SCRAM-SHA-256", clientFirst.length() + 3, encodeText("n,," + clientFirst))
                .exchangeMessages()
                .getLast()
                .substring("R 11 ".length());
        String[] attributes = serverFirst.split(",", -1);
        ScramMechanism mechanism = ScramMechanism.SCRAM_SHA_256;
        byte[] clientKey = ScramFunctions.clientKey(
                mechanism,
                ScramFunctions.saltedPassword(
                        mechanism,
                        StringPreparation.POSTGRESQL_PREPARATION,
                        password.toCharArray(),
                        Base64.getDecoder().decode(attributes[1].substring(2)),
                        Integer.parseInt(attributes[2].substring(2))));
        String clientFinal = "c=biws," + attributes[0];
        byte[] signature = ScramFunctions.clientSignature(
                mechanism,
                ScramFunctions.storedKey(mechanism, clientKey),
                String.join(",", clientFirst, serverFirst, clientFinal));
        return addMessage(
                        'p',
                        encodeText(clientFinal + ",p="
                                + Base64.getEncoder().encodeToString(ScramFunctions.clientProof(clientKey, signature))))
                .exchangeMessages();
    }

    static byte[] encodeText(String text) {
        return text.getBytes(StandardCharsets.UTF_8);
    }

    @Override
    public void close() throws IOException {
        socket.close();
    }
}
