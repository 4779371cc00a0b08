# Users

Anyone with the client's certificate could prune anyone's winners. Now each user has a certificate
that the hosts' own key signs, and one function checks and rewrites every message that comes with one.
The administrator's calls only have their certificate's name read.

## The credential

The authority's key is never written, so an existing fleet can sign nothing more. We weighed four ways. Only the last was built.

| option | why not |
|---|---|
| A token in a header | A user still needs a certificate to pass the handshake, and the only one is the administrator's. |
| Self-signed certificates, listed in the journal | The handshake would have to accept strangers, who could then send 256 MiB messages. |
| The administrator's key signs | Its certificate is no authority, so it needs gRPC's experimental verifier and chain checks of our own. |
| The hosts' key signs | Chosen. Each host makes an authority from that key in memory, and adds it to the roots of its API's listener alone. |

No client changed: a user's folder has the same three files as the administrator's. The HTTPS port and etcd do not have the new root, so they refuse users in the handshake.

## One check, which rewrites

Handlers pass requests between hosts in a dozen ways. Carrying the caller beside each would have meant a dozen chances to drop it.
So the first host writes the user into the request (`settings.user`, scoped request ids), and the others trust a host as they always have.
The table in `authorize.cc` lists what users may call, and clusters are found in a message by reflection. The test reads the service's descriptor, so a new call is either refused or tested.

An id that the mirror lacks is let through, after a catch-up. We first meant to refuse it, but a repeat of a prune or a fork must get its first answer after the cluster has gone.

## What else had to be a user's own

Going through the calls found more than clusters:

- A recursive prune of a shared cluster would have taken other users' forks. The plan now passes over them.
- The administrator lists everybody's clusters, so its cache of starts would have taken a user's labelled cluster for its own.
- A recording's name is inside the cut, where an import can forge it. So the host scopes it when a guest downloads, by the user of the family's root. Scoping by the cluster's own user would have given two forks of a shared cluster different answers.
- The fleet keeps one environment of each name, so Bob's `hotel` replaced Ada's. A user's name is now in the key of the last stage. It is not in every stage's, or each user would boot Kubernetes again.
- `save` and `load` name pages by hash, and nothing records whose a page is. They stay the administrator's. To open them, a host would have to sign the roots that it gives out, and check that a loader has sent every page.

## Quotas

The first design let concurrent forks overshoot by a group each, to avoid a contended key. But the key need only be the user's own record, and only under a quota: a fork rewrites it, so of two plans that counted the same clusters one runs again.
The cost is that such a user's forks do not share a transaction, unless they are single copies of one parent. Concurrent forks under a quota have not been timed.

One call at a time, a user pays little. These are medians of 60 alternating calls on one host of a crowded machine, in ms:

| caller | a paused fork of 48 | `true` |
|---|---|---|
| The administrator | 19.5 | 19.8 |
| A user | 20.0 | 20.7 |
| A user with a quota | 20.3 | 20.4 |

## Later

[Quotas of cores and memory, and fair shares](fair-shares.md) have an entry of their own. `save` and `load` are still the administrator's.
