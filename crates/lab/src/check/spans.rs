//! Sets of moments.

use std::ops::Range;

use super::Micros;

/// Stretches of time in order, none touching the next.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Spans(Vec<Range<Micros>>);

impl Spans {
    /// Adds a stretch that starts no earlier than the last one did.
    pub fn push(&mut self, span: Range<Micros>) {
        match self.0.last_mut() {
            _ if span.is_empty() => {}
            Some(last) if span.start <= last.end => last.end = last.end.max(span.end),
            _ => self.0.push(span),
        }
    }

    pub fn iter(&self) -> impl DoubleEndedIterator<Item = Range<Micros>> {
        self.0.iter().cloned()
    }

    pub fn length(&self) -> Micros {
        self.iter().map(|span| span.end - span.start).sum()
    }

    /// The stretch that holds `time`.
    pub fn around(&self, time: Micros) -> Option<Range<Micros>> {
        self.within(time..time + 1).next()
    }

    /// The whole stretches that share a moment with `window`.
    pub fn within(&self, window: Range<Micros>) -> impl Iterator<Item = Range<Micros>> {
        let first = self.0.partition_point(|span| span.end <= window.start);
        self.0[first..].iter().take_while(move |span| span.start < window.end).cloned()
    }

    pub fn touches(&self, window: Range<Micros>) -> bool {
        self.within(window).next().is_some()
    }

    pub fn intersect(&self, other: &Spans) -> Spans {
        let parts =
            |span: Range<Micros>| other.within(span.clone()).map(move |part| overlap(&span, &part));
        Spans(self.iter().flat_map(parts).collect())
    }

    pub fn without(&self, other: &Spans) -> Spans {
        let mut rest = Spans::default();
        for mut span in self.iter() {
            for hole in other.within(span.clone()) {
                rest.push(span.start..hole.start);
                span.start = hole.end;
            }
            rest.push(span);
        }
        rest
    }
}

impl IntoIterator for Spans {
    type Item = Range<Micros>;
    type IntoIter = std::vec::IntoIter<Self::Item>;

    fn into_iter(self) -> Self::IntoIter {
        self.0.into_iter()
    }
}

impl FromIterator<Range<Micros>> for Spans {
    fn from_iter<I: IntoIterator<Item = Range<Micros>>>(spans: I) -> Self {
        let mut sorted: Vec<_> = spans.into_iter().collect();
        sorted.sort_by_key(|span| span.start);
        let mut spans = Self::default();
        sorted.into_iter().for_each(|span| spans.push(span));
        spans
    }
}

pub fn overlap(a: &Range<Micros>, b: &Range<Micros>) -> Range<Micros> {
    a.start.max(b.start)..a.end.min(b.end)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn set_operations_split_and_merge_stretches() {
        let a = Spans::from_iter([20..30, 0..5, 5..10]);
        let b = Spans::from_iter([3..4, 8..25]);
        assert_eq!(a.0, [0..10, 20..30]);
        assert_eq!(a.intersect(&b).0, [3..4, 8..10, 20..25]);
        assert_eq!(a.without(&b).0, [0..3, 4..8, 25..30]);
        assert_eq!((a.around(9), a.around(10)), (Some(0..10), None));
    }
}
