@NullMarked
package io.wharf.catalog;

import org.jspecify.annotations.NullMarked;
