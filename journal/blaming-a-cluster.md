# Blaming a cluster
