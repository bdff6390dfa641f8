# What outlasts the log's files

Area: log. Status: decided.

## The problem

The log kept its newest 16 files, whatever was in them. A fault that made 200 views a second in one channel
deleted another channel's urgent press in three minutes. That fault is mended, but ordinary churn does the same
more slowly: [16 MB last 12 minutes](log.md) at seven changes a second in a call of 60.

## Options

Only the last was built. The sizes are from real calls of 60 and of four card holders, on loopback.

| Option | Against |
| --- | --- |
| A share of the room for each call | A call's own views still push out its presses, and the number of calls has no bound |
| Never delete a file that has a press or an expulsion | One press of 280 bytes holds on to 4 MB, so a bounded log keeps a handful |
| Write such rows to a second log as they happen | The logs that people have already get nothing. The writer would have to know what the reader makes of each view, and rows would be there twice |
| **Before a file is deleted, copy out the lines that those rows need** | Each turn reads the whole log |

The copy is made by the reader that `muster log` uses, so it works on every version, and it finds the expulsions that
show only as the difference between a frozen call and its successor. It reads the files that stay too, because their rows
can rest on a card in the one that goes.

An expulsion takes its step, the view before it and the cards of all who were seated: 62 KB in a call of 60, of which 45 are cards
that later ones share, and 6 KB in a call of four. A press would have needed a whole view only for a name, so its line carries the name, in 280 bytes.
Each kind has its own room, so that somebody who presses without end cannot erase an expulsion.

The copy is named for the last file that it stands for, and the reader ignores those up to that number. So a crash between the copy and the deletion
doubles nothing. If the copy cannot be written, nothing is deleted.

## Cost

With 15 files of 4 MB, the most that they can be, a peer started and turned its log over in 1.0 s, in a debug build on a busy machine. That is on the log's
own thread, once for each megabyte of rows. The peer's memory peaked at 92 MB, and at 46 MB once the spare views of the files that stay were dropped as they are read.

Logs of version 1 have no spare views, so one of their expulsions takes every step since the start of its file.

## A guest who was none

A card holder who had left, and was expelled after the log had turned over, was called a guest. Their cards are now kept while the call goes on.
I first took that for the whole fault. But a device that joins after somebody has left never sees the card at all, and a test demanded "guest" for that case.
The log now says so only of somebody whom it saw seated.

## The order of rows

Rows were sorted by the wall clock, so setting it back put later ones first. The order of the lines cannot replace it: talk is written when it ends, and
the views of a related call when the device moves there. Guessing at steps from the times would confuse those with a small one.
So each line now has a number for the run of the program, and the time since boot. Runs stand in the order of their first lines. Older lines are sorted as before.

## Talk in the wrong call

While a device merges back into a call, it hears that call as if it were the one that it is still in. Those frames were logged there,
under a call that had never seated the speaker. They were usually a single frame, but on a slow disk they were seconds, with any urgent press.
Leaving them out would have lost such a press. They are logged under the call that seats the speaker, with the names in the line, since the log may never get that call's view.
