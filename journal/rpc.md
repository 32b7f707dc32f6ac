# RPC

**Problem.** One layer carries heartbeats, 20 MiB log appends and model files, between up to 1,000 processes that may
be paused or cut off at any time. A heartbeat that waits behind a transfer causes a false failover.

Figures are from `python -m benchmarks.control_plane`, on loopback in a shared 32-core VM.

## Large and small messages on one connection

| Option | Verdict |
|---|---|
| One length-prefixed frame per message | A small message waits for the whole large one. Not built. |
| A second connection for large messages | The caller does not know the size of the response, and connections double. Not built. |
| 256 KiB fragments, small messages first | Chosen. `TCP_NOTSENT_LOWAT` keeps the kernel from queueing megabytes ahead of them. |

A 100-byte call takes 0.12 ms alone, and 1.3 ms (p99 13 ms) beside back-to-back 8 MiB calls. Encoding and decoding are
not fragmented, so a message blocks both event loops for one copy each: a 1 GiB call works, but took 8.9 s. Callers
should send files in pieces.

The first version ordered all one-way messages of a connection, which put heartbeats behind appends again. They are now
ordered per method.

## Page faults cost more than copies

The receiver reads fragments straight into the message's buffer, so a payload is copied twice in user space: encode and
decode. The guess was memory speed. The measurement was 440 MB/s, because glibc returned each freed buffer to the
kernel and the next message faulted it in again. Median of three alternating runs, changing only this:

| Call | glibc defaults | mmap threshold 32 MiB, trim threshold 64 MiB |
|---|---|---|
| 1 MiB | 1.95, 1.86, 2.06 ms | 0.45, 0.55, 0.48 ms |
| 8 MiB | 19.7, 20.6, 21.1 ms | 7.3, 7.3, 5.2 ms |

Servers run with both thresholds at 32 MiB, to halve what an arena can retain after load.

## Dead peers

TCP keepalive cannot see a paused process, whose kernel still acknowledges. The client pings after 4 silent seconds and
closes after 13. It counts timer rounds and not elapsed time, so a process that wakes from its own pause does not drop
its healthy connections. Handlers are not cancelled when a caller leaves, because one may be halfway through a proposal.

## Authentication

Each side proves the secret with an HMAC over its role and both nonces. Until then a message is limited to 64 bytes.
This keeps other local users out without the cost of TLS, but does not protect the stream, so listening beyond loopback
requires TLS or an explicit flag.
