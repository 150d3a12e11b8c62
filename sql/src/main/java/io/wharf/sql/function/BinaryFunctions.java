package io.wharf.sql.function;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.primitives.Bytes;
import io.wharf.common.WharfException;
import io.wharf.data.format.Utf8;
import io.wharf.data.vector.BytesVector;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.zip.CRC32;

/** The functions of bytea: lengths, digests and encodings. */
final class BinaryFunctions {
    private static final int BASE64_LINE_LENGTH = 76;

    private BinaryFunctions() {}

    static void defineAll(Registry registry) {
        registry.define("length, octet_length(bytea) -> int4")
                .withFailureRule(FailureRule.LEAKPROOF)
                .withSql("octet_length({0})")
                .withJava(call -> call.getBytes(0).length);
        registry.define("||(bytea, bytea) -> bytea")
                .withSql("{0} || {1}")
                .withJava(call -> Bytes.concat(call.getBytes(0), call.getBytes(1)));
        registry.define("substring, substr(bytea, int4, int4?) -> bytea")
                .withFailureRule(FailureRule.POSITIVE_INTEGERS)
                .withJava(call -> {
                    byte[] bytes = call.getBytes(0);
                    int start = Math.clamp(call.getLong(1) - 1, 0, bytes.length);
                    return Arrays.copyOfRange(
                            bytes, start, Math.clamp(StringFunctions.computeSubstringEnd(call), start, bytes.length));
                });
        registry.define("md5(T) -> text for T in text, bytea")
                .withSql("md5({0})")
                .withJava(call ->
                        HexFormat.of().formatHex(computeDigest("MD5", BytesVector.unboxValue(call.getValue(0)))));
        for (int bits : new int[] {224, 256, 384, 512}) {
            registry.define("sha" + bits + "(bytea) -> bytea")
                    .withJava(call -> computeDigest("SHA-" + bits, call.getBytes(0)));
        }
        registry.define("crc32(bytea) -> int8")
                .withFailureRule(FailureRule.LEAKPROOF)
                .withJava(call -> computeCrc32(call.getBytes(0)));
        registry.define("encode(bytea, text) -> text")
                .withJava(call -> isHex(call.getText(1))
                        ? HexFormat.of().formatHex(call.getBytes(0))
                        : Base64.getMimeEncoder(BASE64_LINE_LENGTH, new byte[] {'\n'})
                                .encodeToString(call.getBytes(0)));
        registry.define("decode(text, text) -> bytea").withJava(call -> decodeText(call.getText(0), call.getText(1)));
        registry.define("convert_to(text, name) -> bytea").withJava(call -> {
            checkUtf8(call.getText(1));
            return call.getText(0).getBytes(StandardCharsets.UTF_8);
        });
        registry.define("convert_from(bytea, name) -> text").withJava(call -> {
            checkUtf8(call.getText(1));
            return Utf8.decodeText(call.getBytes(0), 0, call.getBytes(0).length);
        });
    }

    private static byte[] computeDigest(String algorithm, byte[] bytes) {
        try {
            return MessageDigest.getInstance(algorithm).digest(bytes);
        } catch (NoSuchAlgorithmException exception) {
            throw new IllegalStateException("the JDK lacks the digest " + algorithm, exception);
        }
    }

    private static long computeCrc32(byte[] bytes) {
        CRC32 checksum = new CRC32();
        checksum.update(bytes);
        return checksum.getValue();
    }

    private static boolean isHex(String format) {
        return switch (format.toLowerCase(Locale.ROOT)) {
            case "hex" -> true;
            case "base64" -> false;
            case "escape" -> throw WharfException.createUnsupported("the encoding \"escape\"");
            default -> throw Results.createInvalidParameter("unrecognized encoding: \"" + format + "\"");
        };
    }

    private static byte[] decodeText(String text, String format) {
        try {
            List<String> words =
                    Splitter.on(CharMatcher.anyOf(" \t\r\n")).omitEmptyStrings().splitToList(text);
            String digits = String.join("", words);
            boolean isHex = isHex(format);
            if (isHex ? words.stream().anyMatch(word -> word.length() % 2 != 0) : digits.length() % 4 != 0) {
                throw Results.createInvalidParameter("invalid " + format + " data: a group of digits is incomplete");
            }
            return isHex ? HexFormat.of().parseHex(digits) : Base64.getDecoder().decode(digits);
        } catch (IllegalArgumentException exception) {
            throw Results.createInvalidParameter("invalid " + format + " data: " + exception.getMessage());
        }
    }

    private static void checkUtf8(String encoding) {
        if (!encoding.replace("-", "").equalsIgnoreCase("utf8")) {
            throw WharfException.createUnsupported("the encoding \"" + encoding + "\"");
        }
    }
}
