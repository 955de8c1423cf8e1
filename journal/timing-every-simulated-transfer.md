# Timing every simulated transfer

The simulation now holds each transfer to promise 5, with overlap from an ideal schedule, unless a fault between its own two machines overlaps it.
