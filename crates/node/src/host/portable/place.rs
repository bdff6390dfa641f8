//! What marks this hardware, and is not on its disk: the number that its maker gave it.

#![expect(unsafe_code, reason = "one call to the system")]

/// Boards that were never given a number have one of these.
const BLANKS: [[u8; 16]; 3] =
    [[0; 16], [0xff; 16], [0, 2, 0, 3, 0, 4, 0, 5, 0, 6, 0, 7, 0, 8, 0, 9]];

pub fn hardware() -> Vec<Vec<u8>> {
    number().filter(|it| !BLANKS.contains(it)).map(Vec::from).into_iter().collect()
}

#[cfg(target_os = "macos")]
fn number() -> Option<[u8; 16]> {
    let (mut number, limit) = ([0; 16], nix::libc::timespec { tv_sec: 1, tv_nsec: 0 });
    // SAFETY: it writes 16 bytes.
    (unsafe { nix::libc::gethostuuid(number.as_mut_ptr(), &limit) } == 0).then_some(number)
}

/// The UUID in the firmware's table about the system, which any user may read.
#[cfg(windows)]
fn number() -> Option<[u8; 16]> {
    use windows_sys::Win32::System::SystemInformation::{GetSystemFirmwareTable, RSMB};

    const SYSTEM: u8 = 1;
    let mut tables = vec![0_u8; 1 << 17];
    // SAFETY: it writes no more than the length that it is given.
    let length =
        unsafe { GetSystemFirmwareTable(RSMB, 0, tables.as_mut_ptr().cast(), tables.len() as u32) };
    // Each table is its kind, its length, its fields, and then texts that end in two zeros.
    let mut rest = tables.get(8..length as usize)?;
    loop {
        let (fields, texts) = rest.split_at_checked(usize::from(*rest.get(1)?))?;
        if fields.first() == Some(&SYSTEM) {
            return fields.get(8..24)?.try_into().ok();
        }
        rest = &texts[texts.windows(2).position(|pair| pair == [0, 0])? + 2..];
    }
}
