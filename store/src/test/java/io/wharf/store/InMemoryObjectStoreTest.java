package io.wharf.store;

class InMemoryObjectStoreTest extends ObjectStoreContract {
    @Override
    protected ObjectStore getStore() {
        return new InMemoryObjectStore();
    }
}
