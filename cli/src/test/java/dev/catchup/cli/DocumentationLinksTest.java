package dev.catchup.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.catchup.core.report.Reason;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Checks that the relative links of the manual name existing files and headings. */
class DocumentationLinksTest {
  private static final Path ROOT = Path.of("..");
  private static final Pattern CODE_BLOCK = Pattern.compile("(?s)```.*?```");
  private static final Pattern RELATIVE_LINK =
      Pattern.compile("]\\((?!https?:)([^)#]*)(?:#([^)]*))?\\)");
  private static final Pattern HEADING = Pattern.compile("(?m)^#+ (.*)$");

  @Test
  void resolvesEveryLinkOfTheManual() throws IOException {
    List<Path> pages =
        new ArrayList<>(List.of(ROOT.resolve("README.md"), ROOT.resolve("CHANGELOG.md")));
    try (Stream<Path> files = Files.walk(ROOT.resolve("docs"))) {
      files.filter(file -> file.toString().endsWith(".md")).forEach(pages::add);
    }
    List<String> brokenLinks = new ArrayList<>();
    for (Path page : pages) {
      listBrokenLinks(page).forEach(link -> brokenLinks.add(page + ": " + link));
    }

    assertThat(pages).contains(ROOT.resolve("docs/runbook.md"));
    assertThat(brokenLinks).isEmpty();
  }

  /** The alert rules link to these sections, and build an anchor from the reason. */
  @Test
  void hasRunbookSectionForEveryAlert() throws IOException {
    assertThat(listAnchors(ROOT.resolve("docs/runbook.md")))
        .contains("missing", "lagging", "unknown", "nodes")
        .containsAll(
            Stream.of(Reason.values())
                .map(reason -> reason.name().toLowerCase(Locale.ROOT))
                .toList());
  }

  @Test
  void reportsAbsentFileAndAbsentHeading(@TempDir Path directory) throws IOException {
    Path page =
        Files.writeString(
            directory.resolve("page.md"),
            "# Latency (P5)\n[a](#latency-p5) [b](absent.md) [c](page.md#absent)\n");

    assertThat(listBrokenLinks(page)).containsExactly("](absent.md)", "](page.md#absent)");
  }

  private static List<String> listBrokenLinks(Path page) throws IOException {
    List<String> brokenLinks = new ArrayList<>();
    for (var link : RELATIVE_LINK.matcher(readProse(page)).results().toList()) {
      Path target = link.group(1).isEmpty() ? page : page.resolveSibling(link.group(1));
      String anchor = link.group(2);
      if (!Files.exists(target) || (anchor != null && !listAnchors(target).contains(anchor))) {
        brokenLinks.add(link.group());
      }
    }
    return brokenLinks;
  }

  /** Returns the anchors that GitHub derives from the headings of {@code page}. */
  private static List<String> listAnchors(Path page) throws IOException {
    return HEADING
        .matcher(readProse(page))
        .results()
        .map(heading -> heading.group(1).toLowerCase(Locale.ROOT))
        .map(title -> title.replaceAll("[^\\w -]", "").replace(' ', '-'))
        .toList();
  }

  private static String readProse(Path page) throws IOException {
    return CODE_BLOCK.matcher(Files.readString(page)).replaceAll("");
  }
}
