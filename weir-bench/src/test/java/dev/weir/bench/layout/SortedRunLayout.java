package dev.weir.bench.layout;

import dev.weir.core.store.KeyEntry;
import dev.weir.core.store.KeyRange;
import dev.weir.core.version.Key;
import dev.weir.core.version.KeyState;
import dev.weir.storage.io.DiskFaults;
import dev.weir.storage.log.Addresses;
import dev.weir.storage.log.DirectIo;
import dev.weir.storage.log.FrameFormat;
import dev.weir.storage.log.SegmentFiles;
import dev.weir.storage.log.SegmentWriter;
import dev.weir.storage.run.BlockCache;
import dev.weir.storage.run.BlockReader;
import dev.weir.storage.run.Run;
import dev.weir.storage.run.RunCursor;
import dev.weir.storage.run.RunLayout;
import dev.weir.storage.run.RunMerge;
import dev.weir.storage.run.RunScan;
import dev.weir.storage.run.RunWriter;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;

/** The runs of the storage engine. */
final class SortedRunLayout implements HistoryLayout {
  private static final FrameFormat FORMAT = new FrameFormat(1);

  private final SegmentFiles files;
  private final List<Run> flushedRuns = new ArrayList<>();
  private final List<Run> mergedRuns = new ArrayList<>();
  private int segmentCount;

  SortedRunLayout(Path directory) throws IOException {
    files = new SegmentFiles(directory, DirectIo.createOpener(directory), new DiskFaults());
  }

  private RunWriter createWriter() {
    return new RunWriter(createSegment(), createSegment());
  }

  private SegmentWriter createSegment() {
    return new SegmentWriter(files, FORMAT, 1 + Addresses.ID_STEP * segmentCount++);
  }

  private Run finishRun(RunWriter writer) throws IOException {
    var run = new Run(segmentCount, writer.finishRun());
    writer.syncSegments();
    return run;
  }

  private void removeRun(Run run) throws IOException {
    for (RunLayout.Share share : run.getLayout().listShares()) {
      files.removeSegment(share.segmentId(), false);
    }
  }

  @Override
  public void flushEntries(List<KeyEntry> entries) throws IOException {
    RunWriter writer = createWriter();
    for (KeyEntry entry : entries) {
      byte[] value = entry.state().versions().get(0).value();
      writer.addEntry(entry.key(), entry.state(), value, 0, value.length);
    }
    flushedRuns.add(finishRun(writer));
  }

  @Override
  public void closePeriod() throws IOException {
    RunWriter writer = createWriter();
    new RunMerge(flushedRuns, segmentId -> true, files, FORMAT, writer).copyEntries(Long.MAX_VALUE);
    mergedRuns.add(finishRun(writer));
    for (Run run : flushedRuns) {
      removeRun(run);
    }
    flushedRuns.clear();
  }

  @Override
  public void expirePeriod(BiConsumer<Key, KeyState> collector) throws IOException {
    Run run = mergedRuns.remove(0);
    var cursor = new RunCursor(run, KeyRange.ALL, new BlockReader(files, FORMAT, 60 << 10));
    while (cursor.nextEntry()) {
      collector.accept(cursor.getKey(), cursor.getMetadata());
    }
    removeRun(run);
  }

  @Override
  public void readRange(KeyRange range, BiConsumer<Key, byte[]> consumer) throws IOException {
    var blocks = new BlockCache(files, FORMAT, 8 << 20);
    var scan = new RunScan(mergedRuns, range, () -> blocks);
    for (RunCursor entry; (entry = scan.nextEntry()) != null; ) {
      consumer.accept(entry.getKey(), entry.getValue().readValue(blocks));
    }
  }

  @Override
  public void close() throws IOException {
    files.close();
  }
}
