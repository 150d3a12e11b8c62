@NullMarked
package io.wharf.engine.statement;

import org.jspecify.annotations.NullMarked;
