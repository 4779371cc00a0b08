# The command line took `010` for 8, and an empty list of machines for all of them

**A number with leading zeros is now decimal, and an empty end of a link is refused.**
`coppice fork -n 010` had made 8 copies, and `coppice delay C "$unset"` had delayed every link.

## How it showed
Found by the tester of the clients.

## The causes
CLI11 parses numbers as C does. To the API an empty list means all, and only the Python client guarded against that.

## The test
`test_a_scripts_padded_number_and_empty_list_are_not_misread` in `tests/test_cli.py`.

## What it costs
`""` no longer stands for all machines.
