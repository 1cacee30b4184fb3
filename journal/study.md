# Studying an archive

## The problem

A utility trusts a monitor only after it has seen what the monitor would have said last year. In 0.8.0, `analyze` refused a folder, stopped at one empty file, and saved nothing.
It unpacked every file before it began, so a month of 300 PMUs would have needed 900 GB of scratch space.
