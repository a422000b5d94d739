#![no_main]

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| keelway_fuzz::sum(bytes));
