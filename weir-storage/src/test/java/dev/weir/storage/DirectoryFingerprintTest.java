package dev.weir.storage;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.net.NodeDescriptor;
import dev.weir.core.net.NodeId;
import dev.weir.core.store.DirectoryEpoch;
import dev.weir.core.store.LogPosition;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

@EnabledOnOs(OS.LINUX)
class DirectoryFingerprintTest extends StoreTestBase {
  /** The name is unique, because a record replaces those of other processes with its name. */
  private static final NodeDescriptor NODE =
      new NodeDescriptor(new NodeId("n" + ProcessHandle.current().pid()), "host", 7400, "");

  private FingerprintFile file;
  private Path blobDirectory;
  private FileBlobStore blobs;
  private DirectoryEpoch first;

  @BeforeEach
  void writeKeysAndBlob() throws IOException {
    file = new FingerprintFile(fixture.directory, NODE);
    fixture.startListener = start -> DirectoryFingerprint.announceStart(file, start);
    blobDirectory = fixture.directory.resolve("blobs");
    first = startRecording();
    fixture.writeKeys(0, 3, StoreTestBase::createFirstPut);
    writeBlob("ring", 1);
  }

  @AfterEach
  void closeBlobs() throws IOException {
    blobs.close();
  }

  @Test
  void continuesLineageAcrossRestarts() throws IOException {
    assertThat(first.isContinued()).isFalse();
    for (int i = 0; i < 2; i++) {
      assertThat(restartProcess()).isEqualTo(new DirectoryEpoch(first.id(), true));
    }
  }

  @Test
  void continuesLineageAfterInterruptedStarts() throws IOException {
    fixture.restart();
    byte[] identity = Files.readAllBytes(fixture.directory.resolve("identity"));
    fixture.restart();
    Files.write(fixture.directory.resolve("identity"), identity); // It ended before this write.
    fixture.restart();
    file.createRecord();

    assertThat(restartProcess()).isEqualTo(new DirectoryEpoch(first.id(), true));
  }

  @Test
  void interruptedStartHidesNoRollback() throws IOException {
    byte[] oldIdentity = Files.readAllBytes(fixture.directory.resolve("identity"));
    restartProcess();
    Files.write(fixture.directory.resolve("identity"), oldIdentity);
    fixture.restart();

    DirectoryEpoch next = restartProcess();
    assertThat(next.isContinued()).isFalse();
    assertThat(next.lostPosition()).isNotNull();
  }

  @Test
  void breaksLineageIfTheLastCommitIsCorrupt() throws IOException {
    fixture.writeKeys(3, 4, StoreTestBase::createFirstPut);
    fixture.close();
    String value = new String(createFirstPut(3).versions().get(0).value(), ISO_8859_1);
    for (Path segment : fixture.listSegments(".log")) {
      String content = Files.readString(segment, ISO_8859_1);
      Files.writeString(segment, content.replace(value, "x".repeat(value.length())), ISO_8859_1);
    }

    assertNewLineage();
  }

  @Test
  void breaksLineageIfOnlyABlobIsRolledBack() throws IOException {
    byte[] oldContent = Files.readAllBytes(blobDirectory.resolve("ring"));
    writeBlob("ring", 2);
    Files.write(blobDirectory.resolve("ring"), oldContent);

    assertNewLineage();
  }

  @Test
  void breaksLineageIfABlobIsMissing() throws IOException {
    writeBlob("votes", 1);
    Files.delete(blobDirectory.resolve("votes"));

    assertNewLineage();
  }

  @Test
  void breaksLineageIfTheStoreIsFromAnEarlierProcess() throws IOException {
    byte[] oldIdentity = Files.readAllBytes(fixture.directory.resolve("identity"));
    restartProcess();
    Files.write(fixture.directory.resolve("identity"), oldIdentity);

    assertNewLineage();
  }

  @Test
  void reportsTheLostPositionAtEveryStartAfterARollback() throws IOException {
    byte[] oldIdentity = Files.readAllBytes(fixture.directory.resolve("identity"));
    restartProcess();
    LogPosition expected =
        fixture.loop.call(() -> completedFuture(fixture.store.getDurablePosition()));
    Files.write(fixture.directory.resolve("identity"), oldIdentity);

    for (int i = 0; i < 2; i++) {
      assertThat(restartProcess().lostPosition()).isEqualTo(expected);
    }
  }

  @Test
  void reportsNoLostPositionOfAnotherStore(@TempDir Path otherDirectory) throws Exception {
    try (var other = new StoreFixture(otherDirectory, 1)) {
      other.restart();
      try (var otherBlobs =
          FileBlobStore.open(otherDirectory.resolve("blobs"), other.loop, other.faults)) {
        assertThat(
                DirectoryFingerprint.startRecording(file, other.store, otherBlobs).lostPosition())
            .isNull();
      }
    }

    assertThat(restartProcess().lostPosition()).isNull();
  }

  @Test
  void breaksLineageWithoutARecord() throws IOException {
    Files.delete(file.resolvePath());

    assertNewLineage();
  }

  @Test
  void breaksLineageIfAnotherDirectoryHasServedAtTheAddress() throws IOException {
    new FingerprintFile(Files.createDirectory(fixture.directory.resolve("copy")), NODE)
        .createRecord();

    assertNewLineage();
  }

  @Test
  void deletesTheRecordsOfDeletedDirectories() throws IOException {
    Path otherDirectory = Files.createDirectories(fixture.directory.resolve("other/n1"));
    var other =
        new FingerprintFile(otherDirectory, new NodeDescriptor(new NodeId("n1"), "host", 7410, ""));
    other.createRecord();
    other.publishRecord();
    restartProcess();
    assertThat(other.resolvePath()).exists();

    Files.delete(otherDirectory); // An older copy may take its place.
    restartProcess();
    assertThat(other.resolvePath()).exists();

    Files.delete(otherDirectory.getParent());
    restartProcess();
    assertThat(other.resolvePath()).doesNotExist();
  }

  private void assertNewLineage() throws IOException {
    DirectoryEpoch next = restartProcess();
    assertThat(next.isContinued()).isFalse();
    assertThat(next.id()).isNotEqualTo(first.id());
  }

  private void writeBlob(String name, int content) {
    fixture.loop.call(() -> blobs.put(name, new byte[] {(byte) content}));
  }

  private DirectoryEpoch restartProcess() throws IOException {
    blobs.close();
    fixture.restart();
    return startRecording();
  }

  private DirectoryEpoch startRecording() throws IOException {
    blobs = FileBlobStore.open(blobDirectory, fixture.loop, fixture.faults);
    return DirectoryFingerprint.startRecording(file, fixture.store, blobs);
  }
}
