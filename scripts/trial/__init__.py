"""What the trials share: a job's processes, its clients, and the judges."""
