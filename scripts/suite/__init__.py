"""Runs the tests side by side. journal/suite.md has the design and its numbers."""
