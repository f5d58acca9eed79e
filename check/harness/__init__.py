"""What all scenarios share: the record, the namespaces that each is played in, the scheduler and the report."""
