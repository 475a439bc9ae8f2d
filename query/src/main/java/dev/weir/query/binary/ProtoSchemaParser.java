package dev.weir.query.binary;

import static java.util.stream.Collectors.toMap;

import com.google.protobuf.AnyProto;
import com.google.protobuf.ApiProto;
import com.google.protobuf.DescriptorProtos;
import com.google.protobuf.DescriptorProtos.FileDescriptorProto;
import com.google.protobuf.Descriptors.DescriptorValidationException;
import com.google.protobuf.Descriptors.FileDescriptor;
import com.google.protobuf.DurationProto;
import com.google.protobuf.EmptyProto;
import com.google.protobuf.FieldMaskProto;
import com.google.protobuf.SourceContextProto;
import com.google.protobuf.StructProto;
import com.google.protobuf.TimestampProto;
import com.google.protobuf.TypeProto;
import com.google.protobuf.WrappersProto;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Turns the texts of a .proto file and of its imports into a descriptor. */
public final class ProtoSchemaParser {

  private static final Map<String, FileDescriptor> WELL_KNOWN =
      Stream.of(
              AnyProto.getDescriptor(),
              ApiProto.getDescriptor(),
              DescriptorProtos.getDescriptor(),
              SourceContextProto.getDescriptor(),
              TypeProto.getDescriptor(),
              DurationProto.getDescriptor(),
              EmptyProto.getDescriptor(),
              FieldMaskProto.getDescriptor(),
              StructProto.getDescriptor(),
              TimestampProto.getDescriptor(),
              WrappersProto.getDescriptor())
          .collect(toMap(FileDescriptor::getName, file -> file));

  /**
   * A registry has these built in, and so gives no text for them. Most hold only options. Their
   * types become placeholders, which can be passed over and not read.
   */
  private static final List<String> BUILT_IN = List.of("google/", "confluent/", "wire/");

  private final Map<String, String> unread;
  private final Map<String, FileDescriptor> built = new HashMap<>(WELL_KNOWN);

  private ProtoSchemaParser(Map<String, String> imports) {
    unread = new HashMap<>(imports);
    unread.keySet().removeAll(WELL_KNOWN.keySet());
  }

  /**
   * Parses a file.
   *
   * @param imports the files that it imports, directly or not, by the paths that it uses for them
   */
  public static FileDescriptor parse(Map<String, String> imports, String text) {
    return new ProtoSchemaParser(imports).build("weir-event.proto", text, 0);
  }

  private FileDescriptor build(String path, String text, int depth) {
    if (depth > ProtoTokens.DEEPEST) {
      throw new IllegalArgumentException("its imports go over " + ProtoTokens.DEEPEST + " deep");
    }
    FileDescriptorProto.Builder file = ProtoFileParser.parse(text).setName(path);
    List<FileDescriptor> imports = new ArrayList<>();
    for (String imported : file.getDependencyList()) {
      if (unread.containsKey(imported)) {
        built.put(imported, build(imported, unread.remove(imported), depth + 1));
      }
      if (built.containsKey(imported)) {
        imports.add(built.get(imported));
      } else if (BUILT_IN.stream().noneMatch(imported::startsWith)) {
        throw new IllegalArgumentException("it imports " + imported + ", which is not at hand");
      }
    }
    boolean lacksImports = imports.size() < file.getDependencyCount();
    try {
      return FileDescriptor.buildFrom(
          file.build(), imports.toArray(FileDescriptor[]::new), lacksImports);
    } catch (DescriptorValidationException e) {
      throw new IllegalArgumentException(e.getMessage(), e);
    }
  }
}
