//! A secret key leaves no copy of itself in freed memory.

use keelway_format::SecretKey;
use std::alloc::{GlobalAlloc, Layout, System};
use std::hint::black_box;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

const SEED: [u8; 32] = *b"a secret of thirty-two bytes ...";
static FREED_WITH_SEED: AtomicUsize = AtomicUsize::new(0);

/// Looks at each block as it is freed.
struct Snoop;

#[global_allocator]
static ALLOCATOR: Snoop = Snoop;

// SAFETY: the system's allocator does the work, and a block is read only while it is still allocated.
#[expect(unsafe_code, reason = "only an allocator can see memory as it is freed")]
unsafe impl GlobalAlloc for Snoop {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        unsafe { System.alloc_zeroed(layout) }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        let bytes = unsafe { std::slice::from_raw_parts(block, layout.size()) };
        FREED_WITH_SEED.fetch_add(bytes.windows(SEED.len()).any(|part| part == SEED).into(), Relaxed);
        unsafe { System.dealloc(block, layout) }
    }
}

#[test]
fn the_last_clone_wipes_the_secret() {
    let keys = black_box(vec![SecretKey::from_seed(SEED); 3]);
    let last = Box::new(keys[0].clone());
    drop(keys);
    assert_eq!(last.seed(), SEED);
    drop(black_box(last));
    assert_eq!(FREED_WITH_SEED.load(Relaxed), 0);

    drop(black_box(Box::new(SEED)));
    assert_eq!(FREED_WITH_SEED.load(Relaxed), 1, "a copy that is not wiped is noticed");
}
