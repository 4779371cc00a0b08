# `restore --check` passed a backup with a damaged retired cluster

**With a byte flipped in a retired cluster, `backup` exited with 0 and "kept" it, and `restore --check` said "whole". Both now name it and exit with 1 (W13 of ee228749's list).**

**Who found it.** A model that tested backups.

**The cause.** The check covered only what the same command line would have restored.

**The fix.** Both commands check every cluster of the index. A plain `restore` still goes ahead, since it needs no retired cluster.

**What it costs.** One more walk of branches that are known to be whole. Every page was read already.

**The test.** `test_backup_keeping.py: nothing_is_deleted_while_a_pack_is_away`.
