"""Fleet folders and exports that earlier releases wrote, and what made them. See README.md."""
