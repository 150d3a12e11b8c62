package io.wharf.server.cli;

import io.wharf.common.UsageException;
import picocli.CommandLine.Option;

/** The {@code --zone} of a node. */
final class ZoneOption {
    @Option(
            names = "--zone",
            paramLabel = "NAME",
            description =
                    "This node's failure domain, such as us-east-1a. Replicas and standbys spread over zones. A storage node or witness keeps the last one given.")
    private String name = "";

    /** Returns an empty string if the option is absent. */
    String getCheckedName() {
        if (!name.matches("[A-Za-z0-9._/-]{0,63}")) {
            throw new UsageException(
                    "--zone must have at most 63 letters, digits and the characters ._/-, but was \"" + name + "\"");
        }
        return name;
    }
}
