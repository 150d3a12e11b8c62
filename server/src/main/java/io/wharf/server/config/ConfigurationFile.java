package io.wharf.server.config;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.deser.std.FromStringDeserializer;
import com.fasterxml.jackson.databind.exc.UnrecognizedPropertyException;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.ser.std.ToStringSerializer;
import com.fasterxml.jackson.dataformat.toml.TomlMapper;
import io.wharf.common.PrivateFiles;
import io.wharf.common.UsageException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Reads and writes the TOML configuration file. Missing keys take the values of {@code defaults.toml}. */
public final class ConfigurationFile {
    private ConfigurationFile() {}

    /** Returns the defaults if {@code file} is null. Relative paths start from the file's directory. */
    public static Configuration readConfiguration(@Nullable Path file) throws IOException {
        TomlMapper mapper = createMapper(file == null ? Path.of("") : file);
        try (InputStream defaults = ConfigurationFile.class.getResourceAsStream("defaults.toml")) {
            JsonNode tree = mapper.readTree(defaults);
            if (file != null) {
                tree = mergeTables(tree, mapper.readTree(Files.readString(file)));
            }
            JsonNode groupDefaults = tree.at("/local/group_defaults");
            tree.at("/local/groups")
                    .properties()
                    .forEach(group -> group.setValue(mergeTables(groupDefaults, group.getValue())));
            return mapper.treeToValue(tree, Configuration.class);
        } catch (JsonProcessingException exception) {
            throw new UsageException("invalid configuration in " + file + ": " + describeError(exception), exception);
        }
    }

    public static void writeConfiguration(Configuration configuration, Path file) throws IOException {
        PrivateFiles.writeFile(file, createMapper(file).writeValueAsString(configuration));
    }

    private static JsonNode mergeTables(JsonNode base, JsonNode overrides) {
        if (!base.isObject() || !overrides.isObject()) {
            return overrides;
        }
        ObjectNode merged = base.deepCopy();
        overrides.forEachEntry((key, value) -> merged.set(key, mergeTables(base.path(key), value)));
        return merged;
    }

    private static String describeError(JsonProcessingException exception) {
        if (!(exception instanceof JsonMappingException mappingError)) {
            return "line " + exception.getLocation().getLineNr() + ": " + exception.getOriginalMessage();
        }
        String key = mappingError.getPath().stream()
                .map(JsonMappingException.Reference::getFieldName)
                .filter(Objects::nonNull)
                .collect(Collectors.joining("."));
        if (exception instanceof UnrecognizedPropertyException unknownKey) {
            return "unknown key " + key + "; expected one of " + unknownKey.getKnownPropertyIds();
        }
        return (key.isEmpty() ? "" : key + ": ")
                + (exception.getCause() == null
                        ? exception.getOriginalMessage()
                        : exception.getCause().getMessage());
    }

    private static TomlMapper createMapper(Path file) {
        SimpleModule paths = new SimpleModule()
                .addSerializer(Path.class, ToStringSerializer.instance)
                .addDeserializer(Path.class, new FromStringDeserializer<>(Path.class) {
                    @Override
                    protected Path _deserialize(String text, DeserializationContext context) {
                        return file.toAbsolutePath().resolveSibling(text);
                    }
                });
        return TomlMapper.builder()
                .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
                .defaultPropertyInclusion(JsonInclude.Value.ALL_NON_NULL)
                .addModule(paths)
                .build();
    }
}
