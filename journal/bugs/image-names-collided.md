# Two container images got one name, and ordinary OCI archives were refused

**An unnamed image gets its file's whole name, less the endings of an archive. A name that Docker would refuse, or take from another image, is refused before anything boots.**

The file's name was cut at its first dot, so `app-1.2.tar` and `app-1.3.tar` were both `app-1:latest`, and the second replaced the first.
To mend a name such as `app (1)` was rejected: its user could not guess the result.

OCI's specification allows these, or common tools write them, and the reader refused or misread them:

- An index that lists a platform whose configuration is not in the archive.
- Manifests of other things, such as signatures and charts, which a reader must pass over.
- Several entries for one platform, of which the first counts. All were loaded under one name.
- One image under two names, which counted as two images.
- `null` for an empty list, a reference with a digest, and a tag with `+`.
- Large bills of materials, which used up the limit on JSON before `index.json` was reached. The message then said that the archive had no image.

**Cost.** An image from a file such as `app.riscv64.tar` changes its name.

**Tests.** Four in `environment_test.cc`, from `OnlySoMuchOfAnArchivesJsonIsHeld` on. Their archives are made by the tests, not by Docker's tools.
