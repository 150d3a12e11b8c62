# A storage outage was an internal error of a subscription

**Found by** a model-run developer.

**Symptom:** `last_error` had XX000, which `disable_on_error` does not count as transient.

**Cause:** `StoreUnavailableException` was not translated.

**Fix:** It is 57P03. A slot that is still in use (55006) is transient too.

**Cost:** None.

**Test:** `SubscriptionWorkerTest`.
