"""An app's life through faults and recoveries, as its SDKs and its command line see it."""
