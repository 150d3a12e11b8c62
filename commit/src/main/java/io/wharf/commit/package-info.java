@NullMarked
package io.wharf.commit;

import org.jspecify.annotations.NullMarked;
