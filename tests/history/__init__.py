"""Records what clients send and get back while hosts fail, and checks it against every promise.

    record.py   the history: a file with a line for each request, and one for its answer
    load.py     clients that fork, write, read, protect and prune at random; and the final audit
    checker.py  the promises

Every machine keeps a ledger: a file to which commands add a line with a unique token and a nonce
that the guest makes up. A lost command shows as a missing token, a repeated one as a token twice,
and a recovery that took another path as a changed nonce.
"""
