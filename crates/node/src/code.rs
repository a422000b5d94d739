//! Keeps the program's code in huge pages, which all nodes of a host share.
//!
//! A node that is woken for one request runs through hundreds of small functions, each on a page of its own, and finds
//! none of those pages in the processor's table. `journal/hubs.md` has the figures.

const HUGE_PAGE_BYTES: usize = 2 << 20;
/// `MADV_COLLAPSE`, which not every C library names.
const COLLAPSE: libc::c_int = 25;

/// Where the kernel, the file system or the linker does not allow it, nothing changes.
#[expect(unsafe_code, reason = "no safe library gives this advice about the program's own pages")]
pub fn use_huge_pages() {
    unsafe extern "C" {
        // The linker defines them.
        static __executable_start: u8;
        static etext: u8;
    }
    let start = (&raw const __executable_start).addr().next_multiple_of(HUGE_PAGE_BYTES);
    let end = (&raw const etext).addr() / HUGE_PAGE_BYTES * HUGE_PAGE_BYTES;
    for page in (start..end).step_by(HUGE_PAGE_BYTES) {
        // SAFETY: this advice changes no byte and no address.
        unsafe { libc::madvise(std::ptr::without_provenance_mut(page), HUGE_PAGE_BYTES, COLLAPSE) };
    }
}
