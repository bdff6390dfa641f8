//! What marks this hardware, and is not on its disk. Any user can read all of it.

use std::fs;
use std::os::fd::AsRawFd;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;

use nix::libc;
use socket2::{Domain, Socket, Type};

/// Where boards without a PC's firmware give their serial number. A PC shows its own only to root.
const SERIALS: [&str; 2] =
    ["sys/firmware/devicetree/base/serial-number", "sys/devices/soc0/serial_number"];
/// Drawn at each boot. Where nothing else is to be had, it serves until the next.
const BOOT: &str = "proc/sys/kernel/random/boot_id";

pub fn hardware() -> Vec<Vec<u8>> {
    hardware_under(Path::new("/"), factory_address)
}

/// This boot, and the board's serial number, or else the factory address of each built-in adapter.
fn hardware_under(root: &Path, address_of: impl Fn(&Path) -> Option<Vec<u8>>) -> Vec<Vec<u8>> {
    let is_set = |id: &Vec<u8>| id.iter().any(|byte| !b"0\0\n".contains(byte));
    let read = |file: &str| fs::read(root.join(file)).ok().filter(is_set);
    let mut parts = Vec::from_iter(SERIALS.into_iter().filter_map(read));
    // A board with a serial number may well take its addresses from files, which an image has too.
    if parts.is_empty() {
        let adapters = fs::read_dir(root.join("sys/class/net")).into_iter().flatten().flatten();
        let built_in = adapters.map(|it| it.path()).filter(|it| is_built_in(it));
        parts.extend(built_in.filter_map(|it| address_of(&it)).filter(is_set));
    }
    parts.extend(read(BOOT));
    parts
}

/// Whether it is hardware, and none that could be plugged into another tablet beside the image.
fn is_built_in(adapter: &Path) -> bool {
    let is_plugged_in = |part: &Path| {
        fs::read_link(part.join("subsystem")).is_ok_and(|bus| bus.ends_with("usb"))
            || fs::read(part.join("removable")).is_ok_and(|it| it == b"removable\n")
    };
    adapter.join("device").canonicalize().is_ok_and(|it| !it.ancestors().any(is_plugged_in))
}

/// The address that `ethtool -P` shows, which stays when the one in use is randomised.
#[allow(unsafe_code)]
fn factory_address(adapter: &Path) -> Option<Vec<u8>> {
    const ETHTOOL_GPERMADDR: u32 = 0x20;
    #[repr(C)]
    struct Question {
        command: u32,
        length: u32,
        address: [u8; 32],
    }
    let mut question = Question { command: ETHTOOL_GPERMADDR, length: 32, address: [0; 32] };
    let name = adapter.file_name()?.as_bytes();
    let mut request = libc::ifreq {
        ifr_name: std::array::from_fn(|at| name.get(at).map_or(0, |byte| *byte as _)),
        ifr_ifru: libc::__c_anonymous_ifr_ifru { ifru_data: (&raw mut question).cast() },
    };
    let socket = Socket::new(Domain::IPV4, Type::DGRAM, None).ok()?;
    // SAFETY: both structures outlive the call, and the kernel writes `length` bytes of address at most.
    let result =
        unsafe { libc::ioctl(socket.as_raw_fd(), libc::SIOCETHTOOL as _, &raw mut request) };
    question.address.get(..question.length as usize).filter(|_| result == 0).map(Vec::from)
}

#[cfg(test)]
mod tests {
    use std::fs::File;
    use std::os::unix::fs::symlink;

    use super::*;
    use crate::Place;
    use crate::host::files::place_on;

    /// The place of one and the same folder, as an image would keep it, on a host with this boot, serial
    /// number, and adapters, each a bus and a factory address.
    fn place(boot: &str, serial: &str, adapters: &[(&str, &str)]) -> Place {
        let root = tempfile::tempdir().unwrap();
        let write = |file: &str, text: &str| {
            fs::create_dir_all(root.path().join(file).parent().unwrap()).unwrap();
            fs::write(root.path().join(file), text).unwrap();
        };
        let link = |to: &str, from: &str| symlink(root.path().join(to), root.path().join(from));
        write(BOOT, boot);
        write(SERIALS[0], serial);
        for (at, (bus, address)) in adapters.iter().enumerate() {
            let (adapter, port) = (format!("sys/class/net/{at}"), format!("sys/devices/{at}"));
            write(&format!("{adapter}/factory"), address);
            write(&format!("{port}/chip/uevent"), "");
            write(&format!("{port}/removable"), if *bus == "dock" { "removable\n" } else { "" });
            link(&format!("sys/bus/{bus}"), &format!("{port}/subsystem")).unwrap();
            if *bus != "virtual" {
                link(&format!("{port}/chip"), &format!("{adapter}/device")).unwrap();
            }
        }
        let parts = hardware_under(root.path(), |it| fs::read(it.join("factory")).ok());
        place_on(&File::open(env!("CARGO_MANIFEST_DIR")).unwrap(), parts)
    }

    #[test]
    fn a_reboot_keeps_the_place_though_adapters_come_and_go() {
        let before = place("1", "", &[("pci", "wired"), ("pci", "wifi")]);
        assert!(place("2", "", &[("usb", "radio"), ("pci", "wifi")]).is(&before));
        assert!(place("2", "board", &[]).is(&place("1", "board", &[("sdio", "wifi")])));
    }

    #[test]
    fn an_image_on_other_hardware_is_elsewhere_whatever_was_carried_along() {
        let tablet = |boot, wifi| {
            let carried =
                [("usb", "radio"), ("dock", "wired"), ("virtual", "bridge"), ("pci", "\0")];
            place(boot, "0000\n", &[&carried[..], &[("pci", wifi)]].concat())
        };
        assert!(!tablet("1", "one").is(&tablet("2", "other")));
        let board = |boot, serial| place(boot, serial, &[("sdio", "from a file")]);
        assert!(!board("1", "one").is(&board("2", "other")));
    }

    #[test]
    fn a_host_that_shows_no_hardware_knows_its_place_only_until_it_reboots() {
        let bare = |boot| place(boot, "", &[("virtual", "veth")]);
        assert!(bare("1").is(&bare("1")));
        assert!(!bare("1").is(&bare("2")) && !bare("").is(&bare("")));
    }
}
