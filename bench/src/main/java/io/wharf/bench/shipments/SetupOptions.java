package io.wharf.bench.shipments;

import picocli.CommandLine.Option;

/** The options that divide a run into steps, so that several clients can load its data. */
public final class SetupOptions {
    public static final String LIMITS = "--share must be from 1 to --shares, and both need --step load";

    /** What one invocation does. */
    public enum Step {
        ALL,
        CREATE,
        LOAD,
        INDEX,
        RUN
    }

    @Option(
            names = "--step",
            description = "Run one step on Wharf: CREATE, LOAD, INDEX or RUN. Give each the same --seed and sizes.")
    private Step step = Step.ALL;

    @Option(names = "--shares", description = "With --step LOAD: the number of clients that load.")
    private int shareCount = 1;

    @Option(names = "--share", description = "With --step LOAD: this client's number, from 1.")
    private int shareNumber = 1;

    public boolean isValid() {
        return shareNumber >= 1 && shareNumber <= shareCount && (shareCount == 1 || step == Step.LOAD);
    }

    public Step getStep() {
        return step;
    }

    public boolean createsTables() {
        return step == Step.ALL || step == Step.CREATE;
    }

    public boolean loadsRows() {
        return step == Step.ALL || step == Step.LOAD;
    }

    public boolean runsWorkload() {
        return step == Step.ALL || step == Step.RUN;
    }

    public int getShareIndex() {
        return shareNumber - 1;
    }

    public int getShareCount() {
        return shareCount;
    }
}
