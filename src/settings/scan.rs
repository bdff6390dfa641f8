//! Reading a QR code from a page's camera. A process of its own does it: the library can panic on a
//! strange picture, and a panic would end the call.

use std::collections::BTreeSet;
use std::io::{self, Read, Write};
use std::process::Stdio;

use rxing::common::HybridBinarizer;
use rxing::multi::MultipleBarcodeReader;
use rxing::qrcode::cpp_port::QrReader;
use rxing::{BinaryBitmap, DecodeHints, Luma8LuminanceSource};

/// The texts of its codes.
pub fn scan(picture: &[u8]) -> Option<Vec<String>> {
    let mut command = muster_node::this_program().ok()?;
    command.arg("read-code").stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::null());
    let mut reader = command.spawn().ok()?;
    let _ = reader.stdin.take()?.write_all(picture);
    serde_json::from_slice(&reader.wait_with_output().ok()?.stdout).ok()
}

/// Prints the different texts of the codes in the picture on standard input.
pub fn read_code() -> io::Result<()> {
    let mut picture = Vec::new();
    io::stdin().read_to_end(&mut picture)?;
    let (width, points) = picture.split_first_chunk().ok_or(io::ErrorKind::InvalidData)?;
    let texts = texts(u16::from_le_bytes(*width).into(), points.to_vec()).unwrap_or_default();
    Ok(serde_json::to_writer(io::stdout(), &texts)?)
}

fn texts(width: u32, points: Vec<u8>) -> Option<BTreeSet<String>> {
    let height = u32::try_from(points.len()).ok()?.checked_div(width)?;
    let grey = Luma8LuminanceSource::new(points, width, height).ok()?;
    let mut image = BinaryBitmap::new(HybridBinarizer::new(grey));
    let hints = DecodeHints { TryHarder: Some(true), ..DecodeHints::default() };
    let codes = QrReader.decode_multiple_with_hints(&mut image, &hints).ok()?;
    Some(codes.iter().map(|code| code.getText().to_owned()).collect())
}

#[cfg(test)]
mod tests {
    use muster_screen::qr::{Medium, modules};

    use super::*;

    const SIDE: u32 = 480;

    /// As a camera sees it on a grey desk: turned, and tilted away.
    fn photograph(text: &str, turn: f64) -> Vec<u8> {
        let code = modules(text, Medium::Paper).unwrap();
        let (sin, cos) = turn.sin_cos();
        let point = |at: u32| {
            let [x, y] = [at % SIDE, at / SIDE].map(|it| (f64::from(it) - 240.0) / 320.0);
            let (x, y) = (x * cos + y * sin, y * cos - x * sin);
            let [x, y] = [x, y].map(|it| (it / (1.0 + x / 10.0) + 0.5) * code.len() as f64);
            let module = code.get(y as usize).and_then(|row| row.get(x as usize));
            module.filter(|_| x.min(y) >= 0.0).map_or(150, |dark| if *dark { 40 } else { 210 })
        };
        (0..SIDE * SIDE).map(point).collect()
    }

    #[test]
    fn a_code_as_long_as_a_card_is_read_whatever_it_says_and_however_it_is_held() {
        for n in 0..100_u32 {
            let word = |at: u32| format!("{:08X}", crc32fast::hash(&(n * 64 + at).to_le_bytes()));
            let text = String::from_iter((0..45).map(word));
            let read = texts(SIDE, photograph(&text, f64::from(n) * 0.37));
            assert_eq!(read, Some(BTreeSet::from([text])), "picture {n}");
        }
    }
}
