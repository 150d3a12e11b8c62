package io.wharf.catalog;

/** What a compute node reports about its CPU. */
public enum NodeCondition {
    /** It does not serve clients yet or any more, or runs the previous release. */
    UNKNOWN,
    /** It could take over a peer's work. */
    SPARE,
    BUSY,
    /** Other programs take its cores, or its process is paused again and again. */
    SLOW
}
