@NullMarked
package io.wharf.maintenance;

import org.jspecify.annotations.NullMarked;
