# A cut goes to another host as one stream of patches

**Decision:** a far host makes a *replica* of a fork's cut from one stream. The stream has the pages that differ from the environment's, as XORs, hot ones first. They are encoded once, in the owner's engine, and decoded straight into the other engine's RAM.
It replaced loans, forecasts, the list of recently used blobs, and preloads of running parents. 1a84d50 is the last commit that has those.
