package io.wharf.bench.faults;

import io.wharf.bench.harness.Group;

/** A short request as an application sees it: including its login, and its repetition after the planned end of a session. A conflict is no failure. */
record Call(Group group, boolean isWrite, Interval interval, boolean failed) {}
