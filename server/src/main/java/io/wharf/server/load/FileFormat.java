package io.wharf.server.load;

import io.wharf.server.UsageException;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.regex.Pattern;

/** The format of a file, which its first bytes identify. */
enum FileFormat {
    CSV,
    GZIPPED_CSV,
    PARQUET;

    private static final int SIGNATURE_LENGTH = 8;

    /** A binary Thrift field header follows the magic number, unlike in a CSV header that begins with PAR1. */
    private static final Pattern PARQUET_SIGNATURE = Pattern.compile("PAR1[^\\p{Print}\\s]");

    private static final Map<String, String> UNSUPPORTED_FORMATS = Map.of(
            "ARROW1\0", "an Arrow IPC file",
            "\377\377\377\377", "an Arrow IPC stream",
            "Obj\1", "an Avro file",
            "PK\3\4", "a ZIP archive or a spreadsheet",
            "(\265/\375", "compressed with Zstandard",
            "\3757zXZ", "compressed with xz",
            "BZh91AY", "compressed with bzip2");

    /** Does not advance {@code input}, which may be a pipe. */
    static FileFormat detectFormat(BufferedInputStream input) throws IOException {
        input.mark(SIGNATURE_LENGTH);
        String signature = new String(input.readNBytes(SIGNATURE_LENGTH), StandardCharsets.ISO_8859_1);
        input.reset();
        UNSUPPORTED_FORMATS.forEach((prefix, description) -> {
            if (signature.startsWith(prefix)) {
                throw new UsageException(
                        "the file is " + description + "; the supported formats are CSV, gzipped CSV and Parquet");
            }
        });
        if (PARQUET_SIGNATURE.matcher(signature).lookingAt()) {
            return PARQUET;
        }
        return signature.startsWith("\37\213") ? GZIPPED_CSV : CSV;
    }
}
