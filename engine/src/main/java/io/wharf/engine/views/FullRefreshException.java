package io.wharf.engine.views;

/** Ends an attempt to refresh incrementally. The message is the reason that users see, so it names no value of a row. */
final class FullRefreshException extends RuntimeException {
    private static final long serialVersionUID = 1;

    FullRefreshException(String reason) {
        super(reason, null, false, false);
    }
}
