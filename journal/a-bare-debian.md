# On a bare Debian 12

What happened when an ordinary user with `sudo` began from nothing. The root was made with

    mmdebstrap --variant=minbase --include=sudo,git,make,ca-certificates bookworm ROOT

and entered with `pivot_root`, since a `chroot` forbids the user namespaces that the partition tests need. It had an
empty cache, the usual limit of 1,024 open files, and no subordinate ids. It shared the outer machine's kernel, resolver and
trusted certificates, and ran no systemd, so the step of `scripts/install-packages` that disables Debian's services was not run.

| From a fresh clone | What happened |
|---|---|
| `make demo` | It worked the first time. Installing, building, booting the Swarm and the step took 15 minutes, with 6 jobs on an overloaded machine. |
| `coppice up`, the README's Python, `coppice web`, `make quick` | They worked. The page's address was printed, but not opened. |
| `coppice doctor` | One warning, about the limit on open files. |
| `make test`, first | Lint failed on four long lines. We stopped it at 70 of 93 tests, none of which had failed, as the machine was overloaded. |
| `make test`, second | One test of 95 failed: `scripts/fetch-qemu` needed root or subordinate ids. It no longer does. |
| `make test`, third | Everything passed, in 32 minutes on 18 cores: lint, 95 and 13 tests, and 24 under the sanitizers. The caches were warm by then. |
