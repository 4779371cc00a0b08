# Admission by CPU
