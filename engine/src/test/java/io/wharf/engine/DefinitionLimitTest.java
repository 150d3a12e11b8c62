package io.wharf.engine;

import org.junit.jupiter.api.Test;

class DefinitionLimitTest extends EngineTestBase {
    @Test
    void refusesOnlyLongDefinitionsAboveTheLimit() {
        String template = "CREATE VIEW v%d AS SELECT '" + "x".repeat(7 << 20) + "' AS body";
        for (int index = 0; index < 4; index++) {
            local.execute(template.formatted(index));
        }
        local.expectError(template.formatted(4), "54000");
        local.expectError("COMMENT ON TABLE accounts IS '" + "x".repeat(7 << 20) + "'", "54000");
        local.execute("CREATE VIEW short AS TABLE accounts; ALTER VIEW v1 RENAME TO renamed; DROP VIEW v0");
        local.execute(template.formatted(4));
    }
}
