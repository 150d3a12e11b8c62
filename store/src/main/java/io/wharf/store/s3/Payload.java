package io.wharf.store.s3;

import com.google.common.io.ByteSource;
import com.google.common.io.MoreFiles;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.ContentStreamProvider;
import software.amazon.awssdk.utils.Md5Utils;

/** The body of an upload request. Its checksum is Content-MD5, which AWS and compatible servers verify alike. */
record Payload(ContentStreamProvider content, long sizeBytes) {
    static Payload fromBytes(ByteString content) {
        return new Payload(content::newInput, content.size());
    }

    static Payload fromFile(Path sourceFile, long offset, long sizeBytes) {
        ByteSource range = MoreFiles.asByteSource(sourceFile).slice(offset, sizeBytes);
        return new Payload(
                ContentStreamProvider.fromInputStreamSupplier(() -> {
                    try {
                        return range.openStream();
                    } catch (IOException e) {
                        throw new UncheckedIOException(e);
                    }
                }),
                sizeBytes);
    }

    String computeMd5() {
        try {
            return Md5Utils.md5AsBase64(content.newStream());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    RequestBody createBody() {
        return RequestBody.fromContentProvider(content, sizeBytes, "application/octet-stream");
    }
}
