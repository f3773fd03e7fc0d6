# A long trailer on the metrics port aborts the daemon

**Found by** the tester of the guards.

**How it showed.** A chunked request with a trailer field of 70,000 bytes ended the daemon with SIGABRT, every time. With 1 KB it was answered.

**Cause.** Beast's limit on headers does not cover trailers, and it throws for a field of over 64 KiB. Nothing on the server's thread caught that.

**Fix.** No scrape has a body, so the server reads only the header, of at most 16 KiB, and answers 431 past that. An exception on that thread now costs one connection.

**Test.** `test_no_part_of_a_request_is_taken_without_limit`, in tests/monitor/test_metrics_port.py. The same file has a seeded fuzzer, beside a guest that must stay SYNCED.
