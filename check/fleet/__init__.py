"""Rollouts, hosts, stores and controllers, on machines whose network, disks and power can fail."""
