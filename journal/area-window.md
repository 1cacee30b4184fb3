# An area's window

## Tables
