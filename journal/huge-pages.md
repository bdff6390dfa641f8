# The program's code in huge pages

Area: speed. Status: not in the product.

**With its code in pages of 2 MB, steady voice costs 14 to 19% less on a crowded host, and a tenth less on a device with one peer. It is not in the product,** since that device would hold half as much memory again.

## The problem

[A wake costs what it touches](cold-wakes.md), and it runs through some 300 pages of code. Each process has page tables of its own, so even where 75 peers keep the code itself warm for each other,
every one of those pages takes a walk through cold tables, and in a virtual machine through two sets. The heap had been tried in huge pages, and gained nothing. The code had not.

## What was tried

A release build was copied, with its code moved to a place in the file that is aligned like its address. The copies ran at once on the same six cores: 150 peers in the calls of `fleet_heal`, for 12 s, with no fault.

| µs a frame | Seed 1 | Seed 2 | Seed 1, on four cores each |
| --- | --- | --- | --- |
| As linked | 64.7 | 73.8 | 57.9 |
| In huge pages | 55.5 | 59.5 | 53.6, not at the same time |
| At the same address in every process (`setarch -R`) | 53.2 | | |
| Both | | 50.9 | |

**One address for all is not kept.** Most likely the processes then train one branch predictor for each other. That says that about a fifth of a crowded host's time is an artefact of the lab,
and it does nothing for a device with one peer. The product keeps its random addresses, and so does the lab.

## How the patch does it

`build.rs` links with `max-page-size=2097152`, and a peer calls `madvise(MADV_COLLAPSE)` on its code, once, on a thread that then ends. The first process after a copy or a boot took 90 to 140 ms for that, and later ones 0.3 to 4.
The pages are the file's, so all processes share them. It takes a kernel and a file system that can hold a file in huge pages, as ext4 did here under Linux 7.3. Elsewhere the call fails, and nothing else changes.

## A device with one peer

Four release builds talked in one call of five, each from a file and on a core of its own, for 12 s. The cores were swapped between three rounds.

| | % of a core | Proportional memory, MB |
| --- | --- | --- |
| As linked | 1.82, 2.23, 1.88, 1.92, 1.97, 1.88 | 25 |
| In huge pages | 1.63, 1.68, 1.72, 1.70, 1.70, 1.66 | 39 to 40 |

So it gains about a tenth, which is a fifth of a percent of a core. ARM was not tried.

## Why it is not kept

- **Memory.** All the code is resident, 14 MB more. It is the file's, so the kernel can take it back, and among 60 peers it is half a megabyte each.
- **That cannot be bounded simply.** The two hottest pages of 2 MB have half of the peer thread's samples in the program, and it takes eight to reach 94%. To gather the hot code takes [a linker script](wakes.md#cold-memory).
- **Nine bits of the code's random address,** of 28 or more.

A tablet would pay those for little. For a host with many peers, apply [the patch](huge-pages.patch).
