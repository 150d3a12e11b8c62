@NullMarked
package io.wharf.connectors.load;

import org.jspecify.annotations.NullMarked;
