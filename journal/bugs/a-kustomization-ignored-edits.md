# A kustomization ignored edits

After an edit to a manifest that a kustomization names, `create` gave the old cluster and said nothing.
The manual promised that it takes up edits to manifests.
Each create now renders the kustomization.

- **Found by** the model that fixed it, while reading the converter.
- **Cause.** Only `init` ran `kubectl kustomize`.
- **Fix.** The entry names the folder, with `as = "kustomization"`, and packing runs kubectl.
- **Cost.** A create needs `kubectl` too.
- **Test.** `tests/test_manifests.py: an_edit_below_a_kustomization`.
