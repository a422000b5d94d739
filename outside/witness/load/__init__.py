"""Clients that put a network under load, and record all that they send and get back."""
