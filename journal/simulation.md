# Simulating the whole cluster

## The ten old bugs

These were chosen before any was tried, from the bugs of rank 1 in 0.7.0. They are those that need only faults, a named scenario and the API.

UW1, UW5, UW6, UW7, PR1, JS39, OT2, OT4, SX1 and RG4.

The others of rank 1 need etcd and its keepers (LF1, LF7, BK6), load (RG2, LY3), days (LS1), a damaged file (LS2), new settings (UW9), special liars (LY1, LY2) or two streams (PR2), or lie in the estimators, the readers and access.
