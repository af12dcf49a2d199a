"""Pure decisions: a job's state machine, placement and fair shares. No I/O and no clock."""
