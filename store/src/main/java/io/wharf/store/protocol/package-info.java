@NullMarked
package io.wharf.store.protocol;

import org.jspecify.annotations.NullMarked;
