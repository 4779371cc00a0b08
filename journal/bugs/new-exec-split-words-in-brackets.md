# `coppice exec` took a word in brackets for a list

**Every word of a command line now reaches its option as it stands.**
`coppice exec C m0 -- grep -c '[0-9]' f` had run `grep -c 0-9 f`, and `-- '[ -d /tmp ]'` had exited with 127.

## How it showed
Found by the tester of the clients. The command ran with other arguments, and its result looked sound.

## The cause
CLI11 strips the brackets from a value such as `[a,b]`, and splits it at commas, for any option that takes several words. That cannot be turned off.

## The fix
`CommandLine::Run` puts a prefix before each word that begins with a bracket, or with that prefix, and every option takes it off again.

## The test
`test_exec_passes_words_on_as_they_stand` in `tests/test_cli.py`.

## What it costs
Nothing that was documented. `[m0,m1]` no longer passes for two names in other commands.
