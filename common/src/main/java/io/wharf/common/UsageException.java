package io.wharf.common;

/** A problem that the operator can fix. The command line prints its message without a stack trace. */
public final class UsageException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public UsageException(String message) {
        super(message);
    }

    public UsageException(String message, Throwable cause) {
        super(message, cause);
    }

    /** Returns {@code name}, which becomes part of object keys and file names, or throws if it is not fit for that. */
    public static String checkName(String parameterName, String name) {
        if (!name.matches("[a-z][a-z0-9_-]{0,62}")) {
            throw new UsageException(
                    parameterName + " must be a lower-case letter followed by up to 62 of a-z, 0-9, _ and -, but was \""
                            + name + "\"");
        }
        return name;
    }
}
