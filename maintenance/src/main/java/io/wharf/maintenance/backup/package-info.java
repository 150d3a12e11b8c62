@NullMarked
package io.wharf.maintenance.backup;

import org.jspecify.annotations.NullMarked;
