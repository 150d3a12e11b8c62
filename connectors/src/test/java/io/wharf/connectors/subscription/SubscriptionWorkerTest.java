package io.wharf.connectors.subscription;

import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.AppenderBase;
import io.wharf.store.StoreUnavailableException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.slf4j.LoggerFactory;

class SubscriptionWorkerTest {
    @Test
    void reportsAStorageOutageAsRetryable() throws Exception {
        CompletableFuture<String> firstMessage = new CompletableFuture<>();
        AppenderBase<ILoggingEvent> appender = new AppenderBase<>() {
            @Override
            protected void append(ILoggingEvent event) {
                firstMessage.complete(event.getFormattedMessage());
            }
        };
        appender.start();
        Logger logger = (Logger) LoggerFactory.getLogger(SubscriptionWorker.class);
        logger.addAppender(appender);
        Subscription definition = new Subscription("orders", "admin", "", List.of(), "", Map.of(), List.of());
        SubscriptionWorker worker = new SubscriptionWorker(
                new SubscriptionStore.Entry(1, 1, definition),
                () -> {
                    throw new StoreUnavailableException("no quorum", null);
                },
                Supplier::get);
        try {
            assertThat(firstMessage.get(1, TimeUnit.MINUTES))
                    .isEqualTo(
                            "subscription orders failed with 57P03: storage is unavailable: no quorum; Retry when a majority of the storage nodes is up.");
        } finally {
            worker.stopWorker();
            logger.detachAppender(appender);
        }
    }
}
