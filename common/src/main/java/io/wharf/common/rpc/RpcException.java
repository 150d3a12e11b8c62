package io.wharf.common.rpc;

/** A call that ended without a response. */
public final class RpcException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public enum Reason {
        /** No process listens on the address. */
        CONNECTION_REFUSED,
        /** The connection could not be opened for another reason, or was closed. */
        CONNECTION_LOST,
        AUTHENTICATION_FAILED,
        /** The peer's release has another protocol version. */
        VERSION_MISMATCH,
        TIMEOUT,
        /** The send queue is full, or the payload exceeds {@link RpcTransport#MAX_PAYLOAD_BYTES}. */
        QUEUE_FULL,
        /** The handler threw, or the method id is not registered. */
        HANDLER_FAILED
    }

    private final Reason reason;
    private final String detail;
    private final boolean requestWritten;

    public RpcException(Reason reason, boolean requestWritten, String message) {
        super(reason + ": " + message, null, true, false);
        this.reason = reason;
        this.detail = message;
        this.requestWritten = requestWritten;
    }

    public Reason getReason() {
        return reason;
    }

    /** Returns the message without the reason. */
    public String getDetail() {
        return detail;
    }

    /** Returns false only if the server has not received the request and never will. */
    public boolean isRequestWritten() {
        return requestWritten;
    }
}
