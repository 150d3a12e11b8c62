@NullMarked
package io.wharf.connectors.subscription;

import org.jspecify.annotations.NullMarked;
