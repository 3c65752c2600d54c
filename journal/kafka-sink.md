# The Kafka sink

## Problem

Fleets deliver reports through a broker, and a hand-written bridge acknowledged them before it had stored them.

## Which offset may be committed

| Option | Result |
|---|---|
| `put` waits for its batch | Not built. A batch has 500 records, so a task could store only 500 per round trip. |
| A queue in offset order, with a bounded length | Not built. One flooded hash tag at its head would stop the task's other vehicles. |
| A set of the unfinished writes | Chosen. A partition's offset is the lowest in that set, or else the worker's own. Only unfinished writes count towards the limit. |

The third also needs no state per partition, so a rebalance needs no code: a write of a revoked partition is a harmless retry, and can only lower an offset.
A task connects in `put`, because one that fails in `start` stays down after the cluster returns. `NOAUTH` and `NOPERM` fail the task, since a wrong password would otherwise move the whole topic to the dead letter queue.

The release needs the plugin, and Maven builds a module only after all tests of its dependencies. The tests with a broker are therefore a module of their own, which runs beside `weir-cli` for about a minute.
With a planted error that commits the consumed offsets, `SinkIT` failed at its first check.

## Cost

The target is 100,000 reports/s per core, which is 10 µs each. `SinkBenchmark` gives one task JSON reports of 1 KB with `LATEST`, from a topic with LZ4. It counts the whole worker process, on JDK 25.

| Nodes | Reports/s in the last interval | Worker's CPU time per report |
|---|---|---|
| 3 real ones, all on 12 cores; two runs | 53,000 and 39,000 | 16.7 and 19.2 µs |
| `StubCluster`, on a busy machine, with 8,192 pending writes | 51,000 | 17.0 µs |
| The same with 2,048 | 51,000 | 17.1 µs |

A profile with the stub nodes shows where the time goes.

| Part | Share |
|---|---|
| Zstandard compression of the value, on the task's thread | 33% |
| The client's I/O thread: three frames and their replies | 33% |
| Kafka's consumer and the worker's conversion | 14% |
| The rest of the client's `put` | 6% |
| The sink: templates and the set of pending writes | 9% |

I had expected the JSON parser and the templates to matter, and a smaller window to save collection time. Neither did. The compression is what lets the nodes [store values as they arrive](compress-once.md), so turning it off would move more work to them than it saves.
A cheaper codec for small values is the next thing to try.
