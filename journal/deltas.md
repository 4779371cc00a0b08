# Pages are sent as deltas, and stored whole

**Decision:** copies and standbys cross the network compressed against an earlier cut that both hosts have. The receiver stores each blob whole.
The 32,014 blobs of one rollout's checkpoint are 20.8 MiB as plain frames, and 8.0 MiB as deltas.
Stored deltas would be 9.7 MiB, but no earlier build could read them, and a host may be rolled back.
