package io.wharf.bench.faults;

/** A short request as an application sees it: including its login, and its repetition after the planned end of a session. A conflict is no failure. */
record Call(Interval interval, boolean failed) {}
