"""What the trials of changes and upgrades share: a job's processes, its clients, and the judges."""
