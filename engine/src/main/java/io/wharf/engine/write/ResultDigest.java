package io.wharf.engine.write;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import io.wharf.data.vector.RowBatch;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A hash of a result as the client sees it: the sum of the SHA-256 hashes of its rows. It is independent of batch boundaries. */
final class ResultDigest {
    private final boolean ordered;
    private BigInteger sum = BigInteger.ZERO;
    private long rowCount;

    /** If {@code ordered}, the hash of a row includes its index. */
    ResultDigest(boolean ordered) {
        this.ordered = ordered;
    }

    void addBatch(RowBatch batch) {
        for (int rowIndex = 0; rowIndex < batch.rowCount(); rowIndex++, rowCount++) {
            Hasher hasher = Hashing.sha256().newHasher().putLong(ordered ? rowCount : 0);
            putValue(hasher, batch.getRow(rowIndex));
            sum = sum.add(new BigInteger(1, hasher.hash().asBytes()));
        }
    }

    BigInteger getHash() {
        return sum;
    }

    private static void putValue(Hasher hasher, @Nullable Object value) {
        switch (value) {
            case null -> hasher.putInt(-1);
            case byte[] bytes -> hasher.putInt(bytes.length).putBytes(bytes);
            case List<?> elements -> {
                hasher.putInt(elements.size());
                elements.forEach(element -> putValue(hasher, element));
            }
            default -> putValue(hasher, value.toString().getBytes(StandardCharsets.UTF_8));
        }
    }
}
