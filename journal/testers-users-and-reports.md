# An independent test of users, imports and the indexer

Three nodes, a shared proxy and an indexer of commit 27209d86 served three teams and a monitor. The machine's load average was near 100, so only answers were judged. All finds came from reading a check and aiming at its edge, or from timing a removal.

## Finds

| Find | Control | Result |
|---|---|---|
| A binary search over `TO` of `KV.RANGE … LIMIT 1` recovered another team's key. | A tag without keys gave a nil cursor. | Fixed outside the literal prefixes of the user's patterns. [CL-85](bugs/CL-85.md) has the rest. |
| `KV.RANGE` decrypted a scan's cursor and compared it with `PREFIX`, so its errors spelled out the foreign key in it. | One of 256 bytes was accepted at each position. | Fixed: the cursor's kind is authenticated. |
| An open `POST /v1/kv` kept writing after its shared password was revoked, because only a user can become outdated. | A new request got 401. | Fixed: each group of lines checks its password. |
| A removed user's idle batch was still open after 12 s, and its idle connection to the indexer closed after 8.7 s. | Seven other connections and streams closed within 0.2 s. | Fixed: they are checked every 2 s and every second. |
| An import lost a sibling from an earlier import. The sibling beside it had no writer, also got `import-0`, and replaced it. | The first round trip kept all 11 values. | Fixed: a generated writer skips those of its line. |
| An import can change which sibling is the newest. | The set of values was equal. | The manual says so. |

`UsersTest` now gives its paging user `?age:*` instead of `page:*`. With a literal prefix, its range read would no longer end at a foreign key, and the unchanged assertions on encrypted cursors would have nothing to check.

## What found nothing

- 26 commands on a node and through the proxy, and 11 HTTP requests, aimed at another team's key: reads, batches, `FIELDS`, `LATEST`, `DIRECT.READ`, `KV.LOCAL`, `KV.LOCALSEQ`, `KV.AS`, hot keys and the slow log. The owner saw its key in the last two.
- The monitor's metrics, status, clients, ring, node and transfers held no key. The indexer's searches, boxes and density followed the patterns.
- Batches with a BOM, CRLF, no final newline, UTF-16, invalid UTF-8, a line of 5 MiB, 200,000 levels, repeated fields, and gzip that was truncated, concatenated or mislabelled worked or got an error for the line.
- A round trip kept binary keys, an empty value, 1 MiB and siblings. Expiry times grew by at most 352 ms. An import of 40,000 lines was killed and resumed, and each key then had one value.
- After 1,316 puts, deletes, `LATEST` writes, short TTLs and invalid values, 180 boxes and densities equalled a brute-force search: before a node was killed, while it was down and after its restart. The comparison detected a planted key.

## Not reached

Forged `DIRECT.WRITE` frames were only read in the code. TLS, a proxy or an indexer with `--user`, the contents of the indexer's event streams, a monitor's view of an unhealthy cluster, and `PRIORITY LOW` under a controlled overload were not tried.
