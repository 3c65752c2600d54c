# Frames for direct writes

## Problem

A direct write was one RESP command per replica. Each had about 150 bytes beside its value, and its own parse, call, admission, timer entry and reply.
A client sent 3,460 bytes per report. Once values compress to about 270 bytes, the target of 950 leaves about 43 bytes per copy for everything else.

In a profile of 0.4.1 at five times the fleet's rate, request objects, replies and decoding took about a fifth of a node's CPU time.

## Design

`DIRECT.WRITE` has one binary argument, a frame of up to 255 records, and one reply with a result per record. It is the only form, so a single write is a frame of one.
The client appends records to the open frame of a connection, which ends at the flush, at any other command, or at 128 records.

| Question | Choice | Rejected, by reasoning unless a figure follows |
|---|---|---|
| The envelope | A RESP bulk string, so TLS, authentication, shedding and the request budget apply unchanged. It costs 34 bytes per frame. | A second protocol on the port |
| A record's times | Differences from the previous record, or nothing if they are equal | One time per frame. A write's three copies are in three frames, and must agree. |
| Keys | The length of the prefix shared with the previous key, and the rest | Whole keys: 8 to 16 bytes more |
| Writers | A prefix, sent when it changes, and the key's hash tag | Whole writers: 9 to 16 bytes more |
| Node hashes | 32 bits. They select among a node's 10 to 20 peers, and the process behind one is still checked by its vote. | 64 bits: 24 bytes more per write |
| State between frames | None, so a node can skip a frame that it sheds | A key dictionary per connection, which would save about 40 bytes per frame |
| The reply | One bulk string of differences between votes | A RESP array: 18 bytes and one parse per record |
| A malformed frame | Decoded completely before anything is stored, so its `ERR` is true | Storing the records before the damage |
| Memory | The record count is the first byte. The request is charged for the largest expansion of that many keys and writers before it is decoded. | Charging the frame's bytes, which shared prefixes can multiply by 50 |
| Released clients | `DIRECT.CLOCK` takes a version. Either side then gives no sample to the other, and a client without samples uses plain commands. | Keeping the old command beside the frame |

**A record is not encoded once for its three replicas.** Its value is compressed once, and copied three times. The other fields are relative to each frame, which is what brings them within the budget.
Encoding all three copies took 9.5% of the client's I/O thread at 50,000 writes/s, or 0.9 µs per write, including the copies of plain values of 1 KB. Encoding once could save half of that, for an estimated 60 to 80 more bytes per write.

One reply per frame has a cost: a record whose key needs a disk read delays the other records of its frame on that replica.

A write's reply could previously be replaced by an error if it exceeded 4 KiB while the node's reply budget was spent. No write had such a reply, but a frame can, so writes are now exempt in the node and in the client.

## Measurements

Three nodes of 2 cores on tmpfs took Zipf overwrites and new keys of plain JSON, with a tenth as many reads. The commit with the frames (229354c3) ran alternately with its parent, three times each. The store still handled each record singly.
Other tenants took 140 to 270 CPU-seconds from four of the six runs, which overloaded three of them, among them two with frames. Only the last pair, with 39 and 2 seconds, compares. The parent's second run, with 156, was within 5% of its last at 35,000 writes/s from one client.

| µs per write: parent; frames | Server | Its loops | Client's I/O thread | Client bytes per write | Write p99, ms |
|---|---|---|---|---|---|
| One client, 35,000 writes/s | 76.6; 61.5 | 49.8; 39.4 | 11.0; 9.0 | 3,459; 3,110 | 19.5; 15.3 |
| One client, 10,000 writes/s | 115; 96 | 73; 63 | 19.9; 17.9 | 3,458; 3,137 | 3.7; 4.3 |
| 20 clients, 35,000 writes/s | 93.4; 89.5 | 68; 65 | 63; 59 | 3,492; 3,256 | 49; 21 |
| 20 clients, 10,000 writes/s | 172; 154 | 119; 109 | 121; 114 | 3,468; 3,304 | 5.0; 4.7 |
| 1,000 RESP connections through the proxy, 35,000 writes/s | 47.0; 38.2 | 39.4; 31.5 | 9.9; 8.1 | | 14.6; 10.4 |
| The same, 10,000 writes/s | 63.5; 50.3 | 50.7; 41.5 | 23.3; 21.0 | | 5.0; 5.0 |

The whole proxy took 31.8 and 27.1 µs at the higher rate. Its load had only overwrites and no reads.

- Frames save a fifth where they have several records. With 20 clients a frame has about one, and the packet sets the cost: the client then needs six times the CPU time per write. That is the case for [sharding by slot](../docs/java-client.md#sharding-gateways).
- A frame of one record is still 50 bytes smaller than the old command.
- With [compression](value-compression.md), `weir bench` sent 1,000 bytes per write on six nodes at 10,000 writes/s, including the requests for 4,000 reads/s, against 3,530 with 0.4.1.

## Checks

`WriteFrameTest` round-trips random records, and refuses every prefix of a frame. `RespFuzzTest` checks that a mutated frame is refused or decodes within its charge. `DirectWriteIT` sends frames to three real nodes, with and without TLS.

`weir bench` of 0.4.1 ran against these nodes, and this one against nodes of 0.4.1, at 5,000 writes/s. Both had every request accepted from the first, none direct, a write p99 of 12 ms and a complete read-back. `zone_upgrade.py` runs both releases' proxies against a half-upgraded cluster.
