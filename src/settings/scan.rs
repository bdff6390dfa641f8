//! Reading a QR code from a page's camera. A process of its own does it: the library can panic on a
//! strange picture, and a panic would end the call.

use std::collections::BTreeSet;
use std::io::{self, Read, Write};
use std::process::Stdio;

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
    let width = usize::from(u16::from_le_bytes(*width)).max(1);
    let point = |x: usize, y: usize| points[y * width + x];
    let mut image = rqrr::PreparedImage::prepare_from_greyscale(width, points.len() / width, point);
    let grids = image.detect_grids();
    let texts = BTreeSet::from_iter(grids.iter().filter_map(|grid| Some(grid.decode().ok()?.1)));
    Ok(serde_json::to_writer(io::stdout(), &texts)?)
}
