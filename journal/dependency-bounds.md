# Dependency bounds

At 0.2.0's lowest allowed versions, `draftmark --help` crashed, and nothing tested them. `scripts/test-compatibility` now puts those
versions, pinned with hashes, ahead of the development environment on `PYTHONPATH`.

- A second virtual environment would install the test tools again. Another numba version would compile the kernels again, for two
  minutes. So numba's lower bound is the pinned version. Compilation under the lowest NumPy passed once, and is not repeated in CI.
- aiohttp, prometheus-client, scramp and sqlglot were known to fail. Their new bounds work, but no search for the lowest working ones was made.
- The first run had 90 failures and 98 errors, all from msgspec 0.19. It decodes a `memoryview` with the length of the whole message, so a node's
  log write never ended. Before 0.21, `except ValueError` also misses its `DecodeError`.
- The second had 9 failures, because click 8.1's test runner does not capture standard error separately.
- Debian 12 and the conda-forge builds that we could obtain have only etcd 3.4. Debian 13's 3.5.16 runs on Debian 12 once unpacked. 3.6 is untested.
