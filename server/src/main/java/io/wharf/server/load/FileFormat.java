package io.wharf.server.load;

import io.wharf.server.UsageException;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.commons.compress.compressors.bzip2.BZip2CompressorInputStream;
import org.apache.commons.compress.compressors.gzip.GzipCompressorInputStream;

/** The format of a file, which its first bytes identify. */
enum FileFormat {
    CSV,
    JSON_LINES,
    PARQUET;

    private static final int SIGNATURE_LENGTH = 256;
    private static final int BUFFER_BYTES = 64 << 10;

    /** A binary Thrift field header follows the magic number, unlike in a CSV header that begins with PAR1. */
    private static final Pattern PARQUET_SIGNATURE = Pattern.compile("PAR1[^\\p{Print}\\s]");

    private static final Pattern JSON_SIGNATURE =
            Pattern.compile("(?:\357\273\277)?\\s*(?<array>\\[\\s*)?\\{\\s*[\"}]");

    private static final Map<String, String> UNSUPPORTED_FORMATS = Map.of(
            "ARROW1\0", "an Arrow IPC file",
            "\377\377\377\377", "an Arrow IPC stream",
            "Obj\1", "an Avro file",
            "PK\3\4", "a ZIP archive or a spreadsheet",
            "\3757zXZ", "compressed with xz");

    /** Returns the content of {@code source}, which may be compressed with gzip, Zstandard or bzip2. */
    static BufferedInputStream openContent(InputStream source) throws IOException {
        BufferedInputStream input = new BufferedInputStream(source, BUFFER_BYTES);
        String signature = peekSignature(input);
        if (signature.startsWith("\37\213")) {
            return new BufferedInputStream(GzipCompressorInputStream.builder()
                    .setInputStream(input)
                    .setDecompressConcatenated(true)
                    .get());
        }
        if (signature.startsWith("(\265/\375")) {
            return new BufferedInputStream(new ZstdFrameStream(input));
        }
        return signature.startsWith("BZh") && signature.startsWith("1AY&SY", 4)
                ? new BufferedInputStream(new BZip2CompressorInputStream(input, true))
                : input;
    }

    /** Does not advance {@code input}, which may be a pipe. */
    static FileFormat detectFormat(BufferedInputStream input) throws IOException {
        String signature = peekSignature(input);
        UNSUPPORTED_FORMATS.forEach((prefix, description) -> {
            if (signature.startsWith(prefix)) {
                throw new UsageException(
                        "the file is " + description
                                + "; the supported formats are Parquet, and CSV and JSON lines with optional gzip, Zstandard or bzip2");
            }
        });
        Matcher json = JSON_SIGNATURE.matcher(signature);
        if (!json.lookingAt()) {
            return PARQUET_SIGNATURE.matcher(signature).lookingAt() ? PARQUET : CSV;
        }
        if (json.group("array") != null) {
            throw new UsageException(
                    "the file is one JSON array, but must have one object on each line; convert it with jq -c '.[]'");
        }
        return JSON_LINES;
    }

    private static String peekSignature(BufferedInputStream input) throws IOException {
        input.mark(SIGNATURE_LENGTH);
        String signature = new String(input.readNBytes(SIGNATURE_LENGTH), StandardCharsets.ISO_8859_1);
        input.reset();
        return signature;
    }
}
