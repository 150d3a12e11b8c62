package io.wharf.server.cli;

import io.wharf.server.node.StorageProcess;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code wharf storage}. */
@Command(name = "storage", description = "Runs one storage node in the foreground.")
final class StorageCommand implements Callable<Integer> {
    @Mixin
    private NodeOptions options = new NodeOptions();

    @Mixin
    private ZoneOption zone = new ZoneOption();

    @Option(
            names = "--index",
            required = true,
            paramLabel = "N",
            description = "This node's index in storage.nodes, from 0. It listens on that address.")
    private int index;

    @Option(
            names = "--format",
            description =
                    "Prepare the directory for a new cluster, and exit. Never use it for a node that is added or replaces a lost one.")
    private boolean format;

    @Option(
            names = "--trust-disk",
            description =
                    "Vote with only one peer, on your word that this disk has lost no write. For when two nodes failed together and one is gone.")
    private boolean trustDisk;

    @Option(
            names = "--accept-data-loss",
            description =
                    "If this disk and a peer's are both empty or old, copy from the third node alone. Writes that it had missed are lost.")
    private boolean acceptDataLoss;

    @Override
    public Integer call() throws IOException {
        String zoneName = zone.getCheckedName();
        StorageProcess process = StorageProcess.createStorageNode(
                format ? options.readConfiguration() : options.readCheckedConfiguration(), index, options.directory);
        if (format) {
            process.formatDirectory();
        } else {

            process.runNode(options.createRuntime(), zoneName, trustDisk, acceptDataLoss);
        }
        return 0;
    }
}
