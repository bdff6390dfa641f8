# Memory rose after ten minutes of views

Area: speed. Status: fixed.

**Found by** a tester (a model): [from 12 to 47 MB](../promise-check.md), and then no higher.

**Cause,** from reading. Before the log deletes a file, it parses all its files to see what must be kept. That is bounded by the log's size, and is no leak. It was not changed.

**It stops.** Three real peers of 0.5.0, with no audio, went through 70,378 views and 1,675 visitors in 75 minutes. Their anonymous memory stood at 10 to 12 MB, and rose in one step to between 34 and 37 MB near view 15,000.
From view 48,000 to the end it grew by 0, 4 and 68 kB.

**The protocol alone** was soaked for 30 minutes at `fd6b2eea`, and then stopped, so its promises were not checked. In each ten minutes the median peer had 4.5, 5.0 and 5.2 MB of anonymous memory, and the largest sample was 7.6 MB. That slows, but is not shown to stop.
