# Two builds

Planted bugs and fault points are compiled only into `build/testing`, and the release in `build/` has none of their code or names.
That costs a second build in `make test`: 73 s on 32 cores with an empty cache. Ten end-to-end files also run on the release.

## The problem

Commit 2e434e9 shipped 52 planted bugs behind the variable `COPPICE_PLANT`. One turned fencing off, and one kept the engine's privileges.
A stray variable in a service's environment could therefore lose data, and nothing in the program said that it was set.

## Options

| | |
|---|---|
| Link a different `fault_point.cc` into each program | One compilation. But the release would still hold every bug's code, one changed return value away from running. Not built. |
| `#ifdef` round each bug | The release would never compile that code, so it could rot unseen in one build, and the sources would be harder to read. Not built. |
| **A constant `BugPlanted` in the release** | Both builds check the same source, and the optimizer removes the branch and its name. |

The third depends on the optimizer, so `tests/test_release.py` gathers every hook's name from the sources and looks for it in the release's
three programs. On the tests' own build, that test fails for all three.

## Which tests run where

Most tests need no hook, but the files mix the two kinds. Marking each case by hand would go stale, and an unmarked case that plants a bug would
fail on the release for no good reason. So on the release `conftest.py` skips a case at the moment that it starts a process with a hook in its
environment. The package, the wheel and the documents' examples are tested on the release alone, since that is what they describe.
