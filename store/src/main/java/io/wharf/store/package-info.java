@NullMarked
package io.wharf.store;

import org.jspecify.annotations.NullMarked;
