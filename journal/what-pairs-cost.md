# What pairs cost

## Counting first

A rate of failure needs a thousand hard seeds before a gain of a third is more than luck. Counts of datagrams are steady on a hundred. So each step
here is judged by `bench/census.py`. The simulator cannot open a sealed datagram, so the links label each as they seal it, on a thread that asks for that.
A datagram counts under the longest thing in it.
