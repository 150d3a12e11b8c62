package io.wharf.sql.binder;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class LegacyPatternsTest {
    @ParameterizedTest
    @ValueSource(
            strings = {
                "^[a-z0-9._-]+@[-\\w.]+$",
                "[]-a][^]-a][--/][a-]",
                "(a{2,255}|\\{1)\\\\x{2}",
                "[[:alpha:]-]{3}?",
                "[$^]*\\$+a{,3}",
                "\\x41[\\x41-\\x5a]"
            })
    void keepsAValidPattern(String pattern) {
        assertThat(LegacyPatterns.convertPattern(pattern)).isEqualTo(pattern);
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = ' ',
            value = {
                "[\\w-.] [\\w\\-.]",
                "[a-c-e] [a-c\\-e]",
                "\\x{2e}\\x{41}b \\.Ab",
                "^*a{1 (?:^)*a\\{1",
                "x(a|b){1,256} x(?:a|b){0,1}(a|b){1,255}",
                "a{300,} a{45,45}a{255,}"
            })
    void convertsEarlierSyntax(String pattern, String expected) {
        assertThat(LegacyPatterns.convertPattern(pattern)).isEqualTo(expected);
    }
}
