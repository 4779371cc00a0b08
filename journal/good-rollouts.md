# Counting good rollouts
