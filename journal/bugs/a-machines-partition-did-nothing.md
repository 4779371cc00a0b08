# A machine's `partition` did nothing

**`cluster["m3"].partition("m0")` returned, and parted nothing.** A task that injected its fault so paid 1 for doing nothing.

**Cause.** A `Machine` is a `str`, so that it will do as a name. This was `str.partition`. `split` and `join` sound like faults too.

**Fix.** Those three raise a `TypeError` that says what to write, when they are given a machine of the same cluster. With any other argument they are a text's, since libraries call them on names.
Making `partition` inject the fault was rejected, as a library that parses a name must never cut a link.

**Test.** `test_injected_faults.py: methods_of_text`.
