package io.wharf.common;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.Set;

/** Files that only their owner may read, such as secrets. */
public final class PrivateFiles {
    private static final int SECRET_BYTES = 16;

    private PrivateFiles() {}

    public static void createDirectory(Path directory) throws IOException {
        Files.createDirectories(
                directory, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
    }

    /** Replaces {@code file} atomically and durably. */
    public static void writeFile(Path file, String content) throws IOException {
        Path temporaryFile = Files.createTempFile(file.toAbsolutePath().getParent(), ".", ".tmp");
        Files.writeString(temporaryFile, content, StandardOpenOption.WRITE, StandardOpenOption.SYNC);
        Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
    }

    /** Returns the secret in {@code file}, after writing a random one if the file does not exist. */
    public static String readOrCreateSecret(Path file) throws IOException {
        if (!Files.exists(file)) {
            byte[] secret = new byte[SECRET_BYTES];
            new SecureRandom().nextBytes(secret);
            writeFile(file, HexFormat.of().formatHex(secret) + "\n");
        }
        return readSecret(file);
    }

    public static String readSecret(Path file) throws IOException {
        Set<PosixFilePermission> permissions = Files.getPosixFilePermissions(file);
        if (permissions.contains(PosixFilePermission.GROUP_READ)
                || permissions.contains(PosixFilePermission.OTHERS_READ)) {
            throw new UsageException("other users can read the secret in " + file + "; run: chmod 600 " + file);
        }
        String secret = Files.readString(file).strip();
        if (secret.isEmpty()) {
            throw new UsageException("the secret file " + file + " is empty");
        }
        return secret;
    }
}
