package io.wharf.connectors.iceberg;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.util.RawValue;
import com.google.common.base.Strings;
import com.sun.net.httpserver.HttpExchange;
import io.wharf.catalog.DatabaseRecord;
import io.wharf.commit.CommitService;
import io.wharf.commit.PinnedSnapshot;
import io.wharf.commit.log.IcebergRegistry;
import io.wharf.commit.log.IcebergRegistry.Publication;
import io.wharf.commit.log.ManifestLog;
import io.wharf.commit.node.CommitEnvironment;
import io.wharf.common.WharfException;
import io.wharf.connectors.HttpResponses;
import io.wharf.data.Privilege;
import io.wharf.data.RelationDefinition;
import io.wharf.data.SchemaCatalog;
import io.wharf.data.TableDefinition;
import io.wharf.engine.access.Principal;
import io.wharf.engine.access.Securable;
import io.wharf.store.StoreUnavailableException;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.URI;
import java.net.URLDecoder;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.iceberg.rest.RESTUtil;

/** The reading endpoints of Iceberg's REST catalog protocol. A warehouse is a database, whose id is the path prefix, and a namespace is a schema. */
public final class RestCatalog {
    public static final String PATH_PREFIX = "/iceberg/v1/";

    private static final Duration MAX_SNAPSHOT_AGE = Duration.ofMinutes(1);
    private static final Pattern RESOURCE_PATH = Pattern.compile(
            "(?<prefix>[^/]+)/namespaces(?:/(?<namespace>[^/]+)(?<tables>/tables(?:/(?<table>[^/]+))?)?)?");
    private static final ObjectMapper MAPPER = new ObjectMapper();
    private static final List<String> ENDPOINTS = Stream.of(
                    "", "/{namespace}", "/{namespace}/tables", "/{namespace}/tables/{table}")
            .map("GET /v1/{prefix}/namespaces"::concat)
            .toList();

    private record Response(int status, Map<String, Object> body) {}

    private final CommitService commits;

    public RestCatalog(CommitService commits) {
        this.commits = commits;
    }

    /** Answers a GET of {@code user}, whose path begins with {@link #PATH_PREFIX}. */
    public void serveRequest(HttpExchange exchange, Principal user) throws IOException {
        Response response;
        try {
            response = createResponse(exchange.getRequestURI(), user);
        } catch (IllegalArgumentException error) {
            response = createError(
                    HttpURLConnection.HTTP_BAD_REQUEST, "BadRequestException", String.valueOf(error.getMessage()));
        } catch (WharfException | StoreUnavailableException error) {
            response = createUnavailable(String.valueOf(error.getMessage()));
        }
        HttpResponses.sendResponse(
                exchange, response.status(), "application/json", MAPPER.writeValueAsString(response.body()));
    }

    private Response createResponse(URI uri, Principal user) {
        String path = uri.getRawPath().substring(PATH_PREFIX.length());
        Map<String, String> parameters =
                Strings.isNullOrEmpty(uri.getRawQuery()) ? Map.of() : RESTUtil.decodeFormData(uri.getRawQuery());
        Matcher resource = RESOURCE_PATH.matcher(path);
        boolean isConfig = path.equals("config");
        DatabaseRecord database = commits.getTopology().getLiveDatabases().stream()
                .filter(record -> isConfig
                        ? record.name().equals(parameters.get("warehouse"))
                        : resource.matches() && record.id().equals(resource.group("prefix")))
                .filter(record ->
                        user.hasPrivilege(Securable.createForDatabase(record.id(), record.name()), Privilege.CONNECT))
                .findAny()
                .orElse(null);
        if (database == null) {
            return createError(
                    HttpURLConnection.HTTP_NOT_FOUND,
                    "NoSuchWarehouseException",
                    "the warehouse must be the name of a database to which the role may connect");
        }
        if (isConfig) {
            return createSuccess(
                    Map.of("defaults", Map.of(), "overrides", Map.of("prefix", database.id()), "endpoints", ENDPOINTS));
        }
        Map<RelationDefinition, Publication> tables = listReadableTables(database, user);
        if (resource.group("namespace") == null) {
            return createSuccess(Map.of(
                    "namespaces",
                    parameters.containsKey("parent")
                            ? List.of()
                            : tables.keySet().stream()
                                    .map(RelationDefinition::schemaName)
                                    .distinct()
                                    .sorted()
                                    .map(List::of)
                                    .toList()));
        }
        List<String> namespace = List.of(URLDecoder.decode(resource.group("namespace"), StandardCharsets.UTF_8));
        tables.keySet().removeIf(table -> !namespace.contains(table.schemaName()));
        if (resource.group("table") != null) {
            String name = URLDecoder.decode(resource.group("table"), StandardCharsets.UTF_8);
            return tables.entrySet().stream()
                    .filter(entry -> entry.getKey().name().equals(name))
                    .findAny()
                    .map(entry -> loadTable(entry.getValue()))
                    .orElseGet(() -> createError(
                            HttpURLConnection.HTTP_NOT_FOUND,
                            "NoSuchTableException",
                            "table " + name + " is not published, or the role may not read all of it"));
        }
        if (tables.isEmpty()) {
            return createError(
                    HttpURLConnection.HTTP_NOT_FOUND,
                    "NoSuchNamespaceException",
                    "schema " + namespace.getFirst() + " has no published table");
        }
        return createSuccess(
                resource.group("tables") == null
                        ? Map.of("namespace", namespace, "properties", Map.of())
                        : Map.of(
                                "identifiers",
                                tables.keySet().stream()
                                        .map(table -> Map.of("namespace", namespace, "name", table.name()))
                                        .toList()));
    }

    private Map<RelationDefinition, Publication> listReadableTables(DatabaseRecord database, Principal user) {
        Map<Long, Publication> publications = new IcebergRegistry(
                        new ManifestLog(commits.getEnvironment().store(), database.id()))
                .readPublications();
        Map<RelationDefinition, Publication> tables = new HashMap<>();
        Securable securable = Securable.createForDatabase(database.id(), database.name());
        try (PinnedSnapshot snapshot = commits.getDatabase(database).acquireSnapshot(0, true)) {
            SchemaCatalog catalog = snapshot.getState().getCatalog();
            publications.forEach((tableId, publication) -> catalog.findRelation(tableId)
                    .filter(table -> publication.enabled()
                            // ATTACH PARTITION moves the rows of a published table to its parent.
                            && !(table instanceof TableDefinition definition && definition.isPartition())
                            && user.hasPrivilege(securable.getSchema(catalog, table.schemaName()), Privilege.USAGE)
                            && user.canReadAllRows(securable.getRelation(catalog, table)))
                    .ifPresent(table -> tables.put(table, publication)));
        }
        return tables;
    }

    private Response loadTable(Publication publication) {
        CommitEnvironment environment = commits.getEnvironment();
        String key = publication.metadataKey();
        if (key == null
                || environment.clock().readMicros() - publication.currentMicros()
                        > TimeUnit.MICROSECONDS.convert(MAX_SNAPSHOT_AGE)) {
            return createUnavailable("the table has no snapshot of the last %d s: %s"
                    .formatted(
                            MAX_SNAPSHOT_AGE.toSeconds(),
                            Objects.requireNonNullElse(publication.error(), "one is being written")));
        }
        return environment
                .store()
                .getObject(key)
                .map(metadata -> createSuccess(Map.of(
                        "metadata-location",
                        environment.store().findUrl(key).orElseThrow(),
                        "metadata",
                        new RawValue(metadata.content().toStringUtf8()))))
                .orElseGet(() -> createUnavailable("the snapshot has just been replaced"));
    }

    private static Response createSuccess(Map<String, Object> body) {
        return new Response(HttpURLConnection.HTTP_OK, body);
    }

    private static Response createUnavailable(String message) {
        return createError(HttpURLConnection.HTTP_UNAVAILABLE, "ServiceUnavailableException", message);
    }

    private static Response createError(int status, String type, String message) {
        return new Response(status, Map.of("error", Map.of("code", status, "type", type, "message", message)));
    }
}
