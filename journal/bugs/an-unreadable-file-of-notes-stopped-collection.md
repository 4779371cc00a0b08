# An unreadable file of notes stopped all collection

**A host frees nothing until it has read `journal-notes`, since that may name last copies. With one bad sector in it, the host never freed anything again.
After 20 s the file is now set aside and begun again. This is H13 of fc7e6b33's list.**

**Found by** a tester of durability (a model).

**Fix.** A file with wrong bytes was already begun again, so one that cannot be read now ends the same way. The 20 s run only while the host can write another file beside it and read that back. So a disk that fails as a whole keeps its notes.

**Cost.** The file's leads are lost. That matters only if etcd has also gone back in time or the host had saved a last copy there, and no other host has the same lead.

**What is left.** `doctor` does not report a collection that keeps failing for another reason.

**Test.** `test_unreadable_notes.py`.
