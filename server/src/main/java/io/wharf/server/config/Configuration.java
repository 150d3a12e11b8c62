package io.wharf.server.config;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.google.common.base.CharMatcher;
import com.google.common.base.Strings;
import com.google.common.net.HostAndPort;
import io.wharf.common.PrivateFiles;
import io.wharf.common.UsageException;
import io.wharf.store.protocol.ShardLayout;
import io.wharf.store.protocol.Witnesses;
import io.wharf.store.s3.S3Config;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The validated content of a configuration file. docs/reference/configuration.md describes each key. */
public record Configuration(
        @Nullable Path secretFile,
        Storage storage,
        Compute compute,
        @Nullable Tls clientTls,
        @Nullable Tls nodeTls,
        Local local,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<String, Location> locations) {
    private static final int MIN_STORAGE_NODE_COUNT = ShardLayout.REPLICA_COUNT;
    private static final int MAX_GROUP_NODE_COUNT = 100;
    /** The entry of {@link Local#groups} that describes the storage nodes. */
    public static final String STORAGE_GROUP = "storage";

    /** {@code nodes} holds the {@code host:port} of the storage nodes by index. A removed node's may be empty. */
    public record Storage(
            List<String> nodes,
            List<String> witnesses,
            long reservedMb,
            long replacementDelaySeconds,
            @Nullable S3 s3,
            @Nullable S3 dataS3) {
        public Storage {
            checkRange("reserved_mb", reservedMb, 256, Integer.MAX_VALUE);
            checkRange("replacement_delay_seconds", replacementDelaySeconds, 0, Integer.MAX_VALUE);
            if (s3 != null && !nodes.isEmpty()) {
                throw new UsageException(
                        "nodes and s3 exclude each other; data_s3 names a bucket beside storage nodes");
            }
            if (s3 != null && dataS3 != null) {
                throw new UsageException("s3 and data_s3 exclude each other");
            }
            if (!witnesses.isEmpty()
                    && (nodes.isEmpty()
                            || Set.copyOf(witnesses).size() != witnesses.size()
                            || !Collections.disjoint(nodes, witnesses))) {
                throw new UsageException(
                        "witnesses requires nodes, and addresses that differ from theirs and from each other, but was "
                                + witnesses);
            }
            List<String> addresses =
                    nodes.stream().filter(node -> !node.isEmpty()).toList();
            if (!nodes.isEmpty()
                    && (addresses.size() < MIN_STORAGE_NODE_COUNT
                            || Set.copyOf(addresses).size() != addresses.size())) {
                throw new UsageException("nodes must hold at least " + MIN_STORAGE_NODE_COUNT
                        + " addresses, all different, but was " + nodes);
            }
            checkPorts("nodes", addresses);
            checkPorts("witnesses", witnesses);
        }

        private static void checkPorts(String key, List<String> addresses) {
            for (String node : addresses) {
                if (!HostAndPort.fromString(node).hasPort()) {
                    throw new UsageException(key + " must hold host:port addresses, but has \"" + node + "\"");
                }
            }
        }

        /** Returns the addresses of the storage nodes and the witnesses by node index. */
        public Map<Integer, InetSocketAddress> resolveAddresses() {
            if (nodes.isEmpty()) {
                throw new UsageException("the configuration must set storage.nodes or storage.s3");
            }
            Map<Integer, InetSocketAddress> addresses = new TreeMap<>();
            for (int index = 0; index < nodes.size(); index++) {
                if (!nodes.get(index).isEmpty()) {
                    addresses.put(index, resolveAddress(nodes.get(index)));
                }
            }
            for (int index = 0; index < witnesses.size(); index++) {
                addresses.put(Witnesses.getNodeIndex(index), resolveAddress(witnesses.get(index)));
            }
            return addresses;
        }

        private static InetSocketAddress resolveAddress(String text) {
            HostAndPort address = HostAndPort.fromString(text);
            return new InetSocketAddress(address.getHost(), address.getPort());
        }

        /** Returns the {@code host:port} of the node with {@code index}. */
        public String getAddress(int index) {
            if (index < 0 || index >= nodes.size() || nodes.get(index).isEmpty()) {
                throw new UsageException("--index must be the position of an address in storage.nodes, from 0 to "
                        + (nodes.size() - 1) + ", but was " + index);
            }
            return nodes.get(index);
        }
    }

    /** Without a key, the credentials come from the AWS SDK's default chain. {@code endpoint} is null for AWS. */
    public record S3(
            @Nullable String bucket,
            @Nullable String keyPrefix,
            @Nullable String region,
            @Nullable URI endpoint,
            @Nullable String accessKeyId,
            @Nullable Path secretAccessKeyFile) {
        public S3 {
            if (bucket == null || region == null) {
                throw new UsageException("bucket and region must be set");
            }
            if ((accessKeyId == null) != (secretAccessKeyFile == null)) {
                throw new UsageException("access_key_id and secret_access_key_file must be set together");
            }
        }

        public S3Config readClientConfig() throws IOException {
            return new S3Config(
                    Objects.requireNonNull(bucket),
                    Objects.requireNonNullElse(keyPrefix, ""),
                    Objects.requireNonNull(region),
                    endpoint,
                    accessKeyId,
                    secretAccessKeyFile == null ? null : PrivateFiles.readSecret(secretAccessKeyFile));
        }
    }

    /** A prefix of a bucket that COPY may use, with credentials of its own. Superusers can read it, and can write it if {@code writeRoles} is set. */
    public record Location(
            String url,
            String region,
            @Nullable URI endpoint,
            String accessKeyId,
            Path secretAccessKeyFile,
            @Nullable List<String> readRoles,
            @Nullable List<String> writeRoles) {
        public Location {
            if (Stream.of(url, region, accessKeyId, secretAccessKeyFile).anyMatch(Objects::isNull)) {
                throw new UsageException("url, region, access_key_id and secret_access_key_file must be set");
            }
            var _ = BucketUrl.parseUrl(url);
        }

        public S3Config readClientConfig() throws IOException {
            return new S3(BucketUrl.parseUrl(url).bucket(), null, region, endpoint, accessKeyId, secretAccessKeyFile)
                    .readClientConfig();
        }

        /** The endpoints are not compared, since one server can have several addresses. The warehouse's keys may lack the slash after their prefix. */
        private void checkDisjoint(String name, S3 warehouse) {
            BucketUrl root = BucketUrl.parseUrl(url);
            String warehousePrefix = CharMatcher.is('/').trimFrom(Strings.nullToEmpty(warehouse.keyPrefix()));
            if (root.bucket().equalsIgnoreCase(warehouse.bucket())
                    && (root.getPrefix().startsWith(warehousePrefix) || warehousePrefix.startsWith(root.getPrefix()))) {
                throw new UsageException(
                        "locations.%s.url is %s, which overlaps the warehouse's own objects at s3://%s/%s"
                                .formatted(name, url, root.bucket(), warehousePrefix));
            }
        }
    }

    /** A size of 0 is derived from the machine. */
    public record Compute(
            int maxConnections,
            long cacheMb,
            long columnCacheMb,
            long queryMemoryMb,
            long retentionSeconds,
            long queryHistoryDays,
            long distributedScanRows) {
        public Compute {
            checkRange("max_connections", maxConnections, 1, 1_000_000);
            checkRange("cache_mb", cacheMb, 0, Integer.MAX_VALUE);
            checkRange("column_cache_mb", columnCacheMb, 0, Integer.MAX_VALUE);
            checkRange("query_memory_mb", queryMemoryMb, 0, Integer.MAX_VALUE);
            checkRange("retention_seconds", retentionSeconds, 0, Integer.MAX_VALUE);
            checkRange("query_history_days", queryHistoryDays, 1, 36_500);
            checkRange("distributed_scan_rows", distributedScanRows, 1, Long.MAX_VALUE);
        }
    }

    /** PEM files. Only TLS between nodes uses {@code authorityFile}. */
    public record Tls(
            Path certificateFile,
            Path privateKeyFile,
            @Nullable Path authorityFile) {
        public Tls {
            checkReadable("certificate_file", certificateFile);
            checkReadable("private_key_file", privateKeyFile);
        }
    }

    /** How {@code cluster start} divides one machine. */
    public record Local(
            int memoryPercent,
            boolean pinCores,
            @Nullable Integer zones,
            Group groupDefaults,
            Map<String, Group> groups) {
        public Local {
            checkRange("memory_percent", memoryPercent, 1, 100);
            if (zones != null) {
                checkRange("zones", zones, 2, 100);
            }
            groups.keySet().forEach(name -> UsageException.checkName("a group name", name));
            checkRange(
                    "groups.storage.nodes",
                    groups.getOrDefault(STORAGE_GROUP, groupDefaults).nodes(),
                    MIN_STORAGE_NODE_COUNT,
                    MAX_GROUP_NODE_COUNT);
        }

        public Group getGroup(String name) {
            return groups.getOrDefault(name, groupDefaults);
        }
    }

    /** An empty {@code cores} and a {@code heapMb} of 0 are derived from {@code weight}. */
    public record Group(int nodes, int weight, String cores, long heapMb, boolean lowPause, List<String> javaOptions) {
        public Group {
            checkRange("nodes", nodes, 0, MAX_GROUP_NODE_COUNT);
            checkRange("weight", weight, 1, 1000);
            checkRange("heap_mb", heapMb, 0, Integer.MAX_VALUE);
            if (!cores.matches("(\\d+(-\\d+)?(,\\d+(-\\d+)?)*)?")) {
                throw new UsageException("cores must be a list such as \"0-3,8\", but was \"" + cores + "\"");
            }
        }
    }

    public Configuration {
        locations.forEach((name, location) -> Stream.of(storage.s3(), storage.dataS3())
                .filter(Objects::nonNull)
                .forEach(s3 -> location.checkDisjoint(name, s3)));
        locations.forEach((name, location) -> locations.forEach((otherName, other) -> {
            BucketUrl otherRoot = BucketUrl.parseUrl(other.url());
            if (!name.equals(otherName)
                    && BucketUrl.parseUrl(location.url())
                            .containsUrl(new BucketUrl(otherRoot.bucket(), otherRoot.getPrefix()))) {
                throw new UsageException(
                        "locations.%s.url must not contain locations.%s.url".formatted(name, otherName));
            }
        }));
        if (nodeTls != null) {
            checkReadable("node_tls.authority_file", nodeTls.authorityFile());
        }
    }

    public Configuration withStorage(Path newSecretFile, List<String> storageNodes, List<String> witnesses) {
        return new Configuration(
                newSecretFile,
                new Storage(
                        storageNodes,
                        witnesses,
                        storage.reservedMb,
                        storage.replacementDelaySeconds,
                        storage.s3,
                        storage.dataS3),
                compute,
                clientTls,
                nodeTls,
                local,
                locations);
    }

    private static void checkRange(String key, long value, long min, long max) {
        if (value < min || value > max) {
            throw new UsageException(key + " must be between " + min + " and " + max + ", but was " + value);
        }
    }

    private static void checkReadable(String key, @Nullable Path file) {
        if (file == null || !Files.isReadable(file)) {
            throw new UsageException(key + " must name a readable file, but was " + file);
        }
    }
}
