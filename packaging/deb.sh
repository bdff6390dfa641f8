#!/usr/bin/env bash
# Builds dist/muster_VERSION_ARCH.deb, and prints its path. Needs Rust and dpkg-dev, but not root.
set -euo pipefail
cd "$(dirname "$0")/.."
umask 022

cargo build --release --locked >&2
program=${CARGO_TARGET_DIR:-target}/release/muster
version=$("$program" --version | cut -d ' ' -f 2)
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
root=$work/debian/muster
share=$root/usr/share

install -D --strip "$program" "$root/usr/bin/muster"
install -Dm644 -t "$root/usr/lib/systemd/user" packaging/muster.service
install -D -t "$share/muster" packaging/voice-first.sh
install -Dm644 -t "$share/applications" packaging/muster.desktop
install -Dm644 web/icon.svg "$share/icons/hicolor/scalable/apps/muster.svg"
install -Dm644 -t "$share/doc/muster" README.md ARCHITECTURE.md CONTRIBUTING.md
install -Dm644 LICENSE-MIT "$share/doc/muster/copyright"
gzip -9nc CHANGELOG.md >"$share/doc/muster/changelog.gz"
cp -r docs "$share/doc/muster"
"$program" manual --out "$share/man/man1"
gzip -9n "$share"/man/man1/*
"$program" completions bash | install -Dm644 /dev/stdin "$share/bash-completion/completions/muster"
"$program" completions zsh | install -Dm644 /dev/stdin "$share/zsh/vendor-completions/_muster"
"$program" completions fish | install -Dm644 /dev/stdin "$share/fish/vendor_completions.d/muster.fish"

mkdir "$root/DEBIAN"
touch "$work/debian/control"
depends=$(cd "$work" && dpkg-shlibdeps -O "$root/usr/bin/muster" | cut -d = -f 2-)
install -Dm644 /dev/stdin "$root/DEBIAN/control" <<CONTROL
Package: muster
Version: $version
Architecture: $(dpkg --print-architecture)
Maintainer: ${DEBFULLNAME:-The Muster maintainers}${DEBEMAIL:+ <$DEBEMAIL>}
Installed-Size: $(du -sk "$root" | cut -f 1)
Depends: $depends
Recommends: libasound2, xdg-utils
Section: comm
Priority: optional
Description: encrypted group calls with no server
 The members of a call agree on each change to its member list by majority
 vote. Every list gets a fresh key, and the audio does not pause meanwhile.
CONTROL

mkdir -p dist
package=dist/muster_${version}_$(dpkg --print-architecture).deb
dpkg-deb --root-owner-group --build "$root" "$package" >&2
echo "$package"
