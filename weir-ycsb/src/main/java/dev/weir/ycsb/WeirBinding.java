package dev.weir.ycsb;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.weir.client.ReadResult;
import dev.weir.client.WeirClient;
import dev.weir.client.WeirClientBuilder;
import dev.weir.client.WeirException;
import dev.weir.client.WriteOptions;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Properties;
import java.util.Set;
import java.util.UUID;
import java.util.Vector;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import site.ycsb.ByteArrayByteIterator;
import site.ycsb.ByteIterator;
import site.ycsb.DB;
import site.ycsb.DBException;
import site.ycsb.Status;

/**
 * Runs YCSB on the Java client; benchmarks/README.md has the command. An update is a quorum read
 * and then a write with that read's context, because it changes only some fields of the value.
 *
 * <p>YCSB creates one instance per thread. They share one client, as an application's threads
 * would.
 */
public final class WeirBinding extends DB {
  /** Guarded by the class's monitor, as is {@link #instanceCount}. */
  private static @Nullable WeirClient sharedClient;

  private static int instanceCount;

  /** Lets the client fail an insert over. YCSB ends a load thread at its first failure. */
  private final String insertWriter = UUID.randomUUID().toString();

  private long insertSequence;
  private @Nullable WeirClient client;

  @Override
  public void init() throws DBException {
    try {
      client = acquireClient(getProperties());
    } catch (WeirException | IllegalArgumentException e) {
      throw new DBException(e.getMessage(), e);
    }
  }

  @Override
  public void cleanup() {
    client = null;
    releaseClient();
  }

  @Override
  public Status read(
      String table, String key, @Nullable Set<String> fields, Map<String, ByteIterator> result) {
    return runOnRecord(
        table,
        key,
        current -> {
          FieldMap.mergeSiblings(current.siblings())
              .forEachField(
                  (name, bytes) -> {
                    if (fields == null || fields.contains(name)) {
                      result.put(name, new ByteArrayByteIterator(bytes));
                    }
                  });
          return Status.OK;
        });
  }

  @Override
  public Status update(String table, String key, Map<String, ByteIterator> values) {
    return runOnRecord(
        table,
        key,
        current ->
            writeFields(
                encodeKey(table, key),
                FieldMap.mergeSiblings(current.siblings()),
                values,
                WriteOptions.ofContext(current.context())));
  }

  /** Replaces the whole record. It reads first, because only a context covers earlier updates. */
  @Override
  public Status insert(String table, String key, Map<String, ByteIterator> values) {
    try {
      ReadResult current = getClient().get(encodeKey(table, key)).join();
      FieldMap fields = FieldMap.mergeSiblings(current.siblings());
      fields.retainFields(values.keySet());
      WriteOptions options =
          WriteOptions.ofWriter(insertWriter, ++insertSequence).withContext(current.context());
      return writeFields(encodeKey(table, key), fields, values, options);
    } catch (CompletionException e) {
      return toStatus(e);
    }
  }

  @Override
  public Status delete(String table, String key) {
    return runOnRecord(
        table,
        key,
        current -> {
          getClient()
              .delete(encodeKey(table, key), WriteOptions.ofContext(current.context()))
              .join();
          return Status.OK;
        });
  }

  /** Keys are placed by hash, so there is no key order to scan. */
  @SuppressWarnings("NonApiType") // The signature is YCSB's.
  @Override
  public Status scan(
      String table,
      String startKey,
      int recordCount,
      @Nullable Set<String> fields,
      Vector<HashMap<String, ByteIterator>> result) {
    return Status.NOT_IMPLEMENTED;
  }

  /** Reads the record, and calls {@code operation} if it exists. */
  private Status runOnRecord(String table, String key, Function<ReadResult, Status> operation) {
    try {
      ReadResult current = getClient().get(encodeKey(table, key)).join();
      return current.siblings().isEmpty() ? Status.NOT_FOUND : operation.apply(current);
    } catch (CompletionException e) {
      return toStatus(e);
    }
  }

  private Status writeFields(
      byte[] key, FieldMap fields, Map<String, ByteIterator> values, WriteOptions options) {
    values.forEach((name, value) -> fields.setField(name, value.toArray()));
    getClient().put(key, fields.toBytes(), options).join();
    return Status.OK;
  }

  /** YCSB counts each status name separately, so its report shows Weir's error codes. */
  private static Status toStatus(CompletionException failure) {
    if (failure.getCause() instanceof WeirException error) {
      return new Status(error.getCode().name(), error.getMessage());
    }
    throw failure;
  }

  private static byte[] encodeKey(String table, String key) {
    return (table + ":" + key).getBytes(UTF_8);
  }

  private WeirClient getClient() {
    return Objects.requireNonNull(client, "init has not been called");
  }

  private static synchronized WeirClient acquireClient(Properties properties) {
    if (sharedClient == null) {
      WeirClientBuilder builder =
          WeirClient.builder()
              .seeds(properties.getProperty("weir.seeds", "127.0.0.1:7400"))
              .user(System.getenv("WEIR_USER"))
              .password(System.getenv("WEIR_PASSWORD"));
      String trustFile = System.getenv("WEIR_TRUST_FILE");
      sharedClient = (trustFile == null ? builder : builder.trustFile(Path.of(trustFile))).build();
    }
    instanceCount++;
    return sharedClient;
  }

  private static synchronized void releaseClient() {
    if (--instanceCount == 0 && sharedClient != null) {
      sharedClient.close();
      sharedClient = null;
    }
  }
}
