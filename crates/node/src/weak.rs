//! Tables of values that last only while somebody uses them.

use foldhash::HashMap;
use std::hash::Hash;
use std::sync::{Arc, Weak};

/// The value that others hold under this key, or a new one. Dead rows are swept at a constant cost for each call.
pub fn entry<K: Eq + Hash, V: Default>(table: &mut HashMap<K, Weak<V>>, key: K) -> Arc<V> {
    if table.len() == table.capacity() {
        table.retain(|_, value| value.strong_count() > 0);
        table.reserve(table.len() + 1);
    }
    let value = table.get(&key).and_then(Weak::upgrade).unwrap_or_default();
    table.insert(key, Arc::downgrade(&value));
    value
}
