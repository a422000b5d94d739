"""Checks Keelway's promises from outside. Written from the docs alone, it shares no code with the product."""
