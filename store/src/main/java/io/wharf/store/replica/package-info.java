@NullMarked
package io.wharf.store.replica;

import org.jspecify.annotations.NullMarked;
