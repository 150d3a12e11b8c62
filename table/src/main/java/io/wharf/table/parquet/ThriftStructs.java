package io.wharf.table.parquet;

import java.io.IOException;
import java.io.InputStream;
import org.apache.parquet.format.InterningProtocol;
import shaded.parquet.org.apache.thrift.TBase;
import shaded.parquet.org.apache.thrift.TException;
import shaded.parquet.org.apache.thrift.protocol.TCompactProtocol;
import shaded.parquet.org.apache.thrift.transport.TIOStreamTransport;

/** Reads Parquet's metadata with a limit. The library's own methods allocate any length that the input declares. */
public final class ThriftStructs {
    private ThriftStructs() {}

    /** Fills and returns {@code struct}. Throws if a list or string declares more than {@code maxLength} elements. */
    public static <T extends TBase<?, ?>> T readStruct(T struct, InputStream input, int maxLength) throws IOException {
        try {
            struct.read(
                    new InterningProtocol(new TCompactProtocol(new TIOStreamTransport(input), maxLength, maxLength)));
            return struct;
        } catch (TException | StackOverflowError failure) {
            // Thrift skips an unknown field recursively.
            throw new IOException("the Parquet " + struct.getClass().getSimpleName() + " is invalid", failure);
        }
    }
}
