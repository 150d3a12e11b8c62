@NullMarked
package io.wharf.server.subscription;

import org.jspecify.annotations.NullMarked;
