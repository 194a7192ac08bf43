"""Plays scenarios of grants, reclaims and faults against a job, and works out what they cost."""
