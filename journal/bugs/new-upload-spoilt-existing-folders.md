# Uploading a folder replaced links to folders, and reset the modes of folders that existed

**An upload now goes through a link to a folder, and leaves the mode and owner of a folder that exists.**
Uploading `lib/systemd/system/x.service` to `/` had made `/lib` a real folder, after which no program could start. Uploading `tmp/x` had taken `/tmp` from 1777 to 755.

## How it showed
Found by the tester of the clients, with `Machine.upload` and `coppice cp`. Both succeeded. A folder with a backslash in its name could not be copied at all.

## The cause
Those are the defaults of `tar -x`, which also takes a backslash in `-C` for an escape.

## The fix
`--keep-directory-symlink`, and `cd` in place of `-C`. GNU tar's `--no-overwrite-dir` makes a folder private while it works, and for good if it is killed.
`--keep-newer-files` never touches one, so it is used instead, and every entry is given a time so far ahead that no file is newer. Times were never kept.
BusyBox, in a rescue boot, is told to set no modes after it has made an entry.

## The tests
In `tests/test_folders.py`: `test_an_upload_leaves_the_folders_that_exist_as_they_are` and `test_a_folders_name_may_have_a_backslash`.

## What it costs
An upload can no longer be used to change the mode of a folder.
