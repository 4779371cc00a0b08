# A download made a private file public

**`download` and `cp` of a 0600 file, even over a 0600 file, left it 0644.
A replaced file now keeps its permissions, and a new file or folder is as private as its source.** S02 of ee228749's list.

**Who found it.** A model that tested the clients.

**The cause.** The draft was made with 0666 less the umask, and neither mode was read.

**The fix.** A draft takes the owner and permissions of the file that it replaces. A new one is its owner's alone until the source's mode is known. The group and others then get what the umask allows, if they could read the source. A program is still made executable.

**What it costs.** A few system calls for each file.

**What remains.** A replaced file's access list is not carried over.

**The test.** `test_client_corners.py`, `as_private_as_its_source` and `keeps_its_permissions`.
