//! How many pages a range asks for at once: enough to fill the link, and no more, since all else queues behind them.

use std::time::Duration;

const MOST_PAGES: usize = 8;
/// A page that takes this much longer than the quickest has waited behind others.
const QUEUE: Duration = Duration::from_millis(250);

pub(crate) struct Window {
    pub pages: usize,
    quickest: Duration,
}

impl Default for Window {
    fn default() -> Self {
        Self { pages: MOST_PAGES, quickest: Duration::MAX }
    }
}

impl Window {
    /// A page has come after `waited`.
    pub fn measure(&mut self, waited: Duration) {
        // The first page travels alone, so all of its time may be the link's.
        self.pages = match self.quickest {
            Duration::MAX if waited > QUEUE => 2,
            quickest if waited > quickest.saturating_add(QUEUE) => (self.pages - 1).max(1),
            _ => (self.pages + 1).min(MOST_PAGES),
        };
        self.quickest = self.quickest.min(waited);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The most pages out at once after the first few, on a link that takes so long for a round trip and for a page.
    fn most_pages(trip_ms: u64, page_ms: u64) -> usize {
        let mut window = Window::default();
        window.measure(Duration::from_millis(trip_ms + page_ms));
        let sizes = (0..50).map(|_| {
            window.measure(Duration::from_millis((trip_ms + page_ms).max(window.pages as u64 * page_ms)));
            window.pages
        });
        sizes.skip(10).max().unwrap()
    }

    #[test]
    fn a_thin_link_holds_few_pages_and_a_long_one_many() {
        assert_eq!([most_pages(1, 400), most_pages(1, 5), most_pages(600, 20)], [2, MOST_PAGES, MOST_PAGES]);
    }
}
