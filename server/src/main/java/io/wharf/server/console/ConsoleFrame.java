package io.wharf.server.console;

import com.google.common.io.Resources;
import com.google.common.net.HostAndPort;
import com.samskivert.mustache.Mustache;
import com.samskivert.mustache.Template;
import io.wharf.catalog.NodeRecord;
import io.wharf.engine.access.Visibility;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The header and the styles around the HTML {@code content}. */
record ConsoleFrame(String userName, Instant time, long refreshSeconds, List<Peer> peers, String content) {
    static final String SCRIPT = readResource("console.js");
    private static final Template TEMPLATE = compileTemplate("frame.html");

    static String renderHtml(ClusterSample sample, Visibility visibility, Duration refreshInterval, String content) {
        Map<String, String> urls = new TreeMap<>();
        for (NodeRecord node : sample.topology().nodes().values()) {
            NodeReport report = sample.reports().get(node.getNodeId());
            if (report != null && report.httpPort() != 0 && visibility.showsNodes(node.getGroupName())) {
                urls.put(
                        node.getNodeId(),
                        "http://" + HostAndPort.fromParts(node.address().host(), report.httpPort()) + "/");
            }
        }
        return TEMPLATE.execute(new ConsoleFrame(
                visibility.viewer().getRoleName(),
                sample.time().truncatedTo(ChronoUnit.SECONDS),
                refreshInterval.toSeconds(),
                urls.entrySet().stream()
                        .map(url -> new Peer(url.getKey(), url.getValue()))
                        .toList(),
                content));
    }

    record Peer(String nodeId, String url) {}

    static Template compileTemplate(String name) {
        return Mustache.compiler().compile(readResource(name));
    }

    private static String readResource(String name) {
        try {
            return Resources.toString(Resources.getResource(ConsoleFrame.class, name), StandardCharsets.UTF_8);
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }
}
