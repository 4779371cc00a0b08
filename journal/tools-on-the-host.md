# Tools on the host

A benchmark's oracle runs on the host, and sleeps by the host's clock. A stepped cluster stood still meanwhile, so a right repair could fail.
`kubeconfig()` now advances the cluster during a sleep, holds a request until the guests have had that time, and gives no verdict beyond a stated lag.

Of SREGym's 111 oracle files, 67 sleep or poll. They are of three kinds.

| the oracle | needs | gets |
|---|---|---|
| Sleeps, or counts its attempts. | As much guest time as it slept. | That, at any pace. |
| Polls until a deadline. | A cluster that keeps wall pace. | `Overloaded` if the lag passes `max_lag`. |
| Compares dates. | The host's date in the guests. | That, with `host_date`. |

## What was considered

None of the first three was built.

- **A task in the guest that is read at wall pace.** The agent could see and kill it, a reboot would end it, and it does nothing for a cluster that lags.
- **Advancing only when a request comes.** A sleep of 60 s would hold the next request for as long as those seconds take to run, although the host had been idle.
- **Holding each request until the guests reach the wall clock.** At a pace below 1, each wait adds to the next, so the waits grow geometrically.
- **Forgiving the time for which a request was held.** This is the design. Waits stay in proportion to sleeps, and the job that advances the cluster still tries to make up the whole lag.

The first version held every piece that a client sent. Go allows a TLS handshake 10 s, so a lag well under the limit would have failed kubectl with no error from us. Handshakes now pass at once, and the request after them is held.

Nothing outside a process can stop its monotonic clock, so an oracle with a deadline cannot be made right on a slow cluster. The limit of 30 s is a choice, and no measurement. The user knows the slack of their oracle, and can say it.

`host_date` is off by default. It changes the cluster for good, and a jump can expire tokens and certificates that the task depends on.
