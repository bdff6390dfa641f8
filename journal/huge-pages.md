# The program's code in huge pages

Area: speed. Status: decided.

**Steady voice costs 14 to 19% less with the code in pages of 2 MB.** The price is about 33 MB of page cache that stays mapped, once for each host.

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

## How it is done

`build.rs` links with `max-page-size=2097152`, and a peer calls `madvise(MADV_COLLAPSE)` on its code, once, on a thread that then ends. The first process after a copy or a boot took 90 to 140 ms for that, and later ones 0.3 to 4.
The pages are the file's, so all processes share them. It takes a kernel and a file system that can hold a file in huge pages, as ext4 did here under Linux 7.3. Elsewhere the call fails, and nothing else changes.

## What it costs

- **Memory.** All the code is resident: a process's `Rss` was 36 MB with nothing else done, and 43 MB for a lab peer. Its private memory is as before, and among 60 peers its share is half a megabyte. The kernel can still take the pages back.
- **Nine bits of the code's random address,** of 28 or more. So 32-bit builds are left as they were.
- No gain was measured on a device with one peer, or on ARM.
