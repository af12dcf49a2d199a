"""Pure decisions: plans, costs, the job's state machine and fair shares. No I/O and no clock."""
