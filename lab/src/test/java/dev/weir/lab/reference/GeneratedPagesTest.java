package dev.weir.lab.reference;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Test;

class GeneratedPagesTest {

  @Test
  void eachPageSaysWhatTheCodeDoes() throws IOException {
    ReferenceCommand.pages()
        .forEach(
            (file, text) ->
                assertThat(file)
                    .as("It is stale, so run ./weir reference")
                    .usingCharset(UTF_8)
                    .hasContent(text));
  }
}
