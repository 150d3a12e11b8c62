package io.wharf.cluster.structure;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class DocumentationLinkTest {
    private static final Path HOME = Path.of("..").toAbsolutePath().normalize();
    private static final Pattern CODE = Pattern.compile("(?s)```.*?```");
    private static final Pattern LINK = Pattern.compile("]\\(([\\w./-]*)(?:#([\\w-]+))?\\)");
    private static final Pattern HEADING = Pattern.compile("(?m)^#+ (.*)$");

    private static List<Path> listPages() throws IOException {
        try (Stream<Path> paths = Files.walk(HOME.resolve("docs"))) {
            return paths.filter(path -> path.toString().endsWith(".md")).toList();
        }
    }

    private static String readProse(Path page) throws IOException {
        return CODE.matcher(Files.readString(page)).replaceAll("");
    }

    private static boolean hasAnchor(Path page, String anchor) throws IOException {
        return HEADING.matcher(readProse(page))
                .results()
                .map(heading -> heading.group(1).toLowerCase(Locale.ROOT))
                .anyMatch(title ->
                        title.replaceAll("[^\\w -]", "").replace(' ', '-').equals(anchor));
    }

    @Test
    void resolvesEachLinkOfTheManual() throws IOException {
        List<Path> pages = new ArrayList<>(listPages());
        pages.addAll(List.of(HOME.resolve("README.md"), HOME.resolve("CHANGELOG.md")));
        List<String> brokenLinks = new ArrayList<>();
        for (Path page : pages) {
            for (MatchResult link : LINK.matcher(readProse(page)).results().toList()) {
                Path target = link.group(1).isEmpty() ? page : page.resolveSibling(link.group(1));
                if (!Files.exists(target) || (link.group(2) != null && !hasAnchor(target, link.group(2)))) {
                    brokenLinks.add(HOME.relativize(page) + ": " + link.group());
                }
            }
        }
        assertThat(brokenLinks).isEmpty();
    }

    @Test
    void listsEachPageInTheContents() throws IOException {
        Path contents = HOME.resolve("docs/README.md");
        assertThat(LINK.matcher(readProse(contents)).results().map(link -> contents.resolveSibling(link.group(1))))
                .containsAll(listPages().stream()
                        .filter(page -> !page.equals(contents))
                        .toList());
    }
}
