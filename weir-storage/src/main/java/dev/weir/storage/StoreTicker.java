package dev.weir.storage;

import dev.weir.storage.checkpoint.Checkpointer;
import dev.weir.storage.log.CommitLog;
import dev.weir.storage.maintenance.BadSectorCheck;
import dev.weir.storage.maintenance.IndexCompactor;
import dev.weir.storage.maintenance.Maintenance;
import dev.weir.storage.maintenance.RunCollector;
import dev.weir.storage.maintenance.SegmentFileCheck;
import dev.weir.storage.read.UnreadableValues;
import dev.weir.storage.recovery.DamagedSegmentsFile;
import dev.weir.storage.space.DiskSpace;
import dev.weir.storage.state.KeyIndex;
import dev.weir.storage.state.StorageSettings;
import dev.weir.storage.state.StoreResources;
import dev.weir.storage.write.ClientWrites;

/**
 * Starts the work that follows a commit, a timer or a lack of space, and that the scheduler cannot
 * defer. Event loop only.
 */
final class StoreTicker {
  private static final long TICK_INTERVAL_MS = 1_000;

  private final StoreResources resources;
  private final KeyIndex index;
  private final CommitLog log;
  private final ClientWrites clientWrites;
  private final DiskSpace diskSpace;
  private final Checkpointer checkpointer;
  private final IndexCompactor compactor;
  private final Maintenance maintenance;
  private final RunCollector runCollector;
  private final SegmentFileCheck fileCheck;
  private final BadSectorCheck badSectorCheck;
  private final DamagedSegmentsFile damagedSegments;
  private final UnreadableValues unreadableValues;
  private volatile boolean isStopped;

  StoreTicker(
      StoreResources resources,
      KeyIndex index,
      CommitLog log,
      ClientWrites clientWrites,
      DiskSpace diskSpace,
      Checkpointer checkpointer,
      IndexCompactor compactor,
      Maintenance maintenance,
      RunCollector runCollector,
      SegmentFileCheck fileCheck,
      BadSectorCheck badSectorCheck,
      DamagedSegmentsFile damagedSegments,
      UnreadableValues unreadableValues) {
    this.resources = resources;
    this.index = index;
    this.log = log;
    this.clientWrites = clientWrites;
    this.diskSpace = diskSpace;
    this.checkpointer = checkpointer;
    this.compactor = compactor;
    this.maintenance = maintenance;
    this.runCollector = runCollector;
    this.fileCheck = fileCheck;
    this.badSectorCheck = badSectorCheck;
    this.damagedSegments = damagedSegments;
    this.unreadableValues = unreadableValues;
  }

  void handleSealedCommit() {
    clientWrites.submitLookups();
    // A commit can be sealed in the middle of an apply, where the index lags the log.
    resources.mailbox.postWithoutWakeup(checkpointer::startIfLarge);
    resources.mailbox.postWithoutWakeup(diskSpace::refreshIfStale);
    if (log.needsSpare()) {
      diskSpace.prepareSpare();
    }
  }

  void makeRoomForDeletes() {
    diskSpace.refreshUsage();
    startReclamation();
  }

  private void startReclamation() {
    checkpointer.startIfDue();
    compactor.startIfDue();
    maintenance.refreshBacklog();
    diskSpace.adjustDeletionFloor(
        !diskSpace.isLow() || checkpointer.isRunning() || maintenance.canFreeSpace());
  }

  void runTick() {
    if (!isStopped) {
      diskSpace.refreshUsage();
      checkpointer.removeExpiredSegments();
      resources.changeStore.runTick(index.changeLog);
      runCollector.requestSearch();
      unreadableValues.startReplacement();
      badSectorCheck.startCheck();
      damagedSegments.saveIfChanged();
      fileCheck.startCheck(checkpointer.getDurableManifest().segments());
      startReclamation();
      resources.loop.scheduleMillis(
          Math.min(
              TICK_INTERVAL_MS, resources.settings.get(StorageSettings.CHECKPOINT_INTERVAL_MS)),
          this::runTick);
    }
  }

  /** Any thread. */
  void stopTicks() {
    isStopped = true;
  }
}
