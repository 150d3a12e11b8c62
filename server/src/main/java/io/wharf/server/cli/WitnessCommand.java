package io.wharf.server.cli;

import io.wharf.server.node.StorageProcess;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code wharf witness}. */
@Command(
        name = "witness",
        description =
                "Runs one witness in the foreground. It holds no data, and lets any two storage nodes serve without the third.")
final class WitnessCommand implements Callable<Integer> {
    @Mixin
    private NodeOptions options = new NodeOptions();

    @Mixin
    private ZoneOption zone = new ZoneOption();

    @Option(
            names = "--index",
            required = true,
            paramLabel = "N",
            description = "This witness's index in storage.witnesses, from 0. It listens on that address.")
    private int index;

    @Override
    public Integer call() throws IOException {
        String zoneName = zone.getCheckedName();
        StorageProcess.createWitness(options.readCheckedConfiguration(), index, options.directory)
                .runNode(options.createRuntime(), zoneName, false, false);
        return 0;
    }
}
