package io.wharf.connectors.subscription;

import com.google.common.base.Splitter;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import java.net.URLDecoder;
import java.nio.charset.StandardCharsets;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.postgresql.ds.PGSimpleDataSource;

/** Parses libpq's connection strings. Only known parameters reach the driver, some of whose own load classes. */
final class ConnectionStrings {
    private static final Pattern PARAMETER =
            Pattern.compile("\\G\\s*(\\w+)\\s*=\\s*(?:'((?:[^'\\\\]++|\\\\.)*+)'|((?:[^\\s'\\\\]++|\\\\.)*+))\\s*");
    private static final Pattern URI_FORM = Pattern.compile(
            "postgres(?:ql)?://(?:(?<user>[^:@/]*)(?::(?<password>[^@/]*))?@)?(?<host>\\[[^]]*]|[^:/?]*)(?::(?<port>\\d+))?(?:/(?<dbname>[^?]*))?(?:\\?(?<query>\\w+=[^&]*(?:&\\w+=[^&]*)*+))?");
    private static final Map<String, String> PROPERTY_NAMES = Map.of(
            "host",
            "PGHOST",
            "port",
            "PGPORT",
            "dbname",
            "PGDBNAME",
            "user",
            "user",
            "password",
            "password",
            "sslmode",
            "sslmode",
            "sslrootcert",
            "sslrootcert",
            "connect_timeout",
            "connectTimeout",
            "channel_binding",
            "channelBinding");

    private ConnectionStrings() {}

    static PGSimpleDataSource createDataSource(String text) throws SQLException {
        Map<String, String> parameters = parseParameters(text);
        if (!parameters.getOrDefault("host", "").matches("[\\w.-]+|\\[[\\p{XDigit}:.]+]")
                || !parameters.getOrDefault("port", "5432").matches("\\d{1,5}")
                || !parameters.containsKey("user")) {
            throw new WharfException(
                    SqlState.INVALID_PARAMETER_VALUE,
                    "the connection string needs one host name or address, at most one port, and a user");
        }
        PGSimpleDataSource source = new PGSimpleDataSource();
        for (Map.Entry<String, String> parameter : parameters.entrySet()) {
            String propertyName = PROPERTY_NAMES.get(parameter.getKey());
            if (propertyName != null) {
                source.setProperty(propertyName, parameter.getValue());
            } else if (!parameter.getKey().equals("application_name")) {
                throw WharfException.createUnsupported("the connection parameter " + parameter.getKey());
            }
        }
        return source;
    }

    private static Map<String, String> parseParameters(String text) {
        Map<String, String> parameters = new HashMap<>();
        Matcher uri = URI_FORM.matcher(text);
        if (uri.matches()) {
            List.of("user", "password", "host", "port", "dbname")
                    .forEach(name -> parameters.compute(name, (_, _) -> uri.group(name)));
            Optional.ofNullable(uri.group("query"))
                    .ifPresent(query -> parameters.putAll(Splitter.on('&')
                            .withKeyValueSeparator(Splitter.on('=').limit(2))
                            .split(query)));
            parameters.replaceAll((_, value) -> URLDecoder.decode(
                    value.replaceAll("%(?!\\p{XDigit}{2})", "%25").replace("+", "%2B"), StandardCharsets.UTF_8));
            return parameters;
        }
        int endIndex = 0;
        for (Matcher parameter = PARAMETER.matcher(text); parameter.find(); endIndex = parameter.end()) {
            parameters.put(
                    parameter.group(1),
                    Objects.requireNonNullElse(parameter.group(2), parameter.group(3))
                            .replaceAll("\\\\(.)", "$1"));
        }
        if (endIndex < text.length()) {
            throw new WharfException(
                    SqlState.SYNTAX_ERROR, "invalid connection string syntax at character " + (endIndex + 1));
        }
        return parameters;
    }
}
