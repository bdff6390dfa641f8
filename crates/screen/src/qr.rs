//! QR codes, for tickets and cards.

use fast_qr::{ECL, QRBuilder};
use muster_session::failure::{Failure, Reason};

/// The light border that scanners need, in modules.
const MARGIN: usize = 4;

/// Where a code is shown.
pub enum Medium {
    /// It must be small.
    Screen,
    /// It must survive a fold or a stain.
    Paper,
}

/// Rows of modules, true where dark. Capitals and digits pack into two thirds of the space.
pub fn modules(text: &str, medium: Medium) -> Result<Vec<Vec<bool>>, Failure> {
    let level = match medium {
        Medium::Screen => ECL::L,
        Medium::Paper => ECL::M,
    };
    let code = QRBuilder::new(text).ecl(level).build().map_err(|why| Reason::Other.because(why))?;
    let inside = |at: usize| at.checked_sub(MARGIN).filter(|at| *at < code.size);
    let dark = |x, y| inside(x).zip(inside(y)).is_some_and(|(x, y)| code[y][x].value());
    let side = 0..code.size + 2 * MARGIN;
    Ok(side.clone().map(|y| side.clone().map(|x| dark(x, y)).collect()).collect())
}
