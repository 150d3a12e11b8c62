package io.wharf.server.console;

import com.google.common.io.BaseEncoding;
import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.connectors.HttpResponses;
import io.wharf.connectors.iceberg.RestCatalog;
import io.wharf.connectors.subscription.SubscriptionService;
import io.wharf.engine.Engine;
import io.wharf.engine.access.Principal;
import io.wharf.engine.access.Visibility;
import io.wharf.store.StoreUnavailableException;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Serves the console and the Iceberg catalog to the roles that may connect to this node. HTTP Basic authentication sends the password
 * unencrypted, so only clients on this host are served.
 */
public final class ConsoleHandler implements HttpHandler {
    private static final String BASIC_SCHEME = "Basic ";
    private static final Duration TABLE_REFRESH_INTERVAL = Duration.ofSeconds(30);

    private final Engine engine;
    private final String groupName;
    private final ClusterSampler sampler;
    private final SubscriptionService subscriptions;
    private final RestCatalog icebergCatalog;

    public ConsoleHandler(
            Engine engine,
            String groupName,
            ClusterSampler sampler,
            SubscriptionService subscriptions,
            RestCatalog icebergCatalog) {
        this.icebergCatalog = icebergCatalog;
        this.subscriptions = subscriptions;
        this.engine = engine;
        this.groupName = groupName;
        this.sampler = sampler;
    }

    @Override
    public void handle(HttpExchange exchange) throws IOException {
        Headers headers = exchange.getResponseHeaders();
        headers.set(
                "Content-Security-Policy",
                "default-src 'none'; script-src 'self'; connect-src 'self'; style-src 'unsafe-inline'; frame-ancestors 'none'");
        headers.set("X-Content-Type-Options", "nosniff");
        headers.set("Cache-Control", "no-store");
        String path = exchange.getRequestURI().getPath();
        if (path.equals("/console.js")) {
            HttpResponses.sendResponse(exchange, HttpURLConnection.HTTP_OK, "text/javascript", ConsoleFrame.SCRIPT);
        } else if (!Set.of("/", "/history", "/subscriptions").contains(path) && !isCatalogRequest(exchange)) {
            sendError(
                    exchange,
                    HttpURLConnection.HTTP_NOT_FOUND,
                    "the paths are /, /history, /subscriptions, /health and /metrics");
        } else if (!exchange.getRequestMethod().equals("GET")) {
            headers.set("Allow", "GET");
            sendError(exchange, HttpURLConnection.HTTP_BAD_METHOD, "the console is read-only, and accepts only GET");
        } else if (!isFromThisHost(exchange)) {
            sendError(
                    exchange,
                    HttpURLConnection.HTTP_FORBIDDEN,
                    "the console serves only its own host; use an SSH tunnel or a TLS proxy on that host");
        } else {
            try {
                sendPage(exchange);
            } catch (StoreUnavailableException error) {
                sendError(exchange, HttpURLConnection.HTTP_UNAVAILABLE, error.getMessage());
            } catch (WharfException error) {
                sendError(
                        exchange,
                        error.getSqlState() == SqlState.INSUFFICIENT_PRIVILEGE
                                ? HttpURLConnection.HTTP_FORBIDDEN
                                : HttpURLConnection.HTTP_UNAVAILABLE,
                        error.getMessage());
            }
        }
    }

    private void sendPage(HttpExchange exchange) throws IOException {
        Optional<Principal> viewer = authenticateViewer(exchange);
        if (viewer.isEmpty()) {
            exchange.getResponseHeaders().set("WWW-Authenticate", "Basic realm=\"Wharf\", charset=\"UTF-8\"");
            sendError(exchange, HttpURLConnection.HTTP_UNAUTHORIZED, "log in with the name and password of a role");
            return;
        }
        if (isCatalogRequest(exchange)) {
            icebergCatalog.serveRequest(exchange, viewer.get());
            return;
        }
        Visibility visibility = new Visibility(viewer.get(), groupName);
        ClusterSample sample = sampler.getSample();
        String path = exchange.getRequestURI().getPath();
        String content = switch (path) {
            case "/history" ->
                engine.getQueryHistory()
                        .reduceRows(viewer.get(), TablesPage.HISTORY_WINDOW, TablesPage::createForHistory)
                        .renderHtml();
            case "/subscriptions" ->
                TablesPage.createForSubscriptions(subscriptions.listAllSubscriptions(visibility))
                        .renderHtml();
            default -> ConsolePage.createPage(sample, visibility).renderHtml();
        };
        String html = ConsoleFrame.renderHtml(
                sample, visibility, path.equals("/") ? ActivityRecorder.WINDOW : TABLE_REFRESH_INTERVAL, content);
        HttpResponses.sendResponse(exchange, HttpURLConnection.HTTP_OK, "text/html", html);
    }

    private Optional<Principal> authenticateViewer(HttpExchange exchange) {
        String header = exchange.getRequestHeaders().getFirst("Authorization");
        if (header == null || !header.regionMatches(true, 0, BASIC_SCHEME, 0, BASIC_SCHEME.length())) {
            return Optional.empty();
        }
        String token = header.substring(BASIC_SCHEME.length()).strip();
        if (!BaseEncoding.base64().canDecode(token)) {
            return Optional.empty();
        }
        String[] credentials = new String(BaseEncoding.base64().decode(token), StandardCharsets.UTF_8).split(":", 2);
        return credentials.length == 2
                ? attemptLogin(
                        credentials[0],
                        credentials[1],
                        exchange.getRemoteAddress().getAddress().getHostAddress())
                : Optional.empty();
    }

    /** Records the outcome in the query history. Throws 42501 if the role may not use this node's group. */
    private Optional<Principal> attemptLogin(String userName, String password, String clientAddress) {
        String recordedName = userName.replace('\0', '\uFFFD');
        try {
            Optional<Principal> viewer = engine.authenticateUser(userName, password);
            viewer.ifPresent(principal -> principal.requireGroupUsage(groupName));
            engine.recordLogin(recordedName, "", clientAddress, viewer.isPresent() ? null : SqlState.INVALID_PASSWORD);
            return viewer;
        } catch (WharfException error) {
            engine.recordLogin(recordedName, "", clientAddress, error.getSqlState());
            throw error;
        }
    }

    private static boolean isCatalogRequest(HttpExchange exchange) {
        return exchange.getRequestURI().getRawPath().startsWith(RestCatalog.PATH_PREFIX);
    }

    private static boolean isFromThisHost(HttpExchange exchange) {
        var clientAddress = exchange.getRemoteAddress().getAddress();
        return clientAddress.isLoopbackAddress()
                || clientAddress.equals(exchange.getLocalAddress().getAddress());
    }

    private static void sendError(HttpExchange exchange, int status, @Nullable String message) throws IOException {
        if (status == HttpURLConnection.HTTP_UNAVAILABLE) {
            exchange.getResponseHeaders().set("Refresh", Long.toString(ActivityRecorder.WINDOW.toSeconds()));
        }
        HttpResponses.sendResponse(exchange, status, "text/plain", message + "\n");
    }
}
