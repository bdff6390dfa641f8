//! Asks for memory before it is needed.
//!
//! A peer sleeps between frames, and wakes to find its state gone from the processor's caches. Read
//! as the code comes to it, each line of 64 bytes is a separate wait for main memory. Asked for
//! together, twenty come in the time of one. These are only hints, and change no result.

/// A map in one piece of memory, which [`warm`] can fetch whole. For those that every frame reads.
pub type FlatMap<K, V> = litemap::LiteMap<K, V>;

const LINE: usize = 64;

/// Starts to fetch the bytes of `value`, but not what it points to.
#[inline]
pub fn warm<T: ?Sized>(value: &T) {
    warm_bytes(std::ptr::from_ref(value).cast(), size_of_val(value));
}

/// Starts to fetch the room for the first `count` items of a buffer that is about to be filled.
#[inline]
pub fn warm_start<T>(buffer: &Vec<T>, count: usize) {
    warm_bytes(buffer.as_ptr().cast(), count.min(buffer.capacity()) * size_of::<T>());
}

/// Starts to fetch `length` bytes from `start`, which may be any address at all.
#[inline]
pub fn warm_bytes(start: *const u8, length: usize) {
    let skew = start.addr() % LINE;
    for line in 0..(skew + length).div_ceil(LINE) {
        prefetch(start.wrapping_sub(skew).wrapping_add(line * LINE));
    }
}

#[inline]
#[allow(unsafe_code, unused_variables)]
fn prefetch(address: *const u8) {
    // SAFETY: a prefetch reads nothing that the program can see, and never faults.
    #[cfg(target_arch = "x86_64")]
    unsafe {
        std::arch::x86_64::_mm_prefetch(address.cast(), std::arch::x86_64::_MM_HINT_T0);
    }
    // SAFETY: as above.
    #[cfg(target_arch = "aarch64")]
    unsafe {
        std::arch::asm!("prfm pldl1keep, [{}]", in(reg) address, options(nostack, readonly, preserves_flags));
    }
}
