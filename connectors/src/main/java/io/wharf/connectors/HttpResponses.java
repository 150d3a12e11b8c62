package io.wharf.connectors;

import com.sun.net.httpserver.HttpExchange;
import java.io.IOException;
import java.nio.charset.StandardCharsets;

/** Responses of a node's HTTP server. */
public final class HttpResponses {
    private HttpResponses() {}

    /** Sends {@code text} in UTF-8, and closes {@code exchange}. */
    public static void sendResponse(HttpExchange exchange, int status, String mediaType, String text)
            throws IOException {
        try (exchange) {
            byte[] body = text.getBytes(StandardCharsets.UTF_8);
            exchange.getResponseHeaders().set("Content-Type", mediaType + "; charset=utf-8");
            exchange.sendResponseHeaders(status, body.length);
            exchange.getResponseBody().write(body);
        }
    }
}
