package dev.weir.ycsb;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.cli.local.Ports;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import site.ycsb.ByteIterator;
import site.ycsb.DBException;
import site.ycsb.Status;
import site.ycsb.StringByteIterator;

/** Runs the binding and the documented command against a cluster of real processes. */
class YcsbIT {
  private static final int PORT = Ports.findBasePort(3);
  private static final long TIMEOUT_SECONDS = 150;

  @TempDir static Path directory;

  @BeforeAll
  static void startCluster() throws Exception {
    runProgram(
        "../bin/weir cluster start --small --partitions 8 --base-port " + PORT,
        "--dir",
        directory.resolve("cluster").toString());
  }

  @AfterAll
  static void stopCluster() throws Exception {
    runProgram("../bin/weir cluster stop", "--dir", directory.resolve("cluster").toString());
  }

  @Test
  void commandRunsWorkloadsAndReadsIntactFields() throws Exception {
    String report =
        runProgram(
            "../benchmarks/ycsb 127.0.0.1:"
                + PORT
                + " -threads 4 -p recordcount=100 -p operationcount=300 -p dataintegrity=true");

    assertThat(report)
        .contains("load [INSERT], Return=OK, 100", "A [UPDATE], Return=OK", "B [READ], Return=OK")
        .contains("C [VERIFY], Return=OK, 300");
  }

  @Test
  void updateChangesOneFieldAndDeleteRemovesRecord() throws DBException {
    WeirBinding binding = openBinding();
    try {
      binding.insert(
          "table",
          "key",
          StringByteIterator.getByteIteratorMap(Map.of("a", "1", "b", "2", "c", "3")));
      binding.update("table", "key", StringByteIterator.getByteIteratorMap(Map.of("a", "0")));
      Map<String, ByteIterator> fields = new HashMap<>();
      assertThat(binding.read("table", "key", Set.of("a", "b"), fields)).isEqualTo(Status.OK);
      assertThat(StringByteIterator.getStringMap(fields)).isEqualTo(Map.of("a", "0", "b", "2"));

      assertThat(binding.delete("table", "key")).isEqualTo(Status.OK);
      assertThat(binding.read("table", "key", null, fields)).isEqualTo(Status.NOT_FOUND);
    } finally {
      binding.cleanup();
    }
  }

  /** Returns the output of a program that succeeded. */
  private static String runProgram(String line, String... moreArguments)
      throws IOException, InterruptedException {
    List<String> command = new ArrayList<>(List.of(line.split(" ")));
    command.addAll(List.of(moreArguments));
    Path outputFile = directory.resolve("output");
    var builder =
        new ProcessBuilder(command).redirectErrorStream(true).redirectOutput(outputFile.toFile());
    builder.environment().put("WEIR_NO_BUILD", "1");
    Process process = builder.start();
    try {
      assertThat(process.waitFor(TIMEOUT_SECONDS, TimeUnit.SECONDS)).as("%s ended", line).isTrue();
    } finally {
      process.destroyForcibly();
    }
    String output = Files.readString(outputFile);
    assertThat(process.exitValue()).as(output).isZero();
    return output;
  }

  @Test
  void insertReplacesAnUpdatedRecord() throws Exception {
    WeirBinding binding = openBinding();
    try {
      binding.insert("table", "reloaded", createFields(Map.of("a", "old", "b", "old", "c", "old")));
      binding.update("table", "reloaded", createFields(Map.of("a", "updated")));
      binding.insert("table", "reloaded", createFields(Map.of("a", "new", "b", "new")));

      Map<String, ByteIterator> fields = new HashMap<>();
      assertThat(binding.read("table", "reloaded", null, fields)).isEqualTo(Status.OK);
      assertThat(StringByteIterator.getStringMap(fields)).isEqualTo(Map.of("a", "new", "b", "new"));
      assertThat(runProgram("../bin/weir get table:reloaded --json --host 127.0.0.1:" + PORT))
          .as("the writer, without which an insert has no failover")
          .containsPattern("\"writer\" : \"");
    } finally {
      binding.cleanup();
    }
  }

  private static WeirBinding openBinding() throws DBException {
    WeirBinding binding = new WeirBinding();
    binding.getProperties().setProperty("weir.seeds", "127.0.0.1:" + PORT);
    binding.init();
    return binding;
  }

  private static Map<String, ByteIterator> createFields(Map<String, String> values) {
    return StringByteIterator.getByteIteratorMap(values);
  }
}
