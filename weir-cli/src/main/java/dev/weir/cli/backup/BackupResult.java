package dev.weir.cli.backup;

import java.time.Instant;

/** What a backup holds: every write that was answered OK before {@code startedAt}. */
public record BackupResult(Instant startedAt, ParallelPass.Totals totals) {}
