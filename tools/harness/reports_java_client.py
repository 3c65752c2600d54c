"""A long-lived WeirClient in its own JVM, driven over standard input."""
import glob
import json
import os
import subprocess

from .scenario import require_precondition

SOURCE = r"""
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.weir.client.*;
import java.io.*;
import java.util.*;
import java.util.concurrent.*;

public class ClientDriver {
  public static void main(String[] arguments) throws Exception {
    var builder = WeirClient.builder().seeds(arguments[0]);
    if (System.getenv("WEIR_PASSWORD") != null) {
      builder.password(System.getenv("WEIR_PASSWORD"));
    }
    try (WeirClient client = builder.build()) {
      System.out.println("ready");
      var input = new BufferedReader(new InputStreamReader(System.in));
      for (String line; (line = input.readLine()) != null; ) {
        String[] words = line.split(" ");
        List<CompletableFuture<String>> replies = new ArrayList<>();
        if (words[0].equals("nodes")) {
          client.getNodeAddresses().forEach(node -> replies.add(CompletableFuture.completedFuture(node.toString())));
        }
        for (int index = 1; index < words.length; index++) {
          byte[] key = words[index].getBytes(UTF_8);
          byte[] value = (words[index] + "/1/").getBytes(UTF_8);
          CompletableFuture<String> reply = words[0].equals("put")
              ? client.put(key, value, WriteOptions.ofWriter("gateway", 1)).thenApply(Object::toString)
              : client.get(key).thenApply(result -> result.siblings().isEmpty() ? "absent" : "present");
          replies.add(reply.exceptionally(failure ->
              ((WeirException) failure.getCause()).getCode() + " " + failure.getCause().getMessage()));
        }
        System.out.println(replies.stream().map(reply -> '"' + reply.join().replace('"', ' ') + '"').toList());
      }
    }
  }
}
"""


class JavaClient:
    """A client with default settings. `seeds` is a comma-separated list of HOST:PORT."""

    def __init__(self, directory, seeds):
        source_path = directory / "ClientDriver.java"
        source_path.write_text(SOURCE)
        jars = glob.glob("lib/*.jar") or glob.glob("weir-cli/target/lib/*.jar")
        with open(directory / "client.log", "ab") as log_file:
            self.process = subprocess.Popen(
                ["java", "-Xmx128m", "-XX:TieredStopAtLevel=1", "-cp", os.pathsep.join(jars), source_path, seeds],
                stdin=subprocess.PIPE,
                stdout=subprocess.PIPE,
                stderr=log_file,
                text=True,
            )
        require_precondition(
            self.process.stdout.readline() == "ready\n",
            f"the Java client did not start: {(directory / 'client.log').read_text()[-500:]}",
        )

    def __enter__(self):
        return self

    def __exit__(self, *_exception):
        self.process.kill()
        self.process.wait()

    def execute_operation(self, operation, keys=()):
        print(operation, *keys, file=self.process.stdin, flush=True)
        return json.loads(self.process.stdout.readline())

    def put_keys(self, keys):
        """Return OK, HINTED or an error for each key."""
        return self.execute_operation("put", keys)

    def get_keys(self, keys):
        """Return present, absent or an error for each key."""
        return self.execute_operation("get", keys)

    def get_node_addresses(self):
        return sorted(self.execute_operation("nodes"))
