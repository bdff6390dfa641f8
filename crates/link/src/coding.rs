//! Cuts a message into equal fragments and adds Reed-Solomon parity, so that any `count` of them
//! rebuild it. A lost fragment then costs no round trip.

use std::cell::Cell;
use std::rc::Rc;
use std::sync::OnceLock;

use reed_solomon_erasure::galois_8::ReedSolomon;

/// The longest fragment. It leaves room for a pulse and a challenge.
const MAX_FRAGMENT: usize = 1_100;
/// Parity fragments that a message has, though few are usually sent.
const PARITY: usize = 6;
/// Messages of more fragments have no parity, since decoding is cubic. A crowd's list has about 80.
const MAX_CODED: usize = 100;
/// The chance of needing a resend that parity aims for. All 59 listeners must get a proposal, so
/// this makes about one view in a hundred wait.
pub(crate) const ACCEPTED_RISK: f32 = 2e-4;
/// The same in a call of a dozen at most, whose views take fewer messages. One packet that was lost
/// lately then does not have each of them sent three times.
pub(crate) const RISK_AMONG_FEW: f32 = 1e-3;
/// The same on a shared wireless network, where a spare makes everybody else wait. A short message on a clean
/// link has none.
pub(crate) const RISK_ON_WIRELESS: f32 = 3.5e-2;
/// Loss is assumed to be at least this: a link's short history can't tell it from none.
const ASSUMED_LOSS: f32 = 0.01;

/// How a message of some length is cut.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Shape {
    pub length: usize,
    /// Fragments that hold the message itself.
    pub count: usize,
    /// Bytes in each. The last is padded.
    pub size: usize,
    /// Fragments in all, with parity.
    pub total: usize,
}

impl Shape {
    pub fn of(length: usize) -> Self {
        let count = length.div_ceil(MAX_FRAGMENT).max(1);
        let total = if count <= MAX_CODED { count + PARITY } else { count };
        Self { length, count, size: length.div_ceil(count), total }
    }

    /// Whether `bytes` could be the fragment at `index`.
    pub fn fits(&self, index: usize, bytes: &[u8]) -> bool {
        index < self.total && bytes.len() == self.size
    }

    /// How many fragments to add to `needed` so that enough very likely arrive.
    pub fn spares(&self, needed: usize, loss: f32, risk: f32) -> usize {
        let loss = loss.clamp(ASSUMED_LOSS, 0.5);
        // `exactly` is the chance that the last needed fragment arrives after `spares` losses.
        let mut exactly = (1.0 - loss).powi(needed as i32);
        let (mut spares, mut enough) = (0, exactly);
        while 1.0 - enough > risk && spares < (self.total - self.count).min(needed + 2) {
            exactly *= loss * (needed + spares) as f32 / (spares + 1) as f32;
            enough += exactly;
            spares += 1;
        }
        spares
    }

    /// Making one is cubic too. The last is often needed again: to serve a message that has just been
    /// rebuilt, or by the next peer of a simulation.
    fn code(&self) -> Rc<ReedSolomon> {
        thread_local!(static LAST: Cell<Option<Rc<ReedSolomon>>> = Cell::default());
        let counts = (self.count, self.total - self.count);
        let last =
            LAST.take().filter(|it| (it.data_shard_count(), it.parity_shard_count()) == counts);
        let code = last.unwrap_or_else(|| {
            Rc::new(ReedSolomon::new(counts.0, counts.1).expect("fewer than 256 fragments"))
        });
        LAST.set(Some(code.clone()));
        code
    }
}

/// The fragments of one message that have come so far.
pub(crate) struct Pieces {
    pub shape: Shape,
    pub held: Indexes,
    fragments: Vec<Option<Vec<u8>>>,
}

impl Pieces {
    pub fn new(shape: Shape) -> Self {
        Self { shape, held: Indexes::default(), fragments: vec![None; shape.total] }
    }

    /// Takes a fragment that fits the shape, and returns whether there are now enough.
    pub fn add(&mut self, index: usize, bytes: &[u8]) -> bool {
        self.fragments[index].get_or_insert_with(|| bytes.to_vec());
        self.held.insert(index);
        self.held.len() >= self.shape.count
    }

    /// The message, once there are enough.
    pub fn rebuild(self) -> Vec<u8> {
        let Self { shape, mut fragments, .. } = self;
        if shape.count > 1 && fragments[..shape.count].contains(&None) {
            shape.code().reconstruct_data(&mut fragments).expect("enough equal fragments");
        }
        let mut message = Vec::with_capacity(shape.count * shape.size);
        fragments.iter().flatten().take(shape.count).for_each(|bytes| message.extend(bytes));
        message.truncate(shape.length);
        message
    }
}

/// A message to send, shared by every link that carries it.
pub(crate) struct Body {
    pub shape: Shape,
    padded: Vec<u8>,
    parity: OnceLock<Vec<Vec<u8>>>,
}

impl Body {
    pub fn new(message: &[u8], shape: Shape) -> Self {
        let mut padded = vec![0; shape.count * shape.size];
        padded[..message.len()].copy_from_slice(message);
        Self { shape, padded, parity: OnceLock::new() }
    }

    pub fn message(&self) -> &[u8] {
        &self.padded[..self.shape.length]
    }

    /// The parity of a lone fragment is a copy of it.
    pub fn fragment(&self, index: usize) -> &[u8] {
        let Shape { count, size, .. } = self.shape;
        match index.checked_sub(count) {
            _ if count == 1 => &self.padded,
            None => &self.padded[index * size..][..size],
            Some(spare) => &self.parity.get_or_init(|| self.encode())[spare],
        }
    }

    fn encode(&self) -> Vec<Vec<u8>> {
        let data: Vec<_> = self.padded.chunks(self.shape.size).collect();
        let mut parity = vec![vec![0; self.shape.size]; self.shape.total - self.shape.count];
        self.shape.code().encode_sep(&data, &mut parity).expect("equal fragments");
        parity
    }
}

/// A set of fragment indexes.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) struct Indexes(pub [u8; 32]);

impl Indexes {
    pub fn contains(&self, index: usize) -> bool {
        self.0[index / 8] & 1 << (index % 8) != 0
    }

    pub fn insert(&mut self, index: usize) {
        self.0[index / 8] |= 1 << (index % 8);
    }

    pub fn remove(&mut self, index: usize) {
        self.0[index / 8] &= !(1 << (index % 8));
    }

    pub fn first(&self) -> Option<usize> {
        let byte = self.0.iter().position(|&byte| byte != 0)?;
        Some(byte * 8 + self.0[byte].trailing_zeros() as usize)
    }

    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }

    pub fn len(&self) -> usize {
        self.0.iter().map(|byte| byte.count_ones() as usize).sum()
    }
}

#[cfg(test)]
mod tests {
    use muster_base::Random;

    use muster_net::MAX_MESSAGE;

    use super::*;

    #[test]
    fn any_count_of_the_fragments_rebuild_the_message() {
        let mut random = Random::from_seed([1; 32]);
        for _ in 0..40 {
            let mut message = vec![0; MAX_FRAGMENT + 1 + random.below(40_000)];
            random.fill(&mut message);
            let usual = Shape::of(message.len());
            for shape in [usual, Shape { total: 2 * usual.count + 3, ..usual }] {
                let (body, mut pieces) = (Body::new(&message, shape), Pieces::new(shape));
                let mut indexes = std::iter::repeat_with(|| random.below(shape.total));
                indexes.find(|&index| pieces.add(index, body.fragment(index)));
                assert!(pieces.rebuild() == message);
            }
        }
    }

    #[test]
    fn spares_grow_with_length_and_loss() {
        let spares =
            |count, loss| Shape::of(count * MAX_FRAGMENT).spares(count, loss, ACCEPTED_RISK);
        assert_eq!([1, 3, 9].map(|count| spares(count, 0.0)), [1, 2, 2]);
        assert_eq!([1, 3, 9].map(|count| spares(count, 0.1)), [3, 4, 6]);
    }

    #[test]
    fn every_index_fits_in_a_byte() {
        assert!(Shape::of(MAX_MESSAGE).total <= 256);
    }
}
