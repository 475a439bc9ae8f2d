package dev.weir.lab.reference;

import java.util.List;
import java.util.stream.Collectors;

/** A generated page, made block by block. */
final class MarkdownPage {
  private final StringBuilder text = new StringBuilder();

  MarkdownPage(String title, String source) {
    text.append(
        "<!-- Written by `./weir reference`. To change it, edit %s. -->\n".formatted(source));
    paragraph("# " + title);
  }

  void heading(String name) {
    paragraph("## " + name);
  }

  void paragraph(String words) {
    text.append('\n').append(words.strip()).append('\n');
  }

  /** One with no rows is left out. */
  void table(List<String> header, List<List<String>> rows) {
    if (!rows.isEmpty()) {
      paragraph(line(header) + "|---".repeat(header.size()) + "|");
      rows.forEach(row -> text.append(line(row)));
    }
  }

  private static String line(List<String> cells) {
    return cells.stream()
        .map(cell -> cell.replace("|", "\\|"))
        .collect(Collectors.joining(" | ", "| ", " |\n"));
  }

  static String code(String literal) {
    return "`" + literal + "`";
  }

  @Override
  public String toString() {
    return text.toString();
  }
}
