//! Reading a QR code from a page's camera. A process of its own does it: the library can panic on a
//! strange picture, and a panic would end the call.

use std::io::{self, Read, Write};
use std::process::Stdio;

pub fn scan(picture: &[u8]) -> Option<String> {
    let mut command = muster_node::this_program().ok()?;
    command.arg("read-code").stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::null());
    let mut reader = command.spawn().ok()?;
    let _ = reader.stdin.take()?.write_all(picture);
    String::from_utf8(reader.wait_with_output().ok()?.stdout).ok().filter(|it| !it.is_empty())
}

/// Prints the text of the first code in the picture on standard input.
pub fn read_code() -> io::Result<()> {
    let mut picture = Vec::new();
    io::stdin().read_to_end(&mut picture)?;
    let (width, points) = picture.split_first_chunk().ok_or(io::ErrorKind::InvalidData)?;
    let width = usize::from(u16::from_le_bytes(*width)).max(1);
    let point = |x: usize, y: usize| points[y * width + x];
    let mut image = rqrr::PreparedImage::prepare_from_greyscale(width, points.len() / width, point);
    let text = image.detect_grids().iter().find_map(|grid| Some(grid.decode().ok()?.1));
    io::stdout().write_all(text.unwrap_or_default().as_bytes())
}
