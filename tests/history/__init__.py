"""Records what clients send and get back while hosts fail, and checks it against every promise.

    record.py, client.py          the history: a line for each request, and one for its answer
    load.py, fleet_load.py        clients that fork, write, read and prune; and the final audit
    wide_load.py                  more clients: faults as inputs, forks of the past, times to live
    long_load.py                  and more: packets in flight, exports, files kept for hours, events
    moving_load.py                and clusters that move, with streams and connections open
    training_load.py              and large groups, overload, deadlines, lineages and cold pages
    timeline.py                   what a history says of the order of things
    checker.py, fleet_checker.py  the promises
    wide_checker.py               those that only the wide load tries
    long_checker.py               those that only the long load tries
    training_checker.py           those that only the moving and training loads try
    testbed.py, faults.py         a fleet's machines on this one, and the ways in which they fail
    trial.py                      all of it together
    server.py                     one machine of a real fleet, which fails by a timetable

Every machine keeps a ledger: a file to which commands add a line with a unique token and a nonce
that the guest makes up. A lost command shows as a missing token, a repeated one as a token twice,
and a recovery that took another path as a changed nonce.
"""
