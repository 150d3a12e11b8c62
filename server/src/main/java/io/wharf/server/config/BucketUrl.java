package io.wharf.server.config;

import com.google.common.base.Strings;
import io.wharf.common.UsageException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** An {@code s3://} URL. The key is literal: it has no escapes or patterns. */
public record BucketUrl(String bucket, String key) {
    private static final Pattern URL = Pattern.compile("(?s)s3://([A-Za-z0-9][\\w.-]*)(?:/(.*))?");

    /** Servers and proxies that normalize paths could resolve such a key outside its prefix. */
    private static final Pattern UNSAFE_KEY = Pattern.compile("(^|/)\\.\\.?(/|$)|^/|//|[\\\\\\p{Cntrl}]");

    public static BucketUrl parseUrl(String url) {
        Matcher matcher = URL.matcher(url);
        if (!matcher.matches()
                || UNSAFE_KEY.matcher(Strings.nullToEmpty(matcher.group(2))).find()) {
            throw new UsageException(
                    "a URL must have the form s3://bucket/key, without backslashes, control characters, or segments that are empty, . or .., but was \""
                            + url + "\"");
        }
        return new BucketUrl(matcher.group(1), Strings.nullToEmpty(matcher.group(2)));
    }

    /** Returns the prefix of the keys below this URL. */
    public String getPrefix() {
        return key.isEmpty() || key.endsWith("/") ? key : key + "/";
    }

    public boolean containsUrl(BucketUrl other) {
        return bucket.equals(other.bucket) && other.key.startsWith(getPrefix());
    }

    @Override
    public String toString() {
        return "s3://" + bucket + "/" + key;
    }
}
