package io.wharf.table.state;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hashing;
import com.google.common.collect.Interner;
import com.google.common.collect.Interners;
import java.util.Arrays;

/** The pages of a stored deletion mask. A process has one instance for each content, which the clones of a table thus share. */
final class SharedPages {
    private static final Interner<SharedPages> INSTANCES = Interners.newWeakInterner();

    final long[][] pages;
    final long heapBytes;
    private final int hash;

    private SharedPages(long[][] pages, long heapBytes) {
        this.pages = pages;
        this.heapBytes = heapBytes;
        // Sums of these hashes tell sets of masks apart, which the linear Arrays.deepHashCode would not.
        HashStream64 stream = Hashing.xxh3_64().hashStream();
        Arrays.stream(pages).forEach(stream::putLongs);
        this.hash = stream.getAsInt();
    }

    static SharedPages internPages(long[][] pages, long heapBytes) {
        return INSTANCES.intern(new SharedPages(pages, heapBytes));
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof SharedPages shared && hash == shared.hash && Arrays.deepEquals(pages, shared.pages);
    }

    @Override
    public int hashCode() {
        return hash;
    }
}
