# `init` took all memory at a comma

H08 of ee228749's list. A JSON or YAML file with a comma after its last object made `init` grow without end.

- **Found by** a model that tested the product's guards.
- **Cause.** At a token that begins no value, yaml-cpp gives an empty document and does not move on.
- **Fix.** A first pass, which keeps nothing, refuses a document that starts where the last one did, and names the line.
- **Cost.** Manifests are parsed twice.
- **Test.** `test_a_stray_comma_is_refused_with_its_line`, in `tests/test_manifests.py`.
