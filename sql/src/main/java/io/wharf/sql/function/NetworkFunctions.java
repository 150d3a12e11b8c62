package io.wharf.sql.function;

import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.NetworkAddress;
import io.wharf.data.TypeKind;
import io.wharf.data.format.NetworkFormat;
import java.util.function.BiPredicate;

/** The operators and functions of inet and cidr. */
final class NetworkFunctions {
    private NetworkFunctions() {}

    static void defineAll(Registry registry) {
        defineTest(registry, ">>=", NetworkAddress::containsNetwork);
        defineTest(registry, "<<=", (left, right) -> right.containsNetwork(left));
        defineTest(
                registry,
                ">>",
                (left, right) -> left.prefixLength() < right.prefixLength() && left.containsNetwork(right));
        defineTest(
                registry,
                "<<",
                (left, right) -> right.prefixLength() < left.prefixLength() && right.containsNetwork(left));
        defineTest(registry, "&&", (left, right) -> left.containsNetwork(right) || right.containsNetwork(left));
        registry.define("host(inet) -> text").withJava(call -> NetworkFormat.formatHost(getAddress(call)));
        registry.define("masklen(inet) -> int4")
                .withJava(call -> getAddress(call).prefixLength());
        registry.define("family(inet) -> int4")
                .withJava(call -> getAddress(call).bitCount() == Integer.SIZE ? 4 : 6);
        registry.define("network(inet) -> cidr")
                .withJava(call -> getAddress(call).getNetwork().encodeAddress());
        registry.define("broadcast(inet) -> inet").withJava(call -> {
            NetworkAddress address = getAddress(call);
            return new NetworkAddress(
                            address.bits().or(address.getHostMask()), address.bitCount(), address.prefixLength())
                    .encodeAddress();
        });
        registry.define("set_masklen(T, int4) -> T for T in inet, cidr").withJava(call -> {
            int length = call.getInt(1) == -1 ? getAddress(call).bitCount() : call.getInt(1);
            NetworkAddress address = getAddress(call).withPrefixLength(length);
            if (length < 0 || length > address.bitCount()) {
                throw new WharfException(SqlState.INVALID_PARAMETER_VALUE, "invalid mask length: " + length);
            }
            return (call.getType(0).kind() == TypeKind.CIDR ? address.getNetwork() : address).encodeAddress();
        });
    }

    private static NetworkAddress getAddress(Arguments call) {
        return NetworkAddress.decodeAddress(call.getBytes(0));
    }

    private static void defineTest(Registry registry, String symbol, BiPredicate<NetworkAddress, NetworkAddress> test) {
        registry.define(symbol + "(inet, inet) -> bool")
                .withFailureRule(FailureRule.LEAKPROOF)
                .withJava(call -> test.test(getAddress(call), NetworkAddress.decodeAddress(call.getBytes(1))));
    }
}
