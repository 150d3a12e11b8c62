package io.wharf.store.s3;

import java.io.InputStream;
import java.util.Optional;
import software.amazon.awssdk.core.interceptor.Context;
import software.amazon.awssdk.core.interceptor.ExecutionAttributes;
import software.amazon.awssdk.core.interceptor.ExecutionInterceptor;
import software.amazon.awssdk.http.Abortable;

/**
 * Discards the connection on which a conditional write was refused. MinIO closes it without saying so, and in the
 * pool it would fail the next request.
 */
final class RefusalInterceptor implements ExecutionInterceptor {
    @Override
    public Optional<InputStream> modifyHttpResponseContent(
            Context.ModifyHttpResponse context, ExecutionAttributes attributes) {
        int statusCode = context.httpResponse().statusCode();
        if ((statusCode == ConditionalWriter.PRECONDITION_FAILED || statusCode == ConditionalWriter.CONFLICT)
                && context.responseBody().orElse(null) instanceof Abortable body) {
            body.abort();
            return Optional.of(InputStream.nullInputStream());
        }
        return context.responseBody();
    }
}
