# Junk cost a handshake for each gate

**Seen.** Junk that began like a knock took 80 µs at 13 gates, which a long name has. So 45 Mbit/s of it would
fill the thread that carries the audio.

**Cause.** Only Noise could tell which gate a knock was for, so each was tried.

**Fix.** A knock ends with four bytes of a hash of its gate and its ephemeral key. Junk took 4.5 µs with a first, slower
version of that hash. A spoilt copy of a real knock costs one handshake.

**Test.** `junk_in_the_shape_of_a_knock_costs_no_more_at_many_gates_than_one_knock_does`, which counts allocations.

**Cost.** The wire format has changed, and a long knock is four bytes longer.

**On the way.** Appending the tag doubled the capacity of each kept knock, which a test of memory caught.
