# A pack that was not seen at a start had the collector delete sound packs

**A host pins the packs that it finds, until every object that the journal names has been seen whole on some host.
New packs never take the name of one that may be missing.
Later garbage is collected meanwhile.**

## How it showed

The pack with a manifest was away for 5 s while a lone host started. The first collection deleted the packs that only it led to, and the cluster was lost though the pack came back.

## The cause

A blob that the catalog lacked was taken to be on another host, even if there was none. Pack numbers went on from the highest that was seen.

## The fix

`Store::Options::pin_found_packs`, which `StoreKeeper::UnpinIfAccountedFor` ends. A list of packs on disk would have told the same more cheaply, but not for a folder of an earlier release.
A lone host reports the missing object as a repair that is owed. The file `pack-numbers` reserves numbers, a thousand at a time.

## The test

`tests/test_repairs.py`: `test_a_pack_that_is_missing_at_the_start_...`. `failure_test.cc`: `WhatAPackThatWasMissingAtTheStartLeadsToIsKept` and `NoNewPackTakesTheNameOfAMissingOne`.

## What it costs

Once after each start, a host asks the others about every named object that it lacks. While one is whole nowhere, garbage from before the start stays. A host's folder has one more file, which
earlier releases ignore. If that cannot be written or read, numbers may be used again as before.

Found by the review of commit 3105860 that covered the storage path, and the one that covered what the documents already admitted.
