//! Windows's raw input has one code for both Ctrl keys, and likewise for Alt and Shift.

const SHIFT: u16 = 0x10;
const ALT: u16 = 0x12;
/// Right Shift follows it, and then the two of Ctrl and of Alt.
const LEFT_SHIFT: u16 = 0xa0;
/// Right Ctrl and Alt have the left ones' scan codes, and are marked as extended.
const RIGHT_SHIFT_SCAN: u16 = 0x36;

/// The virtual key that names the side, if `key` has two.
pub fn sided(key: u16, scan_code: u16, is_extended: bool) -> u16 {
    let is_right = if key == SHIFT { scan_code == RIGHT_SHIFT_SCAN } else { is_extended };
    match key {
        SHIFT..=ALT => LEFT_SHIFT + 2 * (key - SHIFT) + u16::from(is_right),
        _ => key,
    }
}

/// The code that 0.4.0 saved for `key`.
pub fn unsided(key: u16) -> u16 {
    key.checked_sub(LEFT_SHIFT).map(|it| SHIFT + it / 2).filter(|it| *it <= ALT).unwrap_or(key)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_side_of_shift_ctrl_and_alt_is_a_key_of_its_own() {
        let keys = [
            (0x10, 0x2a, false),
            (0x10, 0x36, false),
            (0x11, 0x1d, false),
            (0x11, 0x1d, true),
            (0x12, 0x38, false),
            (0x12, 0x38, true),
            (0xa6, 0x6a, true),
            (0x20, 0x39, false),
        ];
        let codes = keys.map(|(key, scan_code, is_extended)| sided(key, scan_code, is_extended));
        assert_eq!(codes, [0xa0, 0xa1, 0xa2, 0xa3, 0xa4, 0xa5, 0xa6, 0x20]);
        assert_eq!(codes.map(unsided), keys.map(|it| it.0));
    }
}
