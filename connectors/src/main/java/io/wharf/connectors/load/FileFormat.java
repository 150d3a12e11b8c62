package io.wharf.connectors.load;

import io.wharf.common.UsageException;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.commons.compress.compressors.bzip2.BZip2CompressorInputStream;
import org.apache.commons.io.input.ReaderInputStream;

/** The format of a file, which its first bytes identify. */
enum FileFormat {
    CSV,
    JSON_LINES,
    PARQUET;

    /** A line of a JSON lines file that has no row: a comment, or a Markdown fence. */
    static final Pattern JSON_COMMENT = Pattern.compile("\uFEFF?\\h*+(?:(?:#|//)[^\r\n]*+|```\\w*+\\h*+)");

    private static final int SIGNATURE_LENGTH = 4096;
    private static final int BUFFER_BYTES = 64 << 10;

    /** A binary Thrift field header follows the magic number, unlike in a CSV header that begins with PAR1. */
    private static final Pattern PARQUET_SIGNATURE = Pattern.compile("PAR1[^\\p{Print}\\s]");

    private static final Pattern JSON_SIGNATURE =
            Pattern.compile("\uFEFF?(?:\\s*+" + JSON_COMMENT + ")*+\\s*(?<array>\\[\\s*)?\\{\\s*[\"}]");

    private static final Map<String, String> UNSUPPORTED_FORMATS = Map.of(
            "ARROW1\0", "an Arrow IPC file",
            "\377\377\377\377", "an Arrow IPC stream",
            "Obj\1", "an Avro file",
            "PK\3\4", "a ZIP archive or a spreadsheet",
            "\320\317\021\340", "a spreadsheet",
            "7z\274\257", "a 7z archive",
            "x\234", "compressed with zlib",
            "\4\"M\030", "compressed with LZ4",
            "\377\6\0\0sNaPpY", "compressed with Snappy",
            "\3757zXZ", "compressed with xz");

    /** A data frame, or a skippable frame, with which pzstd begins. */
    private static final Pattern ZSTD_SIGNATURE = Pattern.compile("\\(\265/\375|[P-_]\\*M\030");

    /** The first block, or the end of an empty stream. */
    private static final Pattern BZIP2_SIGNATURE = Pattern.compile("BZh\\d(1AY&SY|\027rE8P\220)");

    private static final String UTF8_BYTE_ORDER_MARK = "\357\273\277";

    private static final class DecompressedInput extends BufferedInputStream {
        DecompressedInput(InputStream decompressor) {
            super(decompressor);
        }
    }

    /** Returns the content of {@code source}, which may be compressed with gzip, Zstandard or bzip2. */
    static BufferedInputStream openContent(InputStream source) throws IOException {
        BufferedInputStream input = new BufferedInputStream(source, BUFFER_BYTES);
        String signature = peekSignature(input);
        if (signature.startsWith("\37\213")) {
            return new DecompressedInput(new GzipStream(input));
        }
        if (ZSTD_SIGNATURE.matcher(signature).lookingAt()) {
            return new DecompressedInput(new ZstdFrameStream(input));
        }
        return BZIP2_SIGNATURE.matcher(signature).lookingAt()
                ? new DecompressedInput(new BZip2CompressorInputStream(input, true))
                : input;
    }

    /** {@code content} is a result of {@link #openContent}. */
    static boolean isDecompressed(BufferedInputStream content) {
        return content instanceof DecompressedInput;
    }

    static boolean isEmpty(BufferedInputStream content) throws IOException {
        return peekSignature(content).isEmpty();
    }

    /** Throws if {@code content} has another binary format. */
    static boolean isParquet(BufferedInputStream content) throws IOException {
        String signature = peekSignature(content);
        UNSUPPORTED_FORMATS.forEach((prefix, description) -> {
            if (signature.startsWith(prefix)) {
                throw new UsageException(
                        "the file is " + description
                                + "; the supported formats are Parquet, and CSV and JSON lines with optional gzip, Zstandard or bzip2");
            }
        });
        return PARQUET_SIGNATURE.matcher(signature).lookingAt();
    }

    /** Returns the JSON lines {@code content} in UTF-8. */
    static InputStream convertToUtf8(BufferedInputStream content, Charset statedEncoding) throws IOException {
        String signature = peekSignature(content);
        Charset encoding = selectJsonEncoding(signature, statedEncoding);
        if (encoding.equals(StandardCharsets.UTF_8)) {
            return content;
        }
        return matchJson(signature, StandardCharsets.UTF_8).lookingAt()
                ? new AmbiguousJsonInput(content, encoding)
                : transcodeContent(content, encoding);
    }

    /** Returns {@code content}, which has {@code encoding}, in UTF-8. */
    static InputStream transcodeContent(InputStream content, Charset encoding) throws IOException {
        return ReaderInputStream.builder()
                .setReader(new InputStreamReader(content, encoding.newDecoder()))
                .setCharset(StandardCharsets.UTF_8)
                .get();
    }

    /** The option may be meant for other files, so it does not apply to one that has UTF-8's byte-order mark, or is JSON only in UTF-8. */
    private static Charset selectJsonEncoding(String signature, Charset statedEncoding) {
        return signature.startsWith(UTF8_BYTE_ORDER_MARK)
                        || !matchJson(signature, statedEncoding).lookingAt()
                ? StandardCharsets.UTF_8
                : statedEncoding;
    }

    private static Matcher matchJson(String signature, Charset encoding) {
        return JSON_SIGNATURE.matcher(new String(signature.getBytes(StandardCharsets.ISO_8859_1), encoding));
    }

    /** Does not advance {@code input}, which may be a pipe. */
    static FileFormat detectFormat(BufferedInputStream input, Charset statedEncoding) throws IOException {
        if (isParquet(input)) {
            return PARQUET;
        }
        String signature = peekSignature(input);
        Matcher json = matchJson(signature, selectJsonEncoding(signature, statedEncoding));
        if (!json.lookingAt()) {
            for (Charset encoding : List.of(StandardCharsets.UTF_16LE, StandardCharsets.UTF_16BE)) {
                if (matchJson(signature, encoding).lookingAt()) {
                    throw new UsageException("the file has JSON lines in UTF-16; add --encoding "
                            + encoding.name().toLowerCase(Locale.ROOT));
                }
            }
            return CSV;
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
