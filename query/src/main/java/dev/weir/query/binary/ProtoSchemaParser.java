package dev.weir.query.binary;

import com.google.protobuf.DescriptorProtos.FileDescriptorProto;
import com.google.protobuf.Descriptors.DescriptorValidationException;
import com.google.protobuf.Descriptors.FileDescriptor;
import com.google.protobuf.InvalidProtocolBufferException;
import com.squareup.wire.schema.CoreLoader;
import com.squareup.wire.schema.ErrorCollector;
import com.squareup.wire.schema.Linker;
import com.squareup.wire.schema.Loader;
import com.squareup.wire.schema.Location;
import com.squareup.wire.schema.ProtoFile;
import com.squareup.wire.schema.Schema;
import com.squareup.wire.schema.internal.SchemaEncoder;
import com.squareup.wire.schema.internal.parser.ProtoParser;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Turns the text of a .proto file into a descriptor. Google's library has no parser, so Wire's is
 * used. Wire also brings the well-known types, such as google/protobuf/timestamp.proto.
 */
final class ProtoSchemaParser implements Loader {

  private static final String MAIN = "weir-event.proto";

  private final Map<String, String> texts;
  private final Map<String, FileDescriptor> built = new HashMap<>();

  private ProtoSchemaParser(Map<String, String> texts) {
    this.texts = texts;
  }

  /**
   * Parses a file.
   *
   * @param imports the files that it imports, directly or not, by the paths that it uses for them
   */
  static FileDescriptor parse(Map<String, String> imports, String text) {
    Map<String, String> texts = new HashMap<>(imports);
    texts.put(MAIN, text);
    ProtoSchemaParser files = new ProtoSchemaParser(texts);
    Schema linked =
        new Linker(files, new ErrorCollector(), true, true).link(List.of(files.load(MAIN)));
    try {
      return files.build(linked, MAIN);
    } catch (DescriptorValidationException | InvalidProtocolBufferException e) {
      throw new IllegalArgumentException(e.getMessage(), e);
    }
  }

  private FileDescriptor build(Schema linked, String path)
      throws DescriptorValidationException, InvalidProtocolBufferException {
    if (!built.containsKey(path)) {
      byte[] encoded = new SchemaEncoder(linked).encode(linked.protoFile(path)).toByteArray();
      FileDescriptorProto file = FileDescriptorProto.parseFrom(encoded);
      List<FileDescriptor> imports = new ArrayList<>();
      for (String imported : file.getDependencyList()) {
        imports.add(build(linked, imported));
      }
      built.put(path, FileDescriptor.buildFrom(file, imports.toArray(FileDescriptor[]::new)));
    }
    return built.get(path);
  }

  @Override
  public ProtoFile load(String path) {
    if (texts.containsKey(path)) {
      return ProtoFile.Companion.get(
          ProtoParser.Companion.parse(Location.get(path), texts.get(path)));
    }
    if (!path.startsWith("google/protobuf/") && !path.startsWith("wire/")) {
      throw new IllegalArgumentException("it imports " + path + ", which is not at hand");
    }
    return CoreLoader.INSTANCE.load(path);
  }

  @Override
  public Loader withErrors(ErrorCollector errors) {
    return this;
  }
}
