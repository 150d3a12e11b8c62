package io.wharf.data.format;

import com.google.common.base.Preconditions;
import com.google.common.base.Splitter;
import com.google.common.net.InetAddresses;
import com.google.common.primitives.UnsignedBytes;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.NetworkAddress;
import io.wharf.data.SqlType;
import io.wharf.data.TypeKind;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The text and binary formats of inet and cidr. */
public final class NetworkFormat {
    private static final Pattern ADDRESS = Pattern.compile("([0-9a-fA-F:.]{1,45})(?:/(\\d{1,3}))?");
    private static final Pattern IPV4 = Pattern.compile("\\d{1,3}(?:\\.\\d{1,3}){0,3}");
    private static final int IPV4_BITS = 32;
    private static final int IPV6_BITS = 128;
    private static final int IPV4_FAMILY = 2;
    private static final int IPV6_FAMILY = 3;
    private static final BigInteger MAPPED_PREFIX = BigInteger.valueOf(0xFFFF);

    private NetworkFormat() {}

    /** An IPv4 cidr may omit trailing zero octets, and an inet those that its prefix length does not reach. */
    static NetworkAddress parseAddress(String text, TypeKind kind) {
        Matcher matcher = ADDRESS.matcher(text);
        try {
            Preconditions.checkArgument(matcher.matches());
            String host = matcher.group(1);
            int bitCount = host.contains(":") ? IPV6_BITS : IPV4_BITS;
            int prefixLength = matcher.group(2) == null
                    ? (kind == TypeKind.CIDR && bitCount == IPV4_BITS ? inferPrefixLength(host) : bitCount)
                    : Integer.parseInt(matcher.group(2));
            Preconditions.checkArgument(prefixLength <= bitCount);
            return checkHostBits(
                    new NetworkAddress(
                            bitCount == IPV4_BITS
                                    ? parseIpv4(host, kind == TypeKind.CIDR ? 0 : prefixLength)
                                    : parseIpv6(host),
                            bitCount,
                            prefixLength),
                    kind);
        } catch (IllegalArgumentException _) {
            throw TextFormat.createSyntaxError(kind, text);
        }
    }

    /** Returns the length of the network's class, but at least that of the octets in {@code host}. Multicast 224 alone has 4 bits. */
    private static int inferPrefixLength(String host) {
        List<String> octets = Splitter.on('.').splitToList(host);
        int firstOctet = Integer.parseInt(octets.getFirst());
        int classLength =
                firstOctet >= 240 ? 32 : firstOctet >= 224 ? 8 : firstOctet >= 192 ? 24 : firstOctet >= 128 ? 16 : 8;
        int length = Math.max(classLength, octets.size() * Byte.SIZE);
        return length == Byte.SIZE && firstOctet == 224 ? 4 : length;
    }

    private static BigInteger parseIpv4(String host, int prefixLength) {
        List<String> octets = Splitter.on('.').splitToList(host);
        Preconditions.checkArgument(IPV4.matcher(host).matches() && prefixLength / Byte.SIZE <= octets.size());
        byte[] bytes = new byte[Integer.BYTES];
        for (int index = 0; index < octets.size(); index++) {
            bytes[index] = UnsignedBytes.parseUnsignedByte(octets.get(index));
        }
        return new BigInteger(1, bytes);
    }

    /** Guava resolves no host name. It converts an IPv4-mapped address to IPv4. */
    private static BigInteger parseIpv6(String host) {
        byte[] bytes = InetAddresses.forString(host).getAddress();
        return new BigInteger(1, bytes)
                .or(bytes.length == Integer.BYTES ? MAPPED_PREFIX.shiftLeft(IPV4_BITS) : BigInteger.ZERO);
    }

    private static NetworkAddress checkHostBits(NetworkAddress address, TypeKind kind) {
        if (kind == TypeKind.CIDR && !address.equals(address.getNetwork())) {
            throw new WharfException(
                            SqlState.INVALID_TEXT_REPRESENTATION,
                            "invalid cidr value: \"%s\"".formatted(formatAddress(address, true)))
                    .withDetail("Value has bits set to right of mask.");
        }
        return address;
    }

    public static String formatAddress(NetworkAddress address, boolean showsFullPrefix) {
        return formatHost(address)
                + (showsFullPrefix || address.prefixLength() < address.bitCount() ? "/" + address.prefixLength() : "");
    }

    public static String formatHost(NetworkAddress address) {
        BigInteger bits = address.bits();
        String ipv4Prefix = address.bitCount() == IPV4_BITS
                ? ""
                : bits.shiftRight(IPV4_BITS).equals(MAPPED_PREFIX)
                        ? "::ffff:"
                        : bits.bitLength() > Short.SIZE && bits.bitLength() <= IPV4_BITS ? "::" : null;
        return ipv4Prefix == null
                ? InetAddresses.toAddrString(InetAddresses.fromIPv6BigInteger(bits))
                : ipv4Prefix + InetAddresses.toAddrString(InetAddresses.fromInteger(bits.intValue()));
    }

    static NetworkAddress readAddress(ByteBuffer input, SqlType type) {
        int family = input.get();
        int bitCount = family == IPV4_FAMILY ? IPV4_BITS : IPV6_BITS;
        int prefixLength = Byte.toUnsignedInt(input.get());
        input.get(); // the cidr flag
        if ((family != IPV4_FAMILY && family != IPV6_FAMILY)
                || prefixLength > bitCount
                || input.get() * Byte.SIZE != bitCount) {
            throw BinaryFormat.createFormatError(type);
        }
        return checkHostBits(
                new NetworkAddress(
                        new BigInteger(1, BinaryFormat.readBytes(input, bitCount / Byte.SIZE)), bitCount, prefixLength),
                type.kind());
    }

    static void writeAddress(NetworkAddress address, TypeKind kind, OutputBuffer output) {
        byte[] bytes = address.toBytes();
        output.writeByte(address.bitCount() == IPV4_BITS ? IPV4_FAMILY : IPV6_FAMILY);
        output.writeByte(address.prefixLength());
        output.writeByte(kind == TypeKind.CIDR ? 1 : 0);
        output.writeByte(bytes.length);
        output.writeBytes(bytes, 0, bytes.length);
    }
}
