# One host whose folder's name was not UTF-8 aborted every host

**A record that could not be read back is never written. A host's folder may have any name, and a name or rack that is not UTF-8 is refused at the start.**
On 3105860 one such host aborted all the others, at every start, until its record was deleted by hand.
Each record is parsed once more as it is written.

## How it showed

`coppice host --dir` with a name in Latin-1 had every host log "The record coppice/tree/host/new in etcd is damaged", and abort.

## The cause

Protobuf serializes a `string` that is not UTF-8, but will not parse it, and a host stops at a record that it cannot read.

## The fix

`Writes::Put` parses what it has serialized, and the writer and the registration refuse the whole change as `InvalidArgument` if that fails.
The folder's name and a quarantine's reason are only for show, and have such bytes replaced by `?`.

## The tests

`test_starts_and_stops.py::test_a_name_that_is_not_utf8_is_refused_and_such_a_folder_is_not` fails on 3105860.
`journal_test: ARecordThatCouldNotBeReadIsNeverWritten` covers the rule.

## What it costs

The parsing, which was not measured. A record that an earlier build has already written must still be deleted with `etcdctl del`.

Found by the review of commit 3105860 that covered the journal and etcd.
