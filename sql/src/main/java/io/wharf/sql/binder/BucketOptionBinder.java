package io.wharf.sql.binder;

import static io.wharf.sql.binder.CopyBinder.checkOption;

import com.google.common.collect.Sets;
import com.google.common.primitives.Longs;
import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import io.wharf.data.TableDefinition;
import io.wharf.sql.command.BucketOptions;
import io.wharf.sql.command.BucketOptions.Compression;
import io.wharf.sql.command.BucketOptions.Format;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Validates the options that only a COPY with a URL has. */
record BucketOptionBinder(String url, boolean isInput, Map<String, List<String>> options) {
    private static final int MAX_NAME_BYTES = 63;
    private static final Set<String> CONVERSION_OPTIONS =
            Set.of("date_order", "decimal_mark", "round_nanoseconds", "skip_column");
    private static final Set<String> INPUT_OPTIONS =
            Sets.union(CONVERSION_OPTIONS, Set.of("loaded_files", "rejected_rows", "reject_limit"));
    private static final Set<String> DELIMITED_OPTIONS =
            Set.of("delimiter", "null", "header", "quote", "escape", "force_quote", "force_not_null", "force_null");

    static final Set<String> OPTION_NAMES = Sets.union(INPUT_OPTIONS, Set.of("compression"));

    /** Returns the value of FORMAT, whose default for an export follows the extension of the URL. */
    String getFormatName() {
        return getText(
                "format",
                isInput
                        ? "auto"
                        : hasExtension("csv")
                                ? "csv"
                                : hasExtension("json|jsonl|ndjson")
                                        ? "json"
                                        : hasExtension("txt|tsv") ? "text" : "parquet");
    }

    /** {@code table} is null for an export. */
    BucketOptions bindOptions(@Nullable TableDefinition table) {
        Format format = switch (getFormatName()) {
            case "auto" -> Format.AUTO;
            case "parquet" -> Format.PARQUET;
            case "json", "jsonl", "ndjson" -> Format.JSON;
            case "csv", "text" -> Format.DELIMITED;
            default ->
                throw new WharfException(
                        SqlState.INVALID_PARAMETER_VALUE,
                        "COPY format must be parquet, json, csv or text for a URL, but was \"" + getFormatName()
                                + "\"");
        };
        checkOption(
                isInput || format != Format.AUTO,
                SqlState.INVALID_PARAMETER_VALUE,
                "format auto cannot be used with COPY TO");
        boolean ignoresErrors = "IGNORE".equals(findChoice("on_error", "stop", "ignore"));
        restrictOptions(Sets.union(INPUT_OPTIONS, Set.of("on_error")), isInput, "cannot be used with COPY TO");
        restrictOptions(
                Set.of("compression"), !isInput, "cannot be used with COPY FROM, which recognizes compressed files");
        restrictOptions(DELIMITED_OPTIONS, format == Format.DELIMITED, "requires FORMAT csv or FORMAT text");
        restrictOptions(
                CONVERSION_OPTIONS,
                format != Format.DELIMITED,
                "cannot be used with FORMAT csv or FORMAT text; omit FORMAT to match columns by name");
        restrictOptions(Set.of("rejected_rows", "reject_limit"), ignoresErrors, "requires ON_ERROR ignore");
        return new BucketOptions(
                url,
                format,
                bindCompression(format),
                bindEncoding(format),
                findChoice("date_order", "dmy", "mdy"),
                findChoice("decimal_mark", "point", "comma"),
                List.of().equals(options.get("round_nanoseconds"))
                        || "TRUE".equals(findChoice("round_nanoseconds", "true", "false")),
                options.getOrDefault("skip_column", List.of()),
                table != null && options.containsKey("loaded_files") ? getTableName("loaded_files", table) : List.of(),
                table != null && ignoresErrors ? getTableName("rejected_rows", table) : List.of(),
                ignoresErrors ? bindRejectLimit() : 0);
    }

    private Compression bindCompression(Format format) {
        String name = format == Format.PARQUET
                ? findChoice("compression", "none", "gzip", "zstd", "snappy")
                : findChoice("compression", "none", "gzip", "zstd");
        if (name != null) {
            return Compression.valueOf(name);
        }
        if (format == Format.PARQUET) {
            return Compression.SNAPPY;
        }
        return url.endsWith(".gz") ? Compression.GZIP : url.endsWith(".zst") ? Compression.ZSTD : Compression.NONE;
    }

    private String bindEncoding(Format format) {
        String name = getText("encoding", "utf8");
        if (name.matches(CopyBinder.UTF8_NAMES)) {
            return "UTF-8";
        }
        checkOption(
                format == Format.AUTO,
                SqlState.FEATURE_NOT_SUPPORTED,
                "with FORMAT and an encoding other than UTF8 is not supported");
        checkOption(
                name.matches("\\p{Alnum}[\\w-]*") && Charset.isSupported(name),
                SqlState.INVALID_PARAMETER_VALUE,
                "encoding \"" + name + "\" not recognized");
        return name;
    }

    private long bindRejectLimit() {
        Long limit = Longs.tryParse(getText("reject_limit", Long.toString(Long.MAX_VALUE)));
        checkOption(
                limit != null && limit > 0,
                SqlState.INVALID_PARAMETER_VALUE,
                "REJECT_LIMIT must be an integer greater than zero");
        return Objects.requireNonNull(limit);
    }

    /** The default is the name of {@code table} with the suffix {@code optionName}. */
    private List<String> getTableName(String optionName, TableDefinition table) {
        List<String> parts = options.getOrDefault(optionName, List.of());
        if (!parts.isEmpty()) {
            return parts;
        }
        String name = table.name() + "_" + optionName;
        checkOption(
                name.getBytes(StandardCharsets.UTF_8).length <= MAX_NAME_BYTES,
                SqlState.INVALID_NAME,
                "option %s needs a table name, because \"%s\" exceeds %d bytes"
                        .formatted(optionName, name, MAX_NAME_BYTES));
        return List.of(table.schemaName(), name);
    }

    private void restrictOptions(Set<String> names, boolean areAllowed, String problem) {
        names.forEach(name -> checkOption(
                areAllowed || !options.containsKey(name),
                SqlState.INVALID_PARAMETER_VALUE,
                name.toUpperCase(Locale.ROOT) + " " + problem));
    }

    /** Returns the value in upper case, or null if the option is absent. */
    private @Nullable String findChoice(String name, String... choices) {
        if (!options.containsKey(name)) {
            return null;
        }
        String value = getText(name, "");
        checkOption(
                List.of(choices).contains(value),
                SqlState.INVALID_PARAMETER_VALUE,
                "%s must be one of %s, but was \"%s\""
                        .formatted(name.toUpperCase(Locale.ROOT), List.of(choices), value));
        return value.toUpperCase(Locale.ROOT);
    }

    private String getText(String name, String defaultValue) {
        return CopyBinder.getText(options, name, defaultValue).toLowerCase(Locale.ROOT);
    }

    private boolean hasExtension(String pattern) {
        return url.matches("(?is).*\\.(" + pattern + ")(\\.gz|\\.zst)?");
    }
}
