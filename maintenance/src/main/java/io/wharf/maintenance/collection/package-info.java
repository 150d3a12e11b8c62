@NullMarked
package io.wharf.maintenance.collection;

import org.jspecify.annotations.NullMarked;
