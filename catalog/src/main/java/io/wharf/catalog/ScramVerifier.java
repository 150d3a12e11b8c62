package io.wharf.catalog;

import com.google.common.io.BaseEncoding;
import com.google.protobuf.ByteString;
import com.ongres.scram.common.ScramFunctions;
import com.ongres.scram.common.ScramMechanism;
import com.ongres.scram.common.StringPreparation;
import java.security.SecureRandom;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** A SCRAM-SHA-256 password verifier. */
public record ScramVerifier(ByteString salt, int iterationCount, ByteString storedKey, ByteString serverKey) {
    private static final ScramMechanism MECHANISM = ScramMechanism.SCRAM_SHA_256;
    private static final int SALT_BYTES = 16;
    private static final int ITERATION_COUNT = 4096;
    private static final BaseEncoding BASE64 = BaseEncoding.base64();
    private static final Pattern TEXT_FORM =
            Pattern.compile("SCRAM-SHA-256\\$([1-9][0-9]{0,6}):([^$:]+)\\$([^$:]{44}):([^$:]{44})");

    /** Parses PostgreSQL's text form, which psql's password command sends. Returns empty for any other text. */
    public static Optional<ScramVerifier> parseVerifier(String text) {
        Matcher matcher = TEXT_FORM.matcher(text);
        if (!matcher.matches() || !IntStream.of(2, 3, 4).allMatch(group -> BASE64.canDecode(matcher.group(group)))) {
            return Optional.empty();
        }
        return Optional.of(new ScramVerifier(
                ByteString.copyFrom(BASE64.decode(matcher.group(2))),
                Integer.parseInt(matcher.group(1)),
                ByteString.copyFrom(BASE64.decode(matcher.group(3))),
                ByteString.copyFrom(BASE64.decode(matcher.group(4)))));
    }

    /** Derives a verifier with a random salt, as PostgreSQL does by default. */
    public static ScramVerifier createFromPassword(String password) {
        byte[] salt = ScramFunctions.salt(SALT_BYTES, new SecureRandom());
        byte[] saltedPassword = ScramFunctions.saltedPassword(
                MECHANISM, StringPreparation.POSTGRESQL_PREPARATION, password.toCharArray(), salt, ITERATION_COUNT);
        byte[] storedKey = ScramFunctions.storedKey(MECHANISM, ScramFunctions.clientKey(MECHANISM, saltedPassword));
        return new ScramVerifier(
                ByteString.copyFrom(salt),
                ITERATION_COUNT,
                ByteString.copyFrom(storedKey),
                ByteString.copyFrom(ScramFunctions.serverKey(MECHANISM, saltedPassword)));
    }
}
