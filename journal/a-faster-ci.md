# A faster CI

`make test` took 42 minutes on 32 cores. We now compile in unity batches, remember clang-tidy's passes, and run all checks as one graph.
