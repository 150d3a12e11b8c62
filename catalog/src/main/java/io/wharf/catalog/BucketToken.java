package io.wharf.catalog;

import io.wharf.store.ObjectStore;
import io.wharf.store.StoreUnavailableException;
import java.util.Optional;
import java.util.UUID;
import java.util.function.UnaryOperator;

/**
 * A random value that ties a data bucket to one copy of the catalog. It is replaced first in the catalog, which also keeps the previous
 * one, and then conditionally in the bucket. So of several copies of the catalog that try, only one still knows the bucket's token,
 * and no catalog knows that of an old copy of the bucket. Thread-safe.
 */
final class BucketToken {
    /** The token of a bucket that has none. */
    static final String ABSENT = "";

    private static final String CATALOG_KEY = "catalog/data-bucket-tokens";
    private static final String BUCKET_KEY = "token";

    private record Token(String value) {
        static final Token INITIAL = new Token(ABSENT);
    }

    private record Tokens(String previous, String next) {
        static final Tokens INITIAL = new Tokens(ABSENT, ABSENT);

        boolean containsToken(String token) {
            return previous.equals(token) || next.equals(token);
        }
    }

    private final JsonObjects catalogObjects;
    private final JsonObjects bucketObjects;

    BucketToken(ObjectStore logStore, ObjectStore bucketStore) {
        this.catalogObjects = new JsonObjects(logStore);
        this.bucketObjects = new JsonObjects(bucketStore);
    }

    /** Returns the bucket's token, or empty if the catalog does not know it. */
    Optional<String> findKnownToken() {
        String token = readBucketToken();
        while (!readCatalogTokens().containsToken(token)) {
            // Other processes of this cluster may have replaced it between the two reads.
            String laterToken = readBucketToken();
            if (laterToken.equals(token)) {
                return Optional.empty();
            }
            token = laterToken;
        }
        return Optional.of(token);
    }

    /** Gives the bucket a token that was drawn during the call, and returns it. Returns empty if the catalog does not know the bucket's. */
    Optional<String> replaceToken() {
        Tokens initialTokens = readCatalogTokens();
        while (true) {
            Optional<String> known = findKnownToken();
            if (known.isEmpty() || !initialTokens.containsToken(known.get())) {
                return known;
            }
            String token = known.get();
            Tokens tokens = updateValue(
                    catalogObjects,
                    CATALOG_KEY,
                    Tokens.class,
                    Tokens.INITIAL,
                    stored -> stored.next().equals(token)
                            ? new Tokens(token, UUID.randomUUID().toString())
                            : stored);
            var _ = updateValue(
                    bucketObjects,
                    BUCKET_KEY,
                    Token.class,
                    Token.INITIAL,
                    stored -> stored.value().equals(tokens.previous()) ? new Token(tokens.next()) : stored);
        }
    }

    /** Makes the catalog forget the predecessor of {@code token}, which the bucket has had. */
    void confirmToken(String token) {
        var _ = updateValue(
                catalogObjects,
                CATALOG_KEY,
                Tokens.class,
                Tokens.INITIAL,
                stored -> stored.next().equals(token) ? new Tokens(token, token) : stored);
    }

    /** Makes the catalog know the bucket's token, whatever that is. It does not undo a concurrent replacement. */
    void adoptToken() {
        while (findKnownToken().isEmpty()) {
            Tokens earlierTokens = readCatalogTokens();
            String token = readBucketToken();
            var _ = updateValue(
                    catalogObjects,
                    CATALOG_KEY,
                    Tokens.class,
                    Tokens.INITIAL,
                    stored -> stored.equals(earlierTokens) && !stored.containsToken(token)
                            ? new Tokens(token, token)
                            : stored);
        }
    }

    /** A write whose outcome is unknown is no error if it or a concurrent one has made {@code update} unnecessary. */
    private static <T> T updateValue(
            JsonObjects objects, String key, Class<T> type, T initialValue, UnaryOperator<T> update) {
        try {
            return objects.updateValue(key, type, initialValue, update);
        } catch (StoreUnavailableException error) {
            T stored = objects.readValue(key, type).orElse(initialValue);
            if (!update.apply(stored).equals(stored)) {
                throw error;
            }
            return stored;
        }
    }

    private String readBucketToken() {
        return bucketObjects
                .readValue(BUCKET_KEY, Token.class)
                .orElse(Token.INITIAL)
                .value();
    }

    private Tokens readCatalogTokens() {
        return catalogObjects.readValue(CATALOG_KEY, Tokens.class).orElse(Tokens.INITIAL);
    }
}
