package io.wharf.catalog;

import com.google.common.io.BaseEncoding;
import com.google.protobuf.ByteString;
import com.ongres.scram.common.ScramFunctions;
import com.ongres.scram.common.ScramMechanism;
import com.ongres.scram.common.StringPreparation;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.Optional;
import java.util.UUID;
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

    /** The verifier of a random password, which stands in for that of a role that does not exist. */
    public static final ScramVerifier UNKNOWN_USER =
            createFromPassword(UUID.randomUUID().toString());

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
        if (isEmptyAfterNormalization(password)) {
            throw new WharfException(
                    SqlState.INVALID_PARAMETER_VALUE,
                    "the password is empty, or has only characters that SASLprep removes");
        }
        return deriveVerifier(password, ScramFunctions.salt(SALT_BYTES, new SecureRandom()), ITERATION_COUNT);
    }

    /** Checks a password that a client has sent as text. An empty one never matches. */
    public boolean matchesPassword(String password) {
        return !isEmptyAfterNormalization(password)
                && MessageDigest.isEqual(
                        storedKey.toByteArray(),
                        deriveVerifier(password, salt.toByteArray(), iterationCount)
                                .storedKey
                                .toByteArray());
    }

    private static boolean isEmptyAfterNormalization(String password) {
        try {
            var _ = StringPreparation.POSTGRESQL_PREPARATION.normalize(password.toCharArray());
            return false;
        } catch (IllegalArgumentException _) {
            return true;
        }
    }

    private static ScramVerifier deriveVerifier(String password, byte[] salt, int iterationCount) {
        byte[] saltedPassword = ScramFunctions.saltedPassword(
                MECHANISM, StringPreparation.POSTGRESQL_PREPARATION, password.toCharArray(), salt, iterationCount);
        byte[] storedKey = ScramFunctions.storedKey(MECHANISM, ScramFunctions.clientKey(MECHANISM, saltedPassword));
        return new ScramVerifier(
                ByteString.copyFrom(salt),
                iterationCount,
                ByteString.copyFrom(storedKey),
                ByteString.copyFrom(ScramFunctions.serverKey(MECHANISM, saltedPassword)));
    }
}
