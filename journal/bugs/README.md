# Bugs

One file for each bug, or kind of bug, that has been worked on since the second release, `8284b24`. It says who found it, how it
showed, its cause, the fix, the test and the cost. [bugs.md](../bugs.md) has the earlier ones, and the README has
[those that are open](../../README.md#known-issues).

The reviews, trials and testers that these files name were all models. Nothing here was found in the field.
