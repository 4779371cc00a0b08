# A small environment filled its host

S05 of ee228749's list. An archive of 12 KB, or an `environment.toml` of 80 KB, took a host past twice its budget.
Each named one large thing thousands of times.

- **Found by** a model that tested the product's guards.
- **Cause.** Each factor had a limit, and their product had none.
- **Fix.** A manifest counts towards an archive's limit each time that it is listed. Every step is charged to one budget of 128 MiB as it is made.
- **Cost.** `from` is refused beyond about 100,000 files, with advice to use `pack`.
- **Test.** `RepeatsCountTowardsItsLimits`, in `src/environment/environment_test.cc`.
