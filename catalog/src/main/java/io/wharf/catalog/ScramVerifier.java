package io.wharf.catalog;

import com.google.protobuf.ByteString;
import com.ongres.scram.common.ScramFunctions;
import com.ongres.scram.common.ScramMechanism;
import com.ongres.scram.common.StringPreparation;
import java.security.SecureRandom;

/** A SCRAM-SHA-256 password verifier. */
public record ScramVerifier(ByteString salt, int iterationCount, ByteString storedKey, ByteString serverKey) {
    private static final ScramMechanism MECHANISM = ScramMechanism.SCRAM_SHA_256;
    private static final int SALT_BYTES = 16;
    private static final int ITERATION_COUNT = 4096;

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
