"""Choosing a job's code and cuts: plans, their geometry, the planner and its cost model."""
