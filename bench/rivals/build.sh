#!/bin/sh
# Builds the other systems into build/bin. On Debian, first: apt-get install libtoxcore-dev libopus-dev libssl-dev mumble-server
set -e
cd "$(dirname "$0")"
mkdir -p build/bin
cc="gcc -O2 -Wall -Wno-unused-function"
$cc src/udp_floor.c -o build/bin/udp_floor -lm
$cc -rdynamic src/tox_member.c -o build/bin/tox_member -ltoxcore -Wl,--no-as-needed -lopus -lm
$cc src/mumble_member.c -o build/bin/mumble_member -lssl -lcrypto
cargo build --release --manifest-path webrtc/Cargo.toml --target-dir build/cargo
cp build/cargo/release/mesh build/bin/
