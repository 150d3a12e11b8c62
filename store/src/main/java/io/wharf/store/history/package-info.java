/** Records the calls to an object store, and checks that the history of each key is linearizable. */
@NullMarked
package io.wharf.store.history;

import org.jspecify.annotations.NullMarked;
