package io.wharf.data;

import com.google.common.primitives.Bytes;
import java.math.BigInteger;
import java.util.Arrays;

/** An {@code inet} or {@code cidr}. {@code bitCount} is 32 or 128. */
public record NetworkAddress(BigInteger bits, int bitCount, int prefixLength) {
    public BigInteger getHostMask() {
        return BigInteger.ONE.shiftLeft(bitCount - prefixLength).subtract(BigInteger.ONE);
    }

    public NetworkAddress getNetwork() {
        return new NetworkAddress(bits.andNot(getHostMask()), bitCount, prefixLength);
    }

    public NetworkAddress withPrefixLength(int length) {
        return new NetworkAddress(bits, bitCount, length);
    }

    /** Returns whether this network contains or equals that of {@code other}. */
    public boolean containsNetwork(NetworkAddress other) {
        return prefixLength <= other.prefixLength
                && getNetwork().equals(other.withPrefixLength(prefixLength).getNetwork());
    }

    public byte[] toBytes() {
        byte[] bytes = bits.setBit(bitCount).toByteArray();
        return Arrays.copyOfRange(bytes, 1, bytes.length);
    }

    /** Returns the byte count, the network, the prefix length and the address, which sort as in PostgreSQL. This form is stored. */
    public byte[] encodeAddress() {
        return Bytes.concat(
                new byte[] {(byte) (bitCount / Byte.SIZE)},
                getNetwork().toBytes(),
                new byte[] {(byte) prefixLength},
                toBytes());
    }

    public static NetworkAddress decodeAddress(byte[] bytes) {
        int byteCount = bytes[0];
        return new NetworkAddress(
                new BigInteger(1, bytes, byteCount + 2, byteCount),
                byteCount * Byte.SIZE,
                Byte.toUnsignedInt(bytes[byteCount + 1]));
    }
}
