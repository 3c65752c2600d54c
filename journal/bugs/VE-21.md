# VE-21: Writes to other keys fill a key's metadata

Status: partly fixed

**Found by.** the independent history tester (a model).

**How it showed.** A key got short-lived values without a writer, while its coordinator wrote 16,500 other keys in between. Write 513 got `SIBLINGS`. So did a write with the context, 20 s later, although the key had no value.

**Cause.** `DotGenerator` evicts the key's counter, so each write has a new actor. No later write covers that actor's expired value.

**Fix.** Since [VE-6](VE-6.md), a write with the key's context is accepted. Other writes are still refused until the expired values are collected. No fix of the cause was tried; it would keep the actor after an eviction, or let a write cover what the stamp clock has expired.

**Tests.** `writerless_keys_exceed_counter_cache.py` is expected to fail.
