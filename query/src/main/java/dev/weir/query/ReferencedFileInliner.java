package dev.weir.query;

import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/** Copies into a job file the files that it names: a schema, and the rows of lookup tables. */
final class ReferencedFileInliner {

  private ReferencedFileInliner() {}

  /** The job's text, which is unchanged if it names no file. */
  static String inline(String text, Path jobFile) throws IOException {
    if (!text.contains(EncodingSettingsParser.SCHEMA_FILE)
        && !text.contains(LookupTableSettingsParser.CSV_FILE)) {
      return text;
    }
    JobFileYamlNode file = JobFileYamlNode.parse(text);
    YamlPitfalls.check(text); // Writing the file out again would hide them.
    boolean changed =
        inline(file, EncodingSettingsParser.SCHEMA_FILE, EncodingSettingsParser.SCHEMA, jobFile);
    for (JobFileYamlNode source : SourceSettingsParser.entries(file)) {
      changed |=
          inline(
              source, EncodingSettingsParser.SCHEMA_FILE, EncodingSettingsParser.SCHEMA, jobFile);
    }
    for (JobFileYamlNode table :
        file.find(LookupTableSettingsParser.TABLES)
            .map(JobFileYamlNode::entries)
            .orElse(List.of())) {
      changed |=
          inline(table, LookupTableSettingsParser.CSV_FILE, LookupTableSettingsParser.CSV, jobFile);
      changed |=
          inline(table, EncodingSettingsParser.SCHEMA_FILE, EncodingSettingsParser.SCHEMA, jobFile);
    }
    return changed ? file.yaml() : text;
  }

  private static boolean inline(JobFileYamlNode in, String ofPath, String ofText, Path jobFile) {
    Optional<JobFileYamlNode> named = in.find(ofPath);
    if (named.isEmpty()) {
      return false;
    }
    if (in.find(ofText).isPresent()) {
      throw named.get().wrong("the job has a `%s` too. Remove one.", ofText);
    }
    try {
      in.replace(ofPath, ofText, Files.readString(jobFile.resolveSibling(named.get().text())));
      return true;
    } catch (CharacterCodingException e) {
      throw named
          .get()
          .wrong("it is not in UTF-8. Save it as that, which a spreadsheet calls CSV UTF-8.");
    } catch (IOException | InvalidPathException e) {
      throw named.get().wrong("cannot read it. Give its path from the job file's folder.");
    }
  }
}
