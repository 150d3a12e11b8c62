package io.wharf.sql.function;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import java.util.List;
import org.junit.jupiter.api.Test;

class JsonCursorTest {
    private static final List<String> VALUES =
            List.of("-1.5e3", "null", "\"\"", "\"]},\\\"\"", "\"\\\\\"", "{}", "[ ]", "[[1], {\"a\": \"}\"}]");

    @Test
    void findsChildrenWhateverTheirContentAndSpacing() {
        for (String space : List.of("", " \n\t")) {
            for (List<String> pair : Lists.cartesianProduct(VALUES, VALUES)) {
                String object = String.join(
                        space, "", "{", "\"a\"", ":", pair.getFirst(), ",", "\"ab\"", ":", pair.getLast(), "}", "");
                assertThat(JsonValues.findMember(object, "a")).isEqualTo(pair.getFirst());
                assertThat(JsonValues.findMember(object, "ab")).isEqualTo(pair.getLast());
                assertThat(JsonValues.findMember(object, "")).isNull();
                assertThat(JsonValues.listChildren(
                                String.join(space, "", "[", pair.getFirst(), ",", pair.getLast(), "]")))
                        .map(JsonValues.Child::json)
                        .isEqualTo(pair);
            }
        }
    }

    @Test
    void findsNoChildOfScalarsAndEmptyContainers() {
        assertThat(VALUES.subList(0, VALUES.size() - 1))
                .allSatisfy(json -> assertThat(JsonValues.listChildren(json)).isEmpty());
    }

    @Test
    void findsTheLastOfDuplicateKeysAfterUnescaping() {
        assertThat(JsonValues.findMember("{\"a/\": 1, \"a\\/\": 2}", "a/")).isEqualTo("2");
    }
}
