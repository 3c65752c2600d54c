# Range reads and the order of the index

Reading twenty minutes of one vehicle took 1.2 million lookups, because a client had to guess each millisecond. The goal
was 120 reports in 30 ms, for at most 5% more CPU per write. Every timing here comes from a shared 32-core machine with a
load average of 25 to 65.

## Where the order comes from

| Option | For | Against |
|---|---|---|
| A second row per tagged key | Repair, scans and collection stay as they are. | It doubles the rows that checkpoints, compaction and collection write. The estimate, not measured, was 6 to 9 µs per write, or 15%. A page needs one random lookup per key. |
| Order state rows by the tag's hash (chosen) | No extra row, and a page is one seek. Untagged rows do not move. | Every scan that paged by hash must page by key. A tree leaf holds whole tags. |

Cost per write, with the release and the new code run alternately:

| Measure | Release | New |
|---|---|---|
| Store alone, CPU seconds for 6 million expiring keys in 100,000 tags | 49.3, 52.8, 55.9 | 54.9, 61.3, 52.4 |
| The same in one tag | 40.6 | 48.8 |
| 3 nodes, 10,000 history writes/s, µs per write | 126, 156, 125 | 136, 137, 140 |

The store's means differ by 0.6 µs per copy, which is 4 to 5% of a saturated history write of 36 to 51 µs. The cluster's
means differ by 1.5% and its medians by 8%; that build also had the new version format. The noise is as large as the
effect, so 5% is plausible and not proven. The store rows used `StoreBenchmark` with its history keys changed to tagged ones.

## One large tag

- **Unflushed keys.** A scan used to filter a partition's whole dirty list by a hash prefix, which selects all of a large tag.
  A sorted map would have cost every write an insertion. The list is now sorted in runs of 1,024, which a scan merges.
- **Deleted and expired keys.** They must take part in the merge, or a replica that lacks a delete would undo it. So they
  count against a limit of their own, and a page can be empty.
- **Collected keys.** The first version counted only the rows that RocksDB returned. But collection deletes a tag's oldest
  keys, and a scan over 5 million deleted rows took 1.6 s, longer than a request may run. RocksDB can stop after a number of
  skipped entries, but its Java iterator cannot say where it stopped. A binary search over its size estimates now finds a key
  4 MiB further on, and the same range takes 98 pages of 20 ms. This needs the varying part of the key to follow the tag;
  with keys like `123:{tag}`, the scan still steps over the whole run.
- **Still open.** A comparison by leaves lists a whole tag for one differing key, in bounded steps. A scan in key order does
  not leave a tag that is appended to faster than it is scanned.

## Isolation from writes

Pages of 256 KiB would queue ahead of writes on the foreground connection, so range reads have a traffic class of their own.
A key whose values exceed a page is fetched by an ordinary read, which already has a memory budget. The Java client does not
hedge a range read: 9 ms is near its smallest hedge delay, and hedges would have used up the budget of writes.

With 64 readers saturating the range path, write p99 was 17.4, 20.9 and 19.6 ms, against 12.4, 12.2 and 13.4 ms without
them. All nodes shared one disk. Both replicas read every value; reading them on one would halve the disk reads, and was
not tried.

## Migration

Writing a new index beside the old one would need twice the space and rewrite untagged rows. The migration instead moves
rows in atomic batches, and a row is misplaced exactly when its hash differs from its key's order hash. It therefore needs no
progress record. Four nodes of the release were killed holding 620,000 keys, with TTLs, deletes, contexts and the hints of a
stopped node. One was then killed seven more times around its migration. Every key read back correctly.
