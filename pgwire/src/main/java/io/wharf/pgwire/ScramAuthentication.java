package io.wharf.pgwire;

import com.google.protobuf.ByteString;
import com.ongres.scram.common.ScramFunctions;
import com.ongres.scram.common.ScramMechanism;
import io.wharf.catalog.ScramVerifier;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import java.nio.charset.StandardCharsets;
import java.security.SecureRandom;
import java.util.Base64;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The server's side of SCRAM-SHA-256 (RFC 7677), without channel binding. */
final class ScramAuthentication {
    private static final ScramMechanism MECHANISM = ScramMechanism.SCRAM_SHA_256;
    private static final int AUTHENTICATION_OK = 0;
    private static final int SASL_START = 10;
    private static final int SASL_CONTINUE = 11;
    private static final int SASL_FINAL = 12;
    private static final int NONCE_LENGTH = 24;
    private static final Pattern CLIENT_FIRST =
            Pattern.compile("(?<header>[ny],,)(?<bare>n=[^,]*+,r=(?<nonce>[!-+\\--~]++)(?:,.*+)?)");
    private static final Pattern CLIENT_FINAL =
            Pattern.compile("(?<bare>c=(?<binding>[^,]*+),r=(?<nonce>[^,]*+).*),p=(?<proof>[A-Za-z0-9+/]{43}=)");
    private static final SecureRandom RANDOM = new SecureRandom();

    private ScramAuthentication() {}

    /** Throws 28P01 unless the client proves the password. An unknown user gets the same exchange and error. */
    static void authenticateUser(
            String userName, Optional<ScramVerifier> userVerifier, MessageReader reader, MessageWriter writer) {
        ScramVerifier verifier = userVerifier.orElseGet(() -> createDecoyVerifier(userName));
        exchangeMessages(SASL_START, MECHANISM.getName() + "\0\0", reader, writer);
        if (!reader.readString().equals(MECHANISM.getName())) {
            throw MessageReader.createViolation("client selected an invalid SASL authentication mechanism");
        }
        Matcher clientFirst = matchMessage(CLIENT_FIRST, reader.readText(reader.readInt()));
        String nonce = clientFirst.group("nonce") + ScramFunctions.nonce(NONCE_LENGTH, RANDOM);
        String serverFirst =
                "r=" + nonce + ",s=" + encodeBase64(verifier.salt().toByteArray()) + ",i=" + verifier.iterationCount();

        exchangeMessages(SASL_CONTINUE, serverFirst, reader, writer);
        Matcher clientFinal = matchMessage(CLIENT_FINAL, reader.readText(reader.getRemainingLength()));
        String expectedBinding = encodeBase64(clientFirst.group("header").getBytes(StandardCharsets.US_ASCII));
        if (!clientFinal.group("nonce").equals(nonce)
                || !clientFinal.group("binding").equals(expectedBinding)) {
            throw MessageReader.createViolation("SCRAM nonce or channel binding does not match");
        }
        String transcript = clientFirst.group("bare") + "," + serverFirst + "," + clientFinal.group("bare");
        byte[] proof = Base64.getDecoder().decode(clientFinal.group("proof"));
        if (!ScramFunctions.verifyClientProof(
                        MECHANISM, proof, verifier.storedKey().toByteArray(), transcript)
                || userVerifier.isEmpty()) {
            throw new WharfException(
                    SqlState.INVALID_PASSWORD, "password authentication failed for user \"" + userName + "\"");
        }
        byte[] signature =
                ScramFunctions.serverSignature(MECHANISM, verifier.serverKey().toByteArray(), transcript);
        writer.writeAuthentication(SASL_FINAL, "v=" + encodeBase64(signature));
        writer.writeAuthentication(AUTHENTICATION_OK, "");
    }

    /** The salt is stable for each name, as a real one is. */
    private static ScramVerifier createDecoyVerifier(String userName) {
        ScramVerifier template = ScramVerifier.UNKNOWN_USER;
        byte[] digest = ScramFunctions.hmac(
                MECHANISM, template.serverKey().toByteArray(), userName.getBytes(StandardCharsets.UTF_8));
        return new ScramVerifier(
                ByteString.copyFrom(digest, 0, template.salt().size()),
                template.iterationCount(),
                template.storedKey(),
                template.serverKey());
    }

    private static void exchangeMessages(int code, String data, MessageReader reader, MessageWriter writer) {
        writer.writeAuthentication(code, data);
        writer.flushMessages();
        char type = reader.readMessage(MessageReader.MAX_UNAUTHENTICATED_MESSAGE_BYTES);
        if (type != 'p') {
            throw MessageReader.createViolation("expected SASL response, got message type " + (int) type);
        }
    }

    private static Matcher matchMessage(Pattern pattern, String message) {
        Matcher matcher = pattern.matcher(message);
        if (!matcher.matches()) {
            throw MessageReader.createViolation("malformed SCRAM message");
        }
        return matcher;
    }

    private static String encodeBase64(byte[] bytes) {
        return Base64.getEncoder().encodeToString(bytes);
    }
}
