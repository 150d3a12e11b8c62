@NullMarked
package io.wharf.store.node;

import org.jspecify.annotations.NullMarked;
