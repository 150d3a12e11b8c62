package io.wharf.engine;

import io.wharf.engine.admission.WriteAdmission;
import io.wharf.engine.admission.WriteLimits;
import java.time.Duration;
import org.junit.jupiter.api.Tag;

/** The same statements on nodes that cannot hold the large inputs, and so fetch their rows by key. */
@Tag("slow")
class CatchUpWithLittleMemoryTest extends CatchUpTest {
    @Override
    WriteLimits getWriteLimits() {
        return new WriteLimits(2, Duration.ofSeconds(60), WriteAdmission.BULK_THRESHOLD_BYTES + (1 << 20));
    }
}
