package io.wharf.commit.log;

import io.wharf.common.SqlState;
import io.wharf.common.WharfException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Identifies one attempt to commit. It also says where to look for the outcome: only the owner of {@code epoch} can
 * apply the attempt, and only in the {@link #VERSION_WINDOW} versions after {@code startVersion}.
 */
public record TransactionId(long epoch, long startVersion, long nonce) {
    public static final int VERSION_WINDOW = 10_000;

    private static final Pattern TEXT_FORM = Pattern.compile("([0-9]{1,18})-([0-9]{1,18})-([0-9a-f]{1,16})");

    /** Parses the form that {@link #toString} returns, or throws 22P02. */
    public static TransactionId parseId(String text) {
        Matcher matcher = TEXT_FORM.matcher(text);
        if (!matcher.matches()) {
            throw new WharfException(
                    SqlState.INVALID_TEXT_REPRESENTATION, "invalid transaction id \"%s\"".formatted(text));
        }
        return new TransactionId(
                Long.parseLong(matcher.group(1)),
                Long.parseLong(matcher.group(2)),
                Long.parseUnsignedLong(matcher.group(3), 16));
    }

    @Override
    public String toString() {
        return epoch + "-" + startVersion + "-" + Long.toHexString(nonce);
    }
}
